#include "tools/ledger/input.h"

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <system_error>
#include <thread>

#include "platform/os/fd.h"

namespace sc::ledger {
namespace {

// A pipe can't be read again, so this much is kept for looking ahead and for naming events.
constexpr uint64_t kKeptBytes = 8 * kBlockSize;

// Counts in bytes, which compilers vectorize; std::count widens each byte to 64 bits.
uint64_t count_lines(std::string_view text) {
  uint64_t lines = 0;
  while (!text.empty()) {
    const std::string_view piece = text.substr(0, 240);
    uint8_t found = 0;
    for (const char c : piece) found += static_cast<uint8_t>(c == '\n');
    lines += found;
    text.remove_prefix(piece.size());
  }
  return lines;
}

}  // namespace

void Census::add(const Event& event) {
  ++events;
  any_timescale |= event.names_timescale;
  if (event.stamp.trust == Trust::doubtful) ++doubtful;
  if (event.stamp.trust == Trust::unlisted && unlisted++ == 0) first_unlisted = event.stamp;
}

void Census::add(const Census& other) {
  events += other.events;
  doubtful += other.doubtful;
  unlisted += other.unlisted;
  any_timescale |= other.any_timescale;
  if (other.first_unlisted &&
      (!first_unlisted || other.first_unlisted->place < first_unlisted->place))
    first_unlisted = other.first_unlisted;
}

void Input::Closer::operator()(std::FILE* file) const {
  if (file != stdin) std::fclose(file);
}

Input::Input(const std::vector<std::string>& paths, FieldNames names, Doubts doubts)
    : schema_{std::move(names), std::move(doubts)} {
  for (const std::string& path : paths) sources_.push_back({path});
}

void Input::pass(std::string_view text) {
  line_ += count_lines(text);
  offset_ += text.size();
}

// The next whole records of the open file, or else of the next one.
Result<std::string_view> Input::read(char* buffer) {
  const bool fresh = !file_;
  Source& source = sources_[fresh ? opened_++ : opened_ - 1];
  if (fresh) {
    file_.reset(source.path == "-" ? stdin : std::fopen(source.path.c_str(), "rbe"));
    if (!file_) return fail("{}: {}", source.name(), last_error());
    line_ = 1;
    offset_ = 0;
  }
  size_t size = unfinished_.copy(buffer, unfinished_.size());
  size += std::fread(buffer + size, 1, kBlockSize - size, file_.get());
  if (std::ferror(file_.get()) != 0) return fail("{}: {}", source.name(), last_error());
  if (size < kBlockSize) file_.reset();

  std::string_view text(buffer, size);
  if (fresh) source.find_line_end(text);
  source.end_lines_in_line_feeds({buffer, size});
  if (fresh) {
    if (auto found = source.find_format(text, schema_.names); !found)
      return fail("{}: {}", source.name(), found.error());
    pass({buffer, size - text.size()});
  }
  const size_t whole = file_ ? source.whole_records(text) : text.size();
  if (whole == 0 && text.size() == kBlockSize)
    return fail("{}:{}: this record is longer than the limit of 1 MiB", source.name(), line_);
  unfinished_ = text.substr(whole);
  return text.substr(0, whole);
}

Result<std::optional<Block>> Input::next(char* buffer) {
  std::string_view text;
  if (next_block_ < extents_.size()) {
    const Extent& seen = extents_[next_block_];
    text = std::string_view(seen.kept).substr(0, seen.size);
  }
  while (text.empty()) {
    if (!file_ && opened_ == sources_.size()) return std::nullopt;
    text = TRY(read(buffer));
    if (text.empty()) continue;
    extents_.push_back({&sources_[opened_ - 1], line_, offset_, text.size()});
    if (bytes_in_blocks_ < kKeptBytes) extents_.back().kept.assign(text).append(kPadding, ' ');
    bytes_in_blocks_ += text.size();
    pass(text);
  }
  const Extent& extent = extents_[next_block_];
  return Block{extent.source, next_block_++, extent.first_line, text};
}

Result<> Input::look_ahead(const std::function<void(const Event&)>& look) {
  std::vector<char> buffer(kBlockSize + kPadding);
  BlockParser parser(schema_);
  while (bytes_in_blocks_ < kBlockSize / 2) {
    const auto block = TRY(next(buffer.data()));
    if (!block) break;
    TRY(parser.parse(*block, [&](const Event& event) {
      look(event);
      return Result<>{};
    }));
  }
  next_block_ = 0;
  return {};
}

Result<uint64_t> Input::scan(unsigned workers, const Take& take, const InTurn& in_turn) {
  std::mutex reading;
  std::mutex finishing;  // guards the census, and all that follows
  std::condition_variable turn_passed;
  uint32_t turn = 0;
  std::optional<std::pair<uint32_t, std::string>> error;  // and its block

  const auto note_error = [&](uint32_t block, const std::string& message) {
    const std::scoped_lock lock(finishing);
    if (!error || block < error->first) error = {block, message};
    turn_passed.notify_all();
  };
  const auto next_block = [&](char* buffer) -> std::optional<Block> {
    const std::scoped_lock lock(reading);
    if (const std::scoped_lock peek(finishing); error) return std::nullopt;
    const auto block = next(buffer);
    if (!block) note_error(next_block_, block.error());
    return block.value_or(std::nullopt);
  };
  const auto work = [&](unsigned worker) {
    const auto buffer = std::make_unique_for_overwrite<std::array<char, kBlockSize + kPadding>>();
    BlockParser parser(schema_);
    while (const auto block = next_block(buffer->data())) {
      Census seen;
      const auto parsed = parser.parse(*block, [&](const Event& event) {
        seen.add(event);
        return take(worker, event);
      });
      if (!parsed) note_error(block->index, parsed.error());
      std::unique_lock lock(finishing);
      census_.add(seen);
      if (!in_turn) continue;
      turn_passed.wait(lock, [&] { return error || turn == block->index; });
      if (!error) in_turn(worker, *block->source);
      ++turn;
      turn_passed.notify_all();
    }
  };

  std::vector<std::jthread> threads;
  threads.reserve(workers);
  for (unsigned worker = 0; worker < workers; ++worker) threads.emplace_back(work, worker);
  threads.clear();
  if (error) return tl::unexpected(error->second);
  return check_all_matched().map([&] { return census_.events; });
}

// Either of these was given in order to hold back a proof, and a misspelling would let it through.
Result<> Input::check_all_matched() const {
  const std::string& timescale = schema_.names[kTimescale];
  if (!census_.any_timescale && !timescale.empty() && timescale != usual_field_names()[kTimescale])
    return fail("no event has the field {}, which was given for the timescale", shown(timescale));
  if (const auto host = schema_.doubts.unmatched_host())
    return fail(
        "{} has a doubtful window, but no event has that {}. Spell it as the ledger does, or take "
        "the window out if that host stamped none of these events",
        shown(*host), schema_.names[kHost]);
  return {};
}

Mention Input::mention(const Stamp& stamp, std::optional<Scope> scope) const {
  const Scope shown = scope.value_or(stamp.widest_scope());
  const Extent& extent = extents_[stamp.place.block];
  const Source& source = *extent.source;
  Mention mention{.file = std::string(source.name()),
                  .line = extent.first_line + stamp.place.line,
                  .earliest = stamp.spans[shown].earliest,
                  .latest = stamp.spans[shown].latest,
                  .timescale = schema_.timescales.name(stamp.origin[shown]),
                  .trust = stamp.trust};

  std::string text = extent.kept;
  text.resize(extent.size + kPadding);
  std::error_code ignored;
  if (extent.kept.empty() && source.path != "-" &&
      std::filesystem::is_regular_file(source.path, ignored))
    std::ifstream(source.path)
        .seekg(static_cast<std::streamoff>(extent.offset))
        .read(text.data(), static_cast<std::streamsize>(extent.size));
  source.end_lines_in_line_feeds(text);
  BlockParser parser(schema_);
  const Event* event =
      parser.event_at({.source = &source, .text = {text.data(), extent.size}}, stamp.place.line);
  if (event != nullptr && event->stamp.same_spans(stamp)) {
    mention.id = event->id;
    mention.host = event->host;
    mention.seq = event->seq;
  }
  return mention;
}

}  // namespace sc::ledger
