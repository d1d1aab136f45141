#pragma once

// What a handle has seen its clocks do since the last sync. Clocks that have misbehaved may look
// well again later, and without a running agent nobody else remembers.
//
// It is thread-safe without locks. A slot from a later sync makes it forget.

#include <atomic>

#include "common/time/wall_steps.h"
#include "platform/clock/source.h"

namespace sc {

class ClockMemory {
  struct Entry;

 public:
  ClockMemory() = default;
  ClockMemory(const ClockMemory&) = delete;
  ClockMemory& operator=(const ClockMemory&) = delete;
  ~ClockMemory();

  struct Findings {
    // Both clocks were behind the slot, though they may have caught up. Or the wall clock has
    // stepped with no agent to watch it.
    bool broken = false;
    // What the counter may have lost, by steps forward of the wall clock that the slot doesn't
    // cover. No step back that the handle has seen hides one.
    Duration lost{};
    bool settled = true;  // there is neither, and the page has the present sum of steps
  };
  // Take one before looking at the page. The memory can then be of no later slot than the caller's.
  using Version = const Entry*;
  Version version() const { return last_.load(); }

  // `now` was read after the slot. `covered` is the page's sum of steps, if it has one, and
  // `watched` is as in steps_went_unwatched.
  // Nothing if the memory has changed since `version`: the caller must begin again.
  std::optional<Findings> observe(Version version, const Slot& slot, const RawReading& now,
                                  std::optional<Duration> covered, const Summit& summit,
                                  std::optional<LocalTime> watched, const ClockSource& source);
  bool went_back(const Slot& slot) const;

 private:
  struct Seen {
    OscillatorId oscillator = 0;  // these three are the slot's
    LocalTime as_of;
    ClusterTime basis;
    bool went_back = false;
    Duration covered{};    // the page's sum of steps
    uint64_t summits = 0;  // the page's count of them
    Duration sum{};        // the clock's
    Duration owed{};       // steps forward, less those that an agent has covered

    bool operator==(const Seen&) const = default;
    bool holds_for(const Slot& slot) const;
    void follow_page(Duration page_sum);
    void follow_steps(Duration page_sum, const Summit& summit, const ClockSource& source);
  };
  // Constant. Threads may still be using one that was replaced, so all are kept: a few for each
  // fault of the clocks.
  struct Entry {
    Seen seen;
    const Entry* replaced = nullptr;
  };

  std::atomic<const Entry*> last_ = nullptr;
};

}  // namespace sc
