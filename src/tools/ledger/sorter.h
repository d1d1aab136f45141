#pragma once

// An external merge sort: what does not fit in memory waits in an unnamed temporary file.

#include <functional>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "platform/os/fd.h"
#include "tools/ledger/event.h"

namespace sc::ledger {

struct Keyed {
  int64_t key = 0;
  uint64_t subkey = 0;
  Stamp stamp;

  bool operator<(const Keyed& other) const {
    if (key != other.key) return key < other.key;
    return std::tie(subkey, stamp.place) < std::tie(other.subkey, other.stamp.place);
  }
};

class Sorter {
 public:
  Sorter(unsigned workers, size_t memory_bytes);

  // Workers may call this at the same time.
  Result<> add(unsigned worker, const Keyed& record);
  // Gives all records to `take` in order, up to its first error.
  Result<> drain(const std::function<Result<>(const Keyed&)>& take);

 private:
  // Sorted records: some in memory, the rest in the file.
  struct alignas(64) Run {
    std::vector<Keyed> records;
    uint64_t stored_at = 0;  // both in records
    uint64_t stored = 0;
  };

  Result<> spill(std::vector<Keyed>& records);
  Result<std::span<const Keyed>> refill(Run& run, size_t most) const;

  size_t memory_records_;
  size_t run_records_;
  std::vector<Run> filling_;  // one for each worker

  std::mutex mutex_;  // guards all that follows
  std::vector<Run> spilled_;
  Fd file_;
  uint64_t file_records_ = 0;
};

}  // namespace sc::ledger
