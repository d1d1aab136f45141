#include <gtest/gtest.h>

#include "node.h"

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};

// An agent that knew cluster time exactly, and then died. Cluster time runs as far from the node's
// clock as the limits allow.
class Abandoned {
 public:
  explicit Abandoned(int sign, Duration uptime = 70s)
      : sign_(sign), node_(uptime.count() + sign, 100 * sign) {
    OscillatorGuard guard = node_.start_guard();
    node_.run(guard, uptime);
    const Instant now = guard.observe(node_.read()).instant;
    slot_ = {guard.baseline(), kEra, Estimate{now.ticks, {truth(), truth()}}};
  }

  ClusterTime truth() const {
    const __int128_t rate = __int128_t{1'000'000 - 100 * sign_} * (1'000'000 - 150 * sign_);
    return ClusterTime{Duration{node_.real().count() * rate / 1'000'000'000'000}};
  }
  bool holds_truth(const SlotRead& read) const {
    return read.refusal == Refusal::none && read.span.earliest <= truth() &&
           truth() <= read.span.latest;
  }
  SlotRead read(Duration limit = kLargestDuration) { return read_slot(slot_, node_.read(), limit); }
  Node& node() { return node_; }
  Slot& slot() { return slot_; }

 private:
  int sign_;
  Node node_;
  Slot slot_;
};

TEST(Slot, WidensHonestlyAndNoFasterUntilItRefuses) {
  const double bound = drift_bound_ppm(100, 150) * 1e-6;
  for (const int sign : {1, -1})
    for (const Duration uptime : {0s, 70s}) {
      Abandoned host(sign, uptime);
      Duration last = host.read().span.half_width();
      EXPECT_EQ(last, kReadMargin);
      for (int second = 1; second <= 714; ++second) {
        host.node().pass(1s);
        const SlotRead read = host.read();
        ASSERT_TRUE(host.holds_truth(read)) << second;
        ASSERT_LE(read.span.half_width() - last, 1e9ns * bound + 3ns) << second;
        last = read.span.half_width();
      }
      host.node().pass(1s);
      EXPECT_EQ(host.read().refusal, Refusal::too_wide);
    }
}

TEST(Slot, ALeasedOneIsReadUntilJustBeforeItsExpiry) {
  for (const int sign : {1, -1})
    for (const Duration half_width : {0ms, 3ms, 200ms}) {
      Abandoned host(sign);
      host.slot().estimate.span = host.slot().estimate.span.padded(half_width);
      const ClusterTime expiry = host.truth() + kLease;
      const DelayedSlot page = DelayedSlot::of(host.slot(), {}).until(expiry);
      ClusterTime highest;
      for (Duration passed{}; passed < 2 * kLease; passed += 1ms, host.node().pass(1ms)) {
        const SlotRead read = read_slot(page.slot, host.node().read(), 1s, page.held, page.course);
        if (read.refusal == Refusal::none) highest = read.span.latest;
      }
      EXPECT_LE(highest, expiry - kAcrossAResume);
      EXPECT_GT(highest, expiry - kLeaseNotice / 2);
      EXPECT_EQ(DelayedSlot::of(host.slot(), {}).until(expiry - kLease).slot.era.refuse, 0ns);
    }
}

// The edges of a slot narrow for a while, so those of the last would be the better ones.
TEST(Slot, LeasedEdgesPassOnlyIntoALeasedSlotWhileTheyAreLive) {
  Abandoned host(1);
  const Slot first = host.slot();
  Slot next = first;
  next.estimate.as_of += kDelay;
  next.estimate.span = first.estimate.at(next.estimate.as_of, kEra.rates());
  const auto passes = [&](Duration lasts, const std::optional<HeldLease>& lease) {
    SlotChain chain;
    chain.advance(first, /*doubted=*/false, 0ns, {}, HeldLease{host.truth() + lasts});
    chain.advance(next, /*doubted=*/false, 0ns, {}, lease);
    if (!lease) chain.hand_over(first.estimate.as_of + lasts);
    EXPECT_EQ(chain.lease(), lease);
    return chain.slot().at(next.estimate.as_of) != DelayedSlot::of(next, {}).slot.estimate.span;
  };
  const HeldLease later{host.truth() + 2 * kLease};
  EXPECT_TRUE(passes(kLease, later));
  EXPECT_FALSE(passes(kLease, std::nullopt));
  EXPECT_FALSE(passes(kDelay / 2, later));
}

