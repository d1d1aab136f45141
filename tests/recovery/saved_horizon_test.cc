#include "protocol/recovery/saved_horizon.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/base/random.h"

namespace sc {
namespace {

constexpr Duration kPeriod = 50ms;

// One steerer after another, on disks that take the saves in turn.
struct Steering {
  struct Save {
    Duration done_at;
    ClusterTime horizon;
  };

  // Returns for how long no frame could be proposed.
  Duration run(Duration length) {
    Duration stalled{};
    for (const Duration end = now + length; now < end; now += kPeriod) {
      for (; !saves.empty() && saves.front().done_at <= now; saves.pop_front())
        on_disk = saves.front().horizon;
      waits &= !saves.empty();
      if (waits || !propose()) stalled += kPeriod;
    }
    return stalled;
  }

  bool propose() {
    horizon.observe(frame, saves.empty(), level);
    Frame next = frame;
    next.horizon = ClusterTime{now + 500ms};
    const auto durability = horizon.cover(next, false);
    if (!durability) return false;
    frame = next;
    waits = durability == Durability::before_commit;
    if (!waits && frame.horizon > on_disk) ++overruns;
    if (durability != Durability::none)
      saves.push_back(
          {(saves.empty() ? now : saves.back().done_at) + save_takes, next.saved_horizon});
    return true;
  }

  Duration ahead() const { return frame.saved_horizon - frame.horizon; }

  SavedHorizon horizon;
  uint32_t level = kDatedErasLevel;
  Frame frame;
  Duration now{};
  Duration save_takes = 4ms;
  std::deque<Save> saves;
  ClusterTime on_disk;
  bool waits = false;
  int overruns = 0;
};

TEST(SavedHorizon, NoFramePassesWhatIsOnDiskWhateverTheDisksAndTakeovers) {
  Steering steering;
  Random random(1);
  for (int turn = 0; turn < 3000; ++turn) {
    if (random.below(4) == 0) steering.save_takes = 1ms * (1U << random.below(16));
    if (random.below(2) == 0) steering.horizon = {};
    if (random.below(8) == 0) steering.now += 100ms * random.below(100);
    steering.run(100ms * random.below(100));
  }
  EXPECT_EQ(steering.overruns, 0);
}

TEST(SavedHorizon, AStallOfFortySecondsStopsNoFrameWheneverItBeginsAndWhoeverSteers) {
  for (Duration begins = 1s; begins < 25s; begins += 250ms) {
    Steering steering;
    steering.run(begins);
    steering.save_takes = 40s;
    Duration stalled{};
    for (int second = 0; second < 40; ++second) {
      steering.horizon = {};
      stalled += steering.run(1s);
    }
    steering.save_takes = 4ms;
    EXPECT_EQ(stalled + steering.run(100s), 0ns) << begins.count();
  }
}

TEST(SavedHorizon, SavesThatTakeNearlyAStepNeverStopAFrameOnceSteeringHasBegun) {
  Steering steering;
  steering.save_takes = 9s;
  steering.run(9s);
  EXPECT_EQ(steering.run(1000s), 0ns);
}

TEST(SavedHorizon, ItRunsNoFurtherAheadOverTakeovers) {
  Steering steering;
  for (int frame = 0; frame < 3000; ++frame) {
    steering.horizon = {};
    steering.run(kPeriod);
    ASSERT_LE(steering.ahead(), 55s) << frame;
  }
}

TEST(SavedHorizon, BelowTheLevelASuccessorAllowsForTheLongestRenewalOfTheLastRelease) {
  Steering steering;
  steering.level = kDatedErasLevel - 1;
  steering.on_disk = ClusterTime{39s};
  steering.frame.saved_horizon = steering.on_disk + 40s;
  steering.saves.push_back({60s, steering.frame.saved_horizon});
  EXPECT_GT(steering.run(70s), 0ns);
  EXPECT_EQ(steering.overruns, 0);
}

}  // namespace
}  // namespace sc
