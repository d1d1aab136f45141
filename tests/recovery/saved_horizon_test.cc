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
    horizon.observe(frame, saves.empty(), kPeriod, LocalTime{now});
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

TEST(SavedHorizon, SlowDisksStallFramesOnlyUntilTheirSpeedIsKnown) {
  for (const Duration takes : {Duration{2s}, Duration{4s}, Duration{15s}}) {
    Steering steering;
    steering.run(10s);
    steering.save_takes = takes;
    EXPECT_LE(steering.run(40s), takes < 2500ms ? 0s : 2 * takes) << takes.count();
    EXPECT_EQ(steering.run(300s), 0ns) << takes.count();
    steering.horizon = {};
    EXPECT_EQ(steering.run(300s), 0ns) << "after a takeover, " << takes.count();
    steering.save_takes = 4ms;
    steering.run(200s);
    EXPECT_LE(steering.ahead(), 5s) << takes.count();
  }
}

TEST(SavedHorizon, SteeringBeginsOnDisksThatAreSlowerThanTheFirstHorizon) {
  Steering steering;
  steering.save_takes = 8s;
  steering.run(17s);
  EXPECT_EQ(steering.run(300s), 0ns);
}

TEST(SavedHorizon, OnQuickDisksItStaysWithinFiveSecondsOverTakeovers) {
  Steering steering;
  for (int frame = 0; frame < 300; ++frame) {
    steering.horizon = {};
    steering.run(kPeriod);
    ASSERT_LE(steering.ahead(), 5s) << frame;
  }
}

TEST(SavedHorizon, ASuccessorDoesNotWaitForARenewalThatIsUnderWay) {
  Steering steering;
  steering.run(10s);
  steering.save_takes = 2s;
  while (steering.saves.empty()) steering.run(kPeriod);
  steering.horizon = {};
  EXPECT_EQ(steering.run(30s), 0ns);
}

}  // namespace
}  // namespace sc
