#pragma once

// What a handle has seen its clocks do since the last sync. Clocks that have misbehaved may look
// well again later, and without a running agent nobody else remembers.
//
// It is thread-safe without locks. A slot from a later sync makes it forget.

#include <atomic>

#include "common/time/slot.h"
#include "platform/clock/source.h"

namespace sc {

class ClockMemory {
 public:
  ClockMemory() = default;
  ClockMemory(const ClockMemory&) = delete;
  ClockMemory& operator=(const ClockMemory&) = delete;
  ~ClockMemory();

  // `now` was read after the slot.
  void observe(const Slot& slot, const RawReading& now);
  // Whether both clocks have been seen behind the slot, though they may have caught up since.
  bool went_back(const Slot& slot) const { return went_back_.load() == sync_of(slot); }

  // What the counter may have lost, by the wall clock's steps forward that the slot doesn't cover.
  // `covered` is the page's sum of steps. No step back that this has seen hides one.
  Duration uncovered_steps(const Slot& slot, Duration covered, const ClockSource& source);

 private:
  // Constant. Threads may still be using one that was replaced, so all are kept: one for each step.
  struct Steps {
    uint64_t sync = 0;
    Duration origin{};   // the page's sum before the first of them
    Duration sum{};      // after the last
    Duration forward{};  // in all
    const Steps* replaced = nullptr;
  };

  // Differs after each sync, and after nothing else that an agent does on one oscillator.
  static uint64_t sync_of(const Slot& slot) {
    return slot.baseline.oscillator + slot.estimate.as_of.time_since_epoch().count();
  }

  std::atomic<uint64_t> went_back_ = 0;
  std::atomic<const Steps*> steps_ = nullptr;
};

}  // namespace sc
