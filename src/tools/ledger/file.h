#pragma once

// One file of a ledger, cut into blocks of whole records. Many threads can read a regular file at
// once. It is open only during a read, since a ledger may have more files than a process may open.
//
// A file may grow meanwhile, and only its bytes tell that from being written anew. So one that may
// have changed is read a second time, and must give the checksum of what was judged.

#include <sys/stat.h>

#include <array>
#include <chrono>
#include <string>

#include "platform/os/fd.h"
#include "tools/ledger/block.h"
#include "tools/ledger/turns.h"

namespace sc::ledger {

// Room for a chunk, and in front of it for the record that the chunk before left unfinished.
using Buffer = std::array<char, 2 * kBlockSize + kPadding>;

class File {
 public:
  // A range of bytes, which may begin and end within records.
  struct Chunk {
    uint64_t turn = 0;
    uint64_t offset = 0;
    size_t size = 0;
    size_t seen = 0;  // so many of its first bytes were in a chunk before a rewind
  };

  File(std::string path, uint32_t index) : source_{std::move(path)}, index_(index) {}

  const Source& source() const { return source_; }
  // Finds the format, unless that is known. All that follows needs it.
  Result<> open(const FieldNames& names, Buffer& buffer);
  bool is_regular() const { return regular_; }
  bool ended() const { return reserved_ >= size_; }

  // For one thread at a time. `size` is at most kBlockSize. Every chunk must then be read.
  Chunk reserve(size_t size);
  // The records that end in this chunk. A pipe's chunk must be read before the next is reserved.
  Result<Block> read(const Chunk& chunk, Buffer& buffer);

  // The records of the first megabyte, which are still to be read afterwards.
  Result<Block> peek(Buffer& buffer);
  bool peeked_all() const {
    return (regular_ ? size_ - first_.offset() : unfinished_.size()) < kBlockSize;
  }
  // The rest are for regular files. This one gives a block that starts with the record at `place`.
  Result<Block> read_again(Location place, Buffer& buffer) const;
  // Goes back to this record, or to the first. Returns by how many bytes.
  uint64_t rewind(std::optional<Location> place = {});

 private:
  struct Guess;
  using Changed = std::chrono::sys_time<std::chrono::nanoseconds>;  // a file's ctime

  Result<> find_format(std::span<char> head, const FieldNames& names);
  Result<std::span<char>> fetch_bytes(uint64_t offset, size_t size, char* into) const;
  Result<std::string_view> fetch(uint64_t offset, size_t size, char* into) const;
  Result<Fd> open_fd(struct stat& status) const;
  Result<Changed> read_stored(uint64_t offset, std::span<char> into) const;
  Result<> check_unchanged(std::span<char> room) const;
  Guess guess_records(std::string_view chunk) const;
  Result<size_t> whole_records(std::string_view text, bool last, uint64_t line) const;
  Result<Block> cut(std::span<char> chunk, const Guess& guess, bool last);

  Source source_;
  uint32_t index_;
  bool opened_ = false;
  bool regular_ = false;
  std::pair<dev_t, ino_t> identity_;
  uint64_t start_ = 0;  // of the ledger in a regular file; standard input may be partly read
  std::optional<Changed> changed_;  // nothing if so lately that a later change might get that date
  Fd pipe_;
  Location first_;              // below the header
  uint64_t size_ = UINT64_MAX;  // when it was opened; a pipe's is known at its end
  uint64_t reserved_ = 0;       // the offset of the next chunk
  uint64_t furthest_ = 0;       // that `reserved_` has been
  uint64_t chunks_ = 0;

  Turns turns_;             // guards all that follows
  Location next_;           // of the next block
  std::string unfinished_;  // its text so far
  uint64_t checksum_ = 0;   // of the header and the chunks so far
  Result<> state_;          // the first error
};

}  // namespace sc::ledger
