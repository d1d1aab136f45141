#pragma once

// The time of a handle that a user's test moves by hand. Only spanclock_open_fake makes one, and
// such a handle never opens a page.

#include <atomic>

#include "common/time/span.h"
#include "spanclock/spanclock.h"

namespace sc {

// Thread-safe without locks, as any handle is. Results are spanclock_error values, and spanclock.h
// describes the calls.
class FakeClock {
 public:
  // In the cluster's scope, where every real timescale has kClusterScope.
  static constexpr uint64_t kScopeId = 0xfa4e;
  // With a process's mark, which is 0 or odd, this never adds up to 0. So not even an unused
  // IdStream matches a fake read, and `next_id` needs to look for a fake only on a mismatch.
  static constexpr uint64_t kEdition = 2;
  static constexpr Duration kRefusalLimit = 250ms;
  // No sleep makes its time pass, so a wait looks again after this much real time.
  static constexpr Duration kLookEvery = 1ms;

  int set(ClusterTime time);
  int advance(Duration by);
  int widen(Duration half_width);
  int refuse(int error);
  void begin_era() { ++era_; }

  int read(Duration limit, spanclock_reading& out) const;

  // The time of its last id. Threads don't keep that, or one test's ids would raise those of the
  // next test, and of real clocks.
  std::atomic<ClusterTime>& last_id() { return last_id_; }

 private:
  std::atomic<ClusterTime> time_;
  std::atomic<Duration> half_width_;
  std::atomic<int> refusal_ = SPANCLOCK_OK;
  std::atomic<uint64_t> era_ = 1;
  std::atomic<ClusterTime> last_id_ = ClusterTime::min();
};

}  // namespace sc
