#pragma once

// Merges regular files whose lines are each in the order of `seq`, on all threads and in bounded
// memory. It goes in rounds:
//
// 1. Read and parse the chunks that are likely to hold the next numbers.
// 2. Find the frontier, the lowest number that any unfinished file has reached. No event that is
//    still unread can be below it.
// 3. Cut the events up to the frontier into slices by number, and sort each slice on one thread.
//
// Only the speed depends on how well step 1 chooses.

#include <functional>
#include <span>

#include "tools/ledger/input.h"

namespace sc::ledger {

struct Merged {
  // If not, or if a file is a pipe, the slices are void and the input is back at its start.
  bool in_order = true;
  // Two events with one number but other spans. The merge stops at them.
  std::optional<std::pair<Stamp, Stamp>> twins;
};

// Called on many threads at once. Slices are numbered from 0, and hold one event for each `seq`.
using TakeSlice = std::function<void(unsigned worker, uint64_t slice, std::span<const Stamp>)>;

Result<Merged> merge_by_seq(Input& input, unsigned workers, size_t memory_bytes,
                            const TakeSlice& take);

}  // namespace sc::ledger
