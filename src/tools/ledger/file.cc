#include "tools/ledger/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <cerrno>

namespace sc::ledger {
namespace {

// Enough for nearly any header or record. A longer one takes a second read.
constexpr size_t kShortRead = 8192;

// The coarsest file system dates its files in steps of this.
constexpr std::chrono::seconds kCoarsestDate{2};

auto date_of_change(const struct stat& status) {
  return std::chrono::sys_seconds(std::chrono::seconds(status.st_ctim.tv_sec)) +
         std::chrono::nanoseconds(status.st_ctim.tv_nsec);
}

uint64_t checksum_of(std::span<const char> bytes, uint64_t before = 0) {
  return crc32_z(before, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

tl::unexpected<std::string> replaced(const Source& source) {
  return fail("{}: the file was replaced or cut short while it was read", source.name());
}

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

// Stops short only at the end of the file. With no offset, goes on from the last such read.
Result<size_t> fill(const Source& source, const Fd& fd, std::span<char> into,
                    std::optional<uint64_t> offset = {}) {
  size_t size = 0;
  while (size < into.size()) {
    const auto rest = into.subspan(size);
    const ssize_t got =
        offset ? pread(fd.get(), rest.data(), rest.size(), static_cast<off_t>(*offset + size))
               : read(fd.get(), rest.data(), rest.size());
    if (got == 0) break;
    if (got < 0 && errno != EINTR) return fail("{}: {}", source.name(), last_error());
    if (got > 0) size += got;
  }
  return size;
}

}  // namespace

// What a chunk holds if its first line break ends a record, as it does unless it is in quotes.
struct File::Guess {
  size_t head = 0;     // up to and with that line break
  size_t whole = 0;    // up to the end of the last whole record
  uint64_t lines = 0;  // in all the chunk
};

Result<> File::find_format(std::span<char> head, const FieldNames& names) {
  const std::string written(head.data(), head.size());
  std::string_view text(head.data(), head.size());
  source_.find_line_end(text);
  source_.end_lines_in_line_feeds(head);
  if (const auto found = source_.find_format(text, names); !found)
    return fail("{}: {}", source_.name(), found.error());
  const size_t header = head.size() - text.size();
  next_ = first_ = Location(index_, 1 + count_lines({head.data(), header}), header);
  furthest_ = reserved_ = regular_ ? header : head.size();
  checksum_ = checksum_of({written.data(), header});
  if (!regular_) unfinished_ = text;
  return {};
}

Result<Fd> File::open_fd(struct stat& status) const {
  Fd fd(source_.path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                            : ::open(source_.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd || fstat(fd.get(), &status) != 0) return fail("{}: {}", source_.name(), last_error());
  return fd;
}

Result<> File::open(const FieldNames& names, Buffer& buffer) {
  if (opened_) return {};
  struct stat status{};
  Fd fd = TRY(open_fd(status));
  regular_ = S_ISREG(status.st_mode);
  identity_ = {status.st_dev, status.st_ino};
  if (regular_) start_ = lseek(fd.get(), 0, SEEK_CUR);
  if (date_of_change(status) + kCoarsestDate < std::chrono::system_clock::now())
    changed_ = date_of_change(status);

  const std::span head(buffer.data(), kBlockSize);
  size_t size = TRY(fill(source_, fd, head.first(kShortRead)));
  if (size == kShortRead && !(regular_ && Source::shows_format({head.data(), size}))) {
    const size_t more = TRY(fill(source_, fd, head.subspan(size)));
    size += more;
  }
  TRY(find_format(head.first(size), names));
  if (regular_)
    size_ = std::max<uint64_t>(status.st_size, start_ + size) - start_;
  else
    pipe_ = std::move(fd);
  opened_ = true;
  return {};
}

File::Chunk File::reserve(size_t size) {
  size = std::min<uint64_t>(size, size_ - reserved_);
  const Chunk chunk{.turn = chunks_++,
                    .offset = reserved_,
                    .size = size,
                    .seen = std::min<uint64_t>(size, std::max(furthest_, reserved_) - reserved_)};
  reserved_ += size;
  furthest_ = std::max(furthest_, reserved_);
  return chunk;
}

uint64_t File::rewind(std::optional<Location> place) {
  next_ = place.value_or(first_);
  unfinished_.clear();
  state_ = {};
  return std::exchange(reserved_, next_.offset()) - next_.offset();
}

Result<File::Changed> File::read_stored(uint64_t offset, std::span<char> into) const {
  struct stat status{};
  const Fd fd = TRY(open_fd(status));
  if (identity_ != std::pair(status.st_dev, status.st_ino)) return replaced(source_);
  const size_t got = TRY(fill(source_, fd, into, start_ + offset));
  if (got < into.size()) return replaced(source_);
  return date_of_change(status);
}

Result<> File::check_unchanged(std::span<char> room) const {
  const Changed changed = TRY(read_stored(0, {}));
  if (changed == changed_) return {};
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < size_; offset += room.size()) {
    room = room.first(std::min<uint64_t>(room.size(), size_ - offset));
    TRY(read_stored(offset, room));
    checksum = checksum_of(room, checksum);
  }
  if (checksum != checksum_) return replaced(source_);
  return {};
}

Result<std::span<char>> File::fetch_bytes(uint64_t offset, size_t size, char* into) const {
  if (regular_) {
    size = std::min<uint64_t>(size, size_ - offset);
    TRY(read_stored(offset, {into, size}));
  } else {
    size = TRY(fill(source_, pipe_, {into, size}));
  }
  return std::span(into, size);
}

Result<std::string_view> File::fetch(uint64_t offset, size_t size, char* into) const {
  const std::span<char> bytes = TRY(fetch_bytes(offset, size, into));
  source_.end_lines_in_line_feeds(bytes);
  return std::string_view(into, bytes.size());
}

File::Guess File::guess_records(std::string_view chunk) const {
  const size_t head = chunk.find('\n') + 1;
  return {head, head + source_.whole_records(chunk.substr(head)), count_lines(chunk)};
}

Result<size_t> File::whole_records(std::string_view text, bool last, uint64_t line) const {
  size_t whole = 0;
  while (text.size() - whole >= kLongestRecord) {
    const size_t more = source_.whole_records(text.substr(whole, kLongestRecord));
    if (more == 0)
      return fail("{}:{}: this record is longer than the limit of 1 MiB", source_.name(),
                  line + count_lines(text.substr(0, whole)));
    whole += more;
  }
  return last ? text.size() : whole + source_.whole_records(text.substr(whole));
}

// This is the only step that a file's chunks take one at a time. If the guess holds, it looks at
// just the two records that cross the chunk's ends.
Result<Block> File::cut(std::span<char> chunk, const Guess& guess, bool last) {
  const size_t carried = unfinished_.size();
  unfinished_.copy(chunk.data() - carried, carried);
  const std::string_view text(chunk.data() - carried, carried + chunk.size());
  const std::string_view head = text.substr(0, carried + guess.head);
  size_t whole = carried + guess.whole;
  if (last || guess.head == 0 || head.size() >= kLongestRecord ||
      source_.whole_records(head) != head.size())
    whole = TRY(whole_records(text, last, next_.line()));

  const Block block{&source_, next_, text.substr(0, whole)};
  const uint64_t lines = count_lines(unfinished_) + guess.lines;
  unfinished_ = text.substr(whole);
  if (unfinished_.capacity() > kShortRead) unfinished_.shrink_to_fit();
  next_ = next_.further(lines - count_lines(unfinished_), whole);
  return block;
}

Result<Block> File::read(const Chunk& chunk, Buffer& buffer) {
  char* const start = buffer.data() + kBlockSize;
  const auto text = fetch_bytes(chunk.offset, chunk.size, start);
  const std::span<char> bytes = text.value_or(std::span(start, 0));
  const std::span<char> unseen = regular_ && text ? bytes.subspan(chunk.seen) : bytes.first(0);
  const uint64_t checksum = checksum_of(unseen);
  source_.end_lines_in_line_feeds(bytes);
  const Guess guess = guess_records({start, bytes.size()});
  if (text && bytes.size() < chunk.size) {
    size_ = chunk.offset + bytes.size();
    pipe_ = {};
  }
  Result<Block> block;
  turns_.take(chunk.turn, [&] {
    const bool last = chunk.offset + chunk.size >= size_;
    checksum_ = crc32_combine(checksum_, checksum, std::ssize(unseen));
    if (state_ && !text) state_ = tl::unexpected(text.error());
    if (state_ && last && regular_) state_ = check_unchanged({buffer.data(), kBlockSize});
    block = state_.and_then([&] { return cut(bytes, guess, last); });
    if (!block) state_ = tl::unexpected(block.error());
  });
  return block;
}

Result<Block> File::peek(Buffer& buffer) {
  const size_t held = unfinished_.copy(buffer.data(), kBlockSize);
  const std::string_view more = TRY(fetch(reserved_, kBlockSize - held, buffer.data() + held));
  if (!regular_) {
    unfinished_ += more;
    reserved_ += more.size();
  }
  const std::string_view text(buffer.data(), held + more.size());
  const size_t whole = TRY(whole_records(text, text.size() < kBlockSize, first_.line()));
  return Block{&source_, first_, text.substr(0, whole)};
}

Result<Block> File::read_again(Location place, Buffer& buffer) const {
  std::string_view text = TRY(fetch(place.offset(), kShortRead, buffer.data()));
  if (source_.whole_records(text) == 0)
    text = TRY(fetch(place.offset(), kLongestRecord, buffer.data()));
  return Block{&source_, place, text};
}

}  // namespace sc::ledger
