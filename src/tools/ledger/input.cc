#include "tools/ledger/input.h"

#include <filesystem>
#include <mutex>
#include <system_error>

#include "common/base/check.h"

namespace sc::ledger {
namespace {

// A pipe can't be read again, so this much is kept for naming events.
constexpr uint64_t kKeptBytes = 8 * kBlockSize;

void keep_first(std::optional<Stamp>& kept, const std::optional<Stamp>& other) {
  if (other && (!kept || other->place < kept->place)) kept = other;
}

}  // namespace

void Census::add(const Event& event) {
  ++events;
  lowest_seq = std::min(lowest_seq, event.seq.value_or(INT64_MAX));
  highest_seq = std::max(highest_seq, event.seq.value_or(INT64_MIN));
  any_timescale |= event.names_timescale;
  any_dated |= event.is_dated;
  if (event.is_zero && !first_zero) first_zero = event.stamp;
  if (event.stamp.trust == Trust::doubtful) ++doubtful;
  if (event.stamp.trust < Trust::doubtful && event.stamp.lost_a_span) ++partly_listed;
  if (event.stamp.trust == Trust::unlisted && unlisted++ == 0) first_unlisted = event.stamp;
}

void Census::add(const Census& other) {
  events += other.events;
  lowest_seq = std::min(lowest_seq, other.lowest_seq);
  highest_seq = std::max(highest_seq, other.highest_seq);
  doubtful += other.doubtful;
  unlisted += other.unlisted;
  partly_listed += other.partly_listed;
  any_timescale |= other.any_timescale;
  any_dated |= other.any_dated;
  keep_first(first_unlisted, other.first_unlisted);
  keep_first(first_zero, other.first_zero);
}

Input::Input(const std::vector<std::string>& paths, FieldNames names, Doubts doubts,
             Progress* progress)
    : schema_{std::move(names), std::move(doubts)}, progress_(progress) {
  check(paths.size() <= Location::kMostFiles, "no command line holds a million files");
  uint64_t bytes = 0;
  for (const std::string& path : paths) {
    files_.emplace_back(path, files_.size());
    std::error_code irregular;
    bytes += std::filesystem::file_size(path, irregular);
    has_pipe_ |= path == "-" || irregular;
  }
  if (progress_ != nullptr && !has_pipe_) progress_->bytes = bytes;
}

Result<> Input::open_all() {
  const auto buffer = std::make_unique_for_overwrite<Buffer>();
  for (File& file : files_) TRY(file.open(schema_.names, *buffer));
  return {};
}

Result<Block> Input::read(File& file, const File::Chunk& chunk, Buffer& buffer) const {
  auto block = file.read(chunk, buffer);
  if (progress_ != nullptr) progress_->bytes_read += chunk.size;
  return block;
}

void Input::rewind(File& file, std::optional<Location> place) const {
  const uint64_t bytes = file.rewind(place);
  if (progress_ != nullptr) progress_->bytes_read -= bytes;
}

void Input::start_again() {
  for (File& file : files_) rewind(file, std::nullopt);
  census_ = {};
}

Result<> Input::look_ahead(const std::function<void(const Event&)>& look) {
  const auto buffer = std::make_unique_for_overwrite<Buffer>();
  BlockParser parser(schema_);
  size_t bytes = 0;
  for (File& file : files_) {
    TRY(file.open(schema_.names, *buffer));
    const Block block = TRY(file.peek(*buffer));
    TRY(parser.parse(block, [&](const Event& event) {
      look(event);
      return Result<>{};
    }));
    bytes += block.text.size();
    if (bytes >= kBlockSize / 2 || !file.peeked_all()) break;
  }
  return {};
}

Result<File*> Input::current_file(Buffer& buffer) {
  for (; current_ < files_.size(); ++current_) {
    TRY(files_[current_].open(schema_.names, buffer));
    if (!files_[current_].ended()) return &files_[current_];
  }
  return nullptr;
}

Result<Block> Input::read_next(File& file, Buffer& buffer, std::unique_lock<std::mutex>& lock) {
  const File::Chunk chunk = file.reserve(kBlockSize);
  if (file.is_regular()) {
    lock.unlock();
    return read(file, chunk, buffer);
  }
  auto block = read(file, chunk, buffer);
  if (block && kept_bytes_ < kKeptBytes) {
    kept_[block->start] = block->text;
    kept_bytes_ += block->text.size();
  }
  lock.unlock();
  return block;
}

Result<uint64_t> Input::scan(unsigned workers, const Take& take, const EndBlock& end_block) {
  std::mutex mutex;  // guards the members, and all that follows
  uint64_t blocks = 0;
  std::optional<std::pair<uint64_t, std::string>> error;  // and its block

  on_threads(workers, [&](unsigned worker) {
    const auto buffer = std::make_unique_for_overwrite<Buffer>();
    BlockParser parser(schema_);
    std::unique_lock lock(mutex);
    while (!error) {
      const auto current = current_file(*buffer);
      if (!current) error = {blocks, current.error()};
      if (!current || *current == nullptr) return;
      const uint64_t number = blocks++;
      const auto block = read_next(**current, *buffer, lock);
      Census seen;
      const auto parsed = block.and_then([&](const Block& records) {
        return parser.parse(records, [&](const Event& event) {
          seen.add(event);
          return take(worker, event);
        });
      });
      if (end_block) end_block(worker, number);
      lock.lock();
      census_.add(seen);
      if (!parsed && (!error || number < error->first)) error = {number, parsed.error()};
    }
  });
  if (error) return tl::unexpected(error->second);
  return finish();
}

Result<uint64_t> Input::finish() const {
  // Only a fake clock's time passes through zero.
  if (census_.first_zero && census_.any_dated) {
    const Location place = census_.first_zero->place;
    return fail("{}:{}: this event's span or stamp is zero, which is that of a read that failed",
                files_[place.file()].source().name(), place.line());
  }
  // Either of these was given to hold back a proof, and a misspelling would let it through.
  const std::string& timescale = schema_.names[kTimescale];
  if (!census_.any_timescale && !timescale.empty() && timescale != usual_field_names()[kTimescale])
    return fail("no event has the field {}, which was given for the timescale", shown(timescale));
  if (const auto host = schema_.doubts.unmatched_host())
    return fail(
        "{} has a doubtful window, but no event has that {}. Spell it as the ledger does, or take "
        "the window out if that host stamped none of these events",
        shown(*host), schema_.names[kHost]);
  return census_.events;
}

// Empty if the place lay deep in a pipe.
Result<Block> Input::block_from(Location place, Buffer& buffer) const {
  const File& file = files_[place.file()];
  if (file.is_regular()) return file.read_again(place, buffer);
  const auto next = kept_.upper_bound(place);
  if (next == kept_.begin()) return {};
  const auto& [start, text] = *std::prev(next);
  const uint64_t skip = place.offset() - start.offset();
  if (start.file() != place.file() || skip >= text.size()) return {};
  return Block{
      &file.source(), place, {buffer.data(), text.copy(buffer.data(), kLongestRecord, skip)}};
}

Mention Input::mention(const Stamp& stamp, std::optional<Scope> scope) const {
  const Scope shown = scope.value_or(stamp.widest_scope());
  Mention mention{.file = std::string(files_[stamp.place.file()].source().name()),
                  .line = stamp.place.line(),
                  .earliest = stamp.spans[shown].earliest,
                  .latest = stamp.spans[shown].latest,
                  .timescale = schema_.timescales.name(stamp.origin[shown]),
                  .trust = stamp.trust,
                  .lost_a_span = stamp.lost_a_span};

  const auto buffer = std::make_unique_for_overwrite<Buffer>();
  const auto block = block_from(stamp.place, *buffer);
  if (!block || block->text.empty()) return mention;
  BlockParser parser(schema_);
  const Event* event = parser.first_event(*block);
  if (event != nullptr && event->stamp.same_spans(stamp)) {
    mention.id = event->id;
    mention.host = event->host;
    mention.seq = event->seq;
  }
  return mention;
}

}  // namespace sc::ledger
