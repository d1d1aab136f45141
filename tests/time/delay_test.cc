// Delayed time against a model that knows real time, and shares no arithmetic with the product.

#include <gtest/gtest.h>

#include <vector>

#include "common/time/slot.h"

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};
constexpr int kStepsOfDelay = kDelay / 1ms;

// Cluster time and a host's counter at each millisecond. Both flip between their extreme rates.
struct World {
  std::vector<ClusterTime> time{ClusterTime{1h}};
  std::vector<LocalTime> counter{LocalTime{}};

  explicit World(Random& random) {
    bool fast_time = false;
    bool fast_counter = false;
    for (int step = 0; step < 20'000; ++step) {
      if (random.below(200) == 0) fast_time = !fast_time;
      if (random.below(200) == 0) fast_counter = !fast_counter;
      time.push_back(time.back() + (fast_time ? 1'000'250ns : 999'751ns));
      counter.push_back(counter.back() + (fast_counter ? 1'000'100ns : 999'900ns));
    }
  }
  ClusterTime delayed(int step) const { return time[step - kStepsOfDelay] + kDelay; }
  // It touches the time on both sides, and is then widened by as much as `news` is wide.
  Trail trail(int step, const Span& news) const {
    const ClusterTime first = time[step - kStepsOfDelay];
    Duration below{};
    Duration above{};
    for (int n = 0; n <= kStepsOfDelay; ++n) {
      const Duration off =
          time[step - kStepsOfDelay + n] - first - (time[step] - first) * n / kStepsOfDelay;
      below = std::max(below, 1ns - off);
      above = std::max(above, off);
    }
    const Span last{news.earliest - below, news.latest + above};
    const Duration rise = time[step] - first;
    return {counter[step], {last.earliest - rise, last.latest - rise}, last};
  }
};

// As an agent does when it doubts its counter: as much of `news` as is no wider than `own`.
Span slid(const Span& own, const Span& news) {
  const Span both = intersect(own, news);
  const Duration width = own.latest - own.earliest;
  return intersect(news, {both.latest - width, both.earliest + width});
}

DelayedSlot next_slot(const Estimate& estimate, const DelayedSlot& last,
                      const std::optional<Trail>& trail = {}) {
  return DelayedSlot::of({Baseline{1}, kEra, estimate}, last, trail);
}

TEST(Delay, ReadsHoldDelayedTimeAndNeverLeapHoweverLateASlotComes) {
  const Rates rates = kEra.rates();
  for (uint64_t seed = 0; seed < 120; ++seed) {
    Random random(seed);
    const World world(random);
    const uint64_t longest_poll = std::array{5, 100, 400}.at(seed % 3);
    const uint64_t jitter = seed % 2 == 0 ? 1 : 300'000;
    std::optional<Estimate> held;
    DelayedSlot slot;
    for (int step = kStepsOfDelay; step < 19'000;
         step += 1 + static_cast<int>(random.below(longest_poll))) {
      const LocalTime now = world.counter[step];
      Span span{world.time[step] - Duration{random.below(jitter)},
                world.time[step] + Duration{random.below(jitter)}};
      std::optional<Trail> trail;
      if (seed >= 60 && random.below(4) != 0) trail = world.trail(step, span);
      const bool slides = random.below(4) == 0;
      if (held)
        span = slides ? slid(held->at(now, rates), span) : intersect(held->at(now, rates), span);
      held = Estimate{now, span};
      const DelayedSlot last = std::exchange(slot, next_slot(*held, slot, trail));
      ASSERT_EQ(slot.undelayed().estimate, held);
      for (int later = step; later < step + 500; later += 7) {
        const Span read = slot.at(world.counter[later]);
        ASSERT_LE(read.earliest, world.delayed(later)) << seed;
        ASSERT_GE(read.latest, world.delayed(later)) << seed;
        DelayedSlot by_old_library = slot;
        by_old_library.course = {};
        ASSERT_EQ(intersect(by_old_library.at(world.counter[later]).padded(10ns), read), read)
            << seed;
        ASSERT_LE(slot.at(world.counter[later] + 1ms).half_width(), read.half_width() + 360ns)
            << seed;
        if (!last.held) continue;
        ASSERT_LE(read.half_width(), last.at(world.counter[later]).half_width() + 200ns) << seed;
      }
    }
  }
}

TEST(Delay, AnEdgeThatIsHandedOverHoldsDelayedTimeAndWidensNoRead) {
  int handovers = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    const World world(random);
    std::optional<Estimate> held;
    SlotChain chain;
    for (int step = kStepsOfDelay; step < 19'000; ++step) {
      const LocalTime now = world.counter[step];
      if (!held || random.below(150) == 0) {
        const Span span{world.time[step] - Duration{random.below(100'000)},
                        world.time[step] + Duration{random.below(100'000)}};
        const auto trail = seed % 2 == 0 ? std::optional(world.trail(step, span)) : std::nullopt;
        held = Estimate{now, held ? intersect(held->at(now, kEra.rates()), span) : span};
        chain.advance({Baseline{1}, kEra, held}, /*doubted=*/false, 0ns, trail);
      }
      const DelayedSlot last = chain.slot();
      if (!chain.hand_over(now)) continue;
      ++handovers;
      ASSERT_EQ(chain.slot().undelayed().estimate, held);
      for (int later = step; later < step + 500; later += 7) {
        const Span read = chain.slot().at(world.counter[later]);
        ASSERT_LE(read.earliest, world.delayed(later)) << seed;
        ASSERT_GE(read.latest, world.delayed(later)) << seed;
        ASSERT_EQ(intersect(last.at(world.counter[later]).padded(10ns), read), read) << seed;
      }
    }
  }
  EXPECT_GT(handovers, 500);
}

TEST(Delay, AnEarlyRoundIsNotLostOnReaders) {
  const auto width_after = [](std::initializer_list<Duration> syncs) {
    SlotChain chain;
    for (const Duration at : syncs) {
      const Estimate perfect{LocalTime{at}, {ClusterTime{at}, ClusterTime{at}}};
      chain.advance({Baseline{1}, kEra, perfect}, /*doubted=*/false);
    }
    while (chain.next_handover() != kNever) chain.hand_over(chain.next_handover());
    return chain.slot().at(LocalTime{100ms + kDelay}).half_width();
  };
  EXPECT_GT(width_after({0ms}), 30us);
  EXPECT_EQ(width_after({0ms, 100ms}), width_after({100ms}));
}

// The widest that a host with perfect syncs gets, without the margin.
Duration widest_at(Duration poll) {
  DelayedSlot slot;
  Duration widest{};
  for (LocalTime now; now < LocalTime{5s}; now += poll) {
    const ClusterTime time{now.time_since_epoch()};
    slot = next_slot({now, {time, time}}, slot);
    for (Duration age{}; age <= poll; age += 1ms)
      widest = std::max(widest, slot.at(now + age).half_width());
  }
  return widest;
}

TEST(Delay, HalvesTheDriftOfTheDefaultPollAndNeverCostsMoreThanThat) {
  EXPECT_LE(widest_at(200ms), 35'100ns);
  for (Duration poll = 10ms; poll <= 1s; poll += 10ms) {
    const Duration undelayed = poll * 350 / 1'000'000;
    EXPECT_LE(widest_at(poll), undelayed + (poll < kDelay + 1ms ? 35us : -14us)) << poll.count();
  }
}

TEST(Delay, WithATrailOnlyTheCountersOwnDriftIsLeftUntilItEnds) {
  DelayedSlot slot;
  for (LocalTime now; now < LocalTime{1s}; now += 200ms) {
    const ClusterTime time{now.time_since_epoch()};
    slot = next_slot({now, {time, time}}, slot,
                     Trail{now, {time - kDelay, time - kDelay}, {time, time}});
    for (Duration age{}; age <= kDelay; age += 1ms)
      ASSERT_LE(slot.at(now + age).half_width(), 14'100ns);
    EXPECT_LE(slot.at(now + 200ms).half_width(), 35'100ns);
  }
}

TEST(Delay, AnEdgeThatTheAgentLetsGiveWayGivesWayForReaders) {
  const Rates rates = kEra.rates();
  for (const Duration poll : {20ms, 200ms}) {
    // The counter slips 1.4 ms, so that spans of 1 ms each way still overlap.
    const auto truth = [](LocalTime now) { return ClusterTime{now.time_since_epoch() + 1400us}; };
    Estimate held{LocalTime{}, Span{}.padded(1ms)};
    const DelayedSlot slot = next_slot(held, {});
    held = {LocalTime{poll},
            slid(held.at(LocalTime{poll}, rates),
                 Span{truth(LocalTime{poll}), truth(LocalTime{poll})}.padded(1ms))};
    EXPECT_GE(next_slot(held, slot).at(held.as_of).latest, truth(held.as_of) + 800us);
  }
}

TEST(Delay, NoReadOutlastsTheAgentsOwnSpan) {
  const DelayedSlot slot =
      next_slot({}, {}, Trail{.first = {ClusterTime{-kDelay}, ClusterTime{-kDelay}}});
  int answers = 0;
  for (Duration age = 713s; age < 715s; age += 1ms) {
    const RawReading now{LocalTime{age}, static_cast<uint64_t>(age.count())};
    if (read_slot(slot.slot, now, kLargestDuration, slot.held).refusal != Refusal::none) continue;
    ++answers;
    EXPECT_LE(slot.undelayed().estimate.at(now.counter, kEra.rates()).half_width(), kEra.refuse);
  }
  EXPECT_GT(answers, 1000);
}

// Just before the delay runs out, the last slot has only nanoseconds of narrowing left.
TEST(Delay, AnEdgeThatGivesWayWidensNoRead) {
  const Estimate first{LocalTime{}, Span{}.padded(6ms)};
  const DelayedSlot last = DelayedSlot::of({Baseline{1}, kEra, first}, {});
  for (Duration age = kDelay - 1ms; age < kDelay + 1ms; age += 1us) {
    const LocalTime now{age};
    const Span aged = first.at(now, kEra.rates());
    const Estimate slid{now, {aged.earliest - 3us, aged.latest - 3us}};
    const DelayedSlot next = DelayedSlot::of({Baseline{1}, kEra, slid}, last);
    ASSERT_LE(next.at(now + 5ms).half_width(), last.at(now + 5ms).half_width() + 10ns);
  }
}

TEST(Delay, ADoubtDropsWhatReadersHad) {
  const Estimate first{LocalTime{}, Span{}.padded(1ms)};
  const LocalTime now{1s};
  const Span aged = first.at(now, kEra.rates());
  SlotChain chain;
  chain.advance({Baseline{1}, kEra, first}, /*doubted=*/false);
  ASSERT_NE(chain.slot().at(now), delayed(aged, kEra.rates()));
  chain.advance({Baseline{1}, kEra, Estimate{now, aged}}, /*doubted=*/true);
  EXPECT_EQ(chain.slot().at(now), delayed(aged, kEra.rates()));
}

}  // namespace
}  // namespace sc
