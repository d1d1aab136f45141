#pragma once

// All the files of a ledger, read in bounded memory. Pipes work too.

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "tools/ledger/file.h"

namespace sc::ledger {

// An event as a person would look it up.
struct Mention {
  std::string file;
  uint64_t line = 0;
  std::string id;  // empty, like `host`, if the event has none or lay deep in a pipe
  std::string host;
  std::optional<int64_t> seq;
  std::optional<int64_t> commit_stamp;  // only in a pair
  int64_t earliest = 0;
  int64_t latest = 0;
  std::string timescale;  // of that span; empty if the ledger names none
  Trust trust = Trust::sound;
  bool lost_a_span = false;  // as in Stamp
};

// What a scan has seen.
struct Census {
  uint64_t events = 0;
  uint64_t doubtful = 0;       // that touched a doubtful window
  uint64_t unlisted = 0;       // that lay outside their host's list
  uint64_t partly_listed = 0;  // of which that is true in some scopes only
  std::optional<Stamp> first_unlisted;
  std::optional<Stamp> first_zero;
  bool any_dated = false;
  bool any_timescale = false;
  int64_t lowest_seq = INT64_MAX;
  int64_t highest_seq = INT64_MIN;

  void add(const Event& event);  // in the order of the input
  void add(const Census& other);
};

// For another thread to watch.
struct Progress {
  std::atomic<uint64_t> bytes_read = 0;
  std::atomic<uint64_t> bytes = 0;  // in all; 0 if that is unknown
};

class Input {
 public:
  using Take = std::function<Result<>(unsigned worker, const Event&)>;
  using EndBlock = std::function<void(unsigned worker, uint64_t block)>;

  Input(const std::vector<std::string>& paths, FieldNames names, Doubts doubts = {},
        Progress* progress = nullptr);

  // Shows `look` the events of about the first megabyte. `scan` still starts from the beginning.
  Result<> look_ahead(const std::function<void(const Event&)>& look);

  // Gives each event to `take`, on one of `workers` threads. The worker calls `end_block` after
  // each block, even a failed one. Blocks are numbered from 0, in the order of the input.
  // Returns the number of events, or the error that stands first in the input, or that of `finish`.
  Result<uint64_t> scan(unsigned workers, const Take& take, const EndBlock& end_block = {});

  // In place of `scan`, for reading regular files in another order. Threads may `read` at once.
  bool has_pipe() const { return has_pipe_; }
  Result<> open_all();
  std::deque<File>& files() { return files_; }
  Result<Block> read(File& file, const File::Chunk& chunk, Buffer& buffer) const;
  void rewind(File& file, std::optional<Location> place) const;
  void count(const Census& seen) { census_.add(seen); }
  void start_again();
  // The number of events. It is an error if none matches a doubtful window's host, or a name given
  // to the timescale's field, or if one has the zeros of a failed read.
  Result<uint64_t> finish() const;

  const Census& census() const { return census_; }
  const Schema& schema() const { return schema_; }

  // With its span in that scope, or else in its widest. From any thread, but not during a scan.
  Mention mention(const Stamp& stamp, std::optional<Scope> scope = {}) const;

 private:
  // The first that has more to read, or null.
  Result<File*> current_file(Buffer& buffer);
  // Gives the lock up: before it reads a regular file, or after it has read a pipe.
  Result<Block> read_next(File& file, Buffer& buffer, std::unique_lock<std::mutex>& lock);
  Result<Block> block_from(Location place, Buffer& buffer) const;

  Schema schema_;
  Progress* progress_;
  Census census_;
  std::deque<File> files_;
  bool has_pipe_ = false;
  size_t current_ = 0;
  std::map<Location, std::string> kept_;  // the first few blocks of pipes
  size_t kept_bytes_ = 0;
};

}  // namespace sc::ledger
