#pragma once

// All the files of a ledger, read once, in order, in bounded memory. Pipes work too.

#include <cstdio>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tools/ledger/block.h"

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
};

// What a scan has seen.
struct Census {
  uint64_t events = 0;
  uint64_t doubtful = 0;  // that touched a doubtful window
  uint64_t unlisted = 0;  // that lay outside their host's list
  std::optional<Stamp> first_unlisted;
  bool any_timescale = false;

  void add(const Event& event);  // in the order of the input
  void add(const Census& other);
};

class Input {
 public:
  using Take = std::function<Result<>(unsigned worker, const Event&)>;
  using InTurn = std::function<void(unsigned worker, const Source&)>;

  Input(const std::vector<std::string>& paths, FieldNames names, Doubts doubts = {});

  // Shows `look` the events of about the first megabyte. `scan` still starts from the beginning.
  Result<> look_ahead(const std::function<void(const Event&)>& look);

  // Gives each event to `take`, on one of `workers` threads. If there is an `in_turn`, the worker
  // calls it after each block, one worker at a time and in the order of the input.
  // Returns the number of events, or the error that stands first in the input. It is an error
  // too if no event matches a doubtful window's host, or a name given to the timescale's field.
  Result<uint64_t> scan(unsigned workers, const Take& take, const InTurn& in_turn = {});

  const Census& census() const { return census_; }
  const Doubts& doubts() const { return schema_.doubts; }

  // With its span in that scope, or else in its widest. From any thread, but not during a scan.
  Mention mention(const Stamp& stamp, std::optional<Scope> scope = {}) const;

 private:
  struct Closer {
    void operator()(std::FILE* file) const;
  };
  using File = std::unique_ptr<std::FILE, Closer>;

  struct Extent {
    const Source* source = nullptr;
    uint64_t first_line = 0;
    uint64_t offset = 0;
    size_t size = 0;
    std::string kept;  // the padded text of the first few blocks
  };

  // Nothing at the end of the input. `buffer` must hold kBlockSize + kPadding bytes.
  Result<std::optional<Block>> next(char* buffer);
  Result<std::string_view> read(char* buffer);
  void pass(std::string_view text);
  Result<> check_all_matched() const;

  Schema schema_;
  Census census_;
  std::vector<Source> sources_;
  std::deque<Extent> extents_;
  uint32_t next_block_ = 0;
  uint64_t bytes_in_blocks_ = 0;

  size_t opened_ = 0;  // the open file is sources_[opened_ - 1]
  File file_;
  uint64_t line_ = 1;
  uint64_t offset_ = 0;
  std::string unfinished_;  // the start of a record that the last block had no room for
};

}  // namespace sc::ledger