TEST(Slot, ALeaseThatGainedNothingEndsWithNoJump) {
  Abandoned host(1);
  Slot slot = host.slot();
  const ClusterTime expiry = host.truth() + kLease;
  SlotChain chain;
  chain.advance(slot, /*doubted=*/false);
  for (Duration passed{}; passed < kLease; passed += 200ms) {
    const LocalTime now = slot.estimate.as_of + 200ms;
    slot.estimate = {now, slot.estimate.at(now, kEra.rates())};
    const Duration before = chain.slot().at(now).half_width();
    const bool leased = serves_hosts(slot.estimate.span, expiry);
    chain.advance(slot, /*doubted=*/false, 0ns, {},
                  leased ? std::optional{HeldLease{expiry, slot.estimate}} : std::nullopt);
    EXPECT_LE(chain.slot().at(now).half_width(), before + 10ns);
  }
  EXPECT_FALSE(chain.lease());
}

TEST(Slot, ALeasedOneStaysUntilTheBaseSpanGivesNoWiderReads) {
  Abandoned host(1);
  Slot slot = host.slot();
  slot.estimate.span = slot.estimate.span.padded(1ms);
  const ClusterTime expiry = host.truth() + kLease;
  SlotChain chain;
  chain.advance(slot, /*doubted=*/false, 0ns, {}, HeldLease{expiry});
  slot.estimate.span = slot.estimate.span.padded(200us);
  int syncs = 0;
  for (; chain.lease() && syncs < 20; ++syncs) {
    const auto [earliest, latest] = slot.estimate.span;
    slot.estimate = {slot.estimate.as_of + 100ms, {earliest + 100ms, latest + 100ms}};
    const Duration before = chain.slot().at(slot.estimate.as_of).half_width();
    chain.advance(slot, /*doubted=*/false);
    EXPECT_LE(chain.slot().at(slot.estimate.as_of).half_width(), before);
    EXPECT_EQ(chain.lease().value_or(HeldLease{expiry, slot.estimate}),
              (HeldLease{expiry, slot.estimate}));
  }
  EXPECT_GT(syncs, 4);
  EXPECT_FALSE(chain.lease());
}

TEST(Slot, ALeasedOneKeepsItsEdgesInANewEra) {
  Abandoned host(1);
  Slot slot = host.slot();
  const HeldLease lease{host.truth() + kLease};
  SlotChain chain;
  chain.advance(slot, /*doubted=*/false, 0ns, {}, lease);
  const LocalTime now = slot.estimate.as_of + 200ms;
  const Duration before = chain.slot().at(now).half_width();
  slot.estimate = {now, slot.estimate.at(now, kEra.rates())};
  ++slot.era.id;
  chain.advance(slot, /*doubted=*/false, 0ns, {}, lease);
  EXPECT_EQ(chain.slot().slot.era, slot.era);
  EXPECT_LE(chain.slot().at(now).half_width(), before + 10ns);
}

// Two syncs in quick succession leave a slot that waits for a handover, and then the agent pauses.
TEST(Slot, AnAgentThatIsLateForALapseWidensNoRead) {
  // A third may have renewed only the leased span.
  for (const Duration last_sync : {50ms, 100ms}) {
    Abandoned host(1);
    Slot slot = host.slot();
    const auto [first, exact, basis] = slot.estimate;
    HeldLease lease{host.truth() + kLease};
    SlotChain chain;
    for (Duration at{}; at <= last_sync; at += 50ms) {
      slot.estimate = {first + at, {exact.earliest + at, exact.latest + at}};
      if (at <= 50ms) lease.base = {slot.estimate.as_of, slot.estimate.span.padded(1ms)};
      chain.advance(slot, /*doubted=*/false, 0ns, {}, lease);
    }
    const LocalTime late = first + 2 * kLease;
    const Duration read = chain.slot().with_base(lease.base.value()).at(late).half_width();
    slot.estimate = lease.base.value();
    slot.baseline.reading.counter = late;
    chain.advance(slot, /*doubted=*/false);
    if (chain.lease()) chain.hand_over(late);
    ASSERT_FALSE(chain.lease());
    EXPECT_LE(chain.slot().at(late).half_width(), read + 100ns) << last_sync.count();
  }
}

TEST(Slot, IsRightOrRefusesAfterAnyJumpOfOneClock) {
  auto jumps = single_jumps();
  for (Duration by = -10us; by < 10us; by += 250ns) jumps.emplace_back(Hand::counter, by);
  for (const int sign : {1, -1})
    for (const Duration idle : {0s, 1s, 100s})
      for (const auto& [hand, by] : jumps) {
        Abandoned host(sign);
        host.node().pass(idle);
        host.node().clock().jump(hand, by);
        if (std::chrono::abs(by) > 500ms)
          EXPECT_EQ(host.read().refusal, Refusal::too_wide) << by.count();
        else
          EXPECT_TRUE(host.holds_truth(host.read())) << by.count() << " after " << idle.count();
      }
}

TEST(Slot, RefusesWhileBothClocksAreBehindTheSpan) {
  for (const Duration by : std::initializer_list<Duration>{20us, 1ms, 800ms, 2s}) {
    Abandoned host(1);
    host.node().pass(900ms);  // the span is renewed, but not the baseline
    host.slot().estimate = {host.node().read().counter, {host.truth(), host.truth()}};
    EXPECT_TRUE(host.holds_truth(host.read()));
    host.node().clock().jump(Hand::all, -by);
    EXPECT_EQ(host.read().refusal, Refusal::clock_break) << by.count();
  }
}

TEST(Slot, ALimitCanBeLoweredButNotRaised) {
  Abandoned host(1);
  host.node().pass(10s);
  const Duration half_width = host.read().span.half_width();
  EXPECT_EQ(host.read(half_width).refusal, Refusal::none);
  EXPECT_EQ(host.read(half_width - 1ns).refusal, Refusal::too_wide);
  host.node().pass(1000s);
  EXPECT_EQ(host.read(1h).refusal, Refusal::too_wide);
}

TEST(Slot, RefusesAfterASuspendOrARebootAndWithoutAnEstimate) {
  Abandoned host(1);
  EXPECT_EQ(read_slot({host.slot().baseline, kEra, std::nullopt}, host.node().read()).refusal,
            Refusal::not_synced);
  host.node().pass(5ms);
  host.node().clock().suspend(5ms);
  EXPECT_EQ(host.read().refusal, Refusal::clock_break);
  host.node().clock().reboot(host.node().real(), 2);
  EXPECT_EQ(host.read().refusal, Refusal::not_synced);
}

// UBSan has the last word here.
TEST(Slot, NoValidSlotOverflowsOrPassesItsLimit) {
  Random random(1);
  const auto extreme = [&] {
    const int64_t size =
        (int64_t{1} << (random.below(2) == 0 ? random.below(63) : 59 + random.below(4))) -
        static_cast<int64_t>(random.below(2));
    return Duration{random.below(3) == 0 ? -size : size};
  };
  int answered = 0;
  for (int i = 0; i < 500'000; ++i) {
    Slot slot;
    slot.baseline = {1,
                     {LocalTime{extreme()}, random(), Duration{random.below(100)}},
                     {extreme().count(), extreme().count()}};
    slot.era = {1, 100, 150, extreme()};
    slot.estimate = {LocalTime{extreme()}, {ClusterTime{extreme()}, ClusterTime{extreme()}}};
    slot.per_tick = {std::bit_cast<Scale>(random()), std::bit_cast<Scale>(random())};
    if (!slot.valid()) continue;
    const SlotRead read = read_slot(slot, {LocalTime{extreme() / 2}, random()});
    if (read.refusal != Refusal::none) continue;
    ++answered;
    ASSERT_LE(read.span.half_width(), slot.era.refuse);
  }
  EXPECT_GT(answered, 100);
}

}  // namespace
}  // namespace sc
