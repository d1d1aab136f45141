#include <gmock/gmock.h>

#include "common/wire/codec.h"
#include "node.h"

namespace sc {
namespace {

TEST(Guard, RaisesNoFalseAlarmFromPreemptionOrPauses) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Node node(seed);
    OscillatorGuard guard = node.start_guard();
    const OscillatorId id = guard.baseline().oscillator;
    for (int i = 0; i < 500; ++i) {
      node.pass(Duration{node.random().below(uint64_t{1} << node.random().below(47))});  // to 20 h
      const RawReading now = node.read(node.random().below(10) == 0 ? 5ms : 40ns);
      ASSERT_TRUE(guard.baseline().instant(now)) << "seed " << seed;
      ASSERT_EQ(guard.observe(now).instant, (Instant{id, now.counter})) << "seed " << seed;
    }
  }
}

TEST(Guard, CatchesEveryJumpOnceAndCoversTheSoundClock) {
  for (const Duration age : std::initializer_list<Duration>{0s, 500ms, 70s})
    for (const auto& [hand, by] : single_jumps()) {
      SCOPED_TRACE(testing::Message() << "jump of " << by.count() << " at " << age.count());
      Node node(by.count() + age.count(), 0);
      OscillatorGuard guard = node.start_guard();
      node.run(guard, age);
      const Instant before = guard.observe(node.read()).instant;
      node.pass(100ms);
      node.clock().jump(hand, by);

      const RawReading now = node.read();
      EXPECT_FALSE(guard.baseline().instant(now));
      const auto seen = guard.observe(now);
      EXPECT_NE(seen.instant.oscillator, before.oscillator);
      const Parting parting = seen.parting.value_or(Parting{});
      EXPECT_EQ(parting.before, before);
      EXPECT_EQ(parting.after, seen.instant);
      EXPECT_LE(parting.least, 100ms);
      EXPECT_GE(parting.most, 100ms);
      EXPECT_LE(parting.most - parting.least, std::chrono::abs(by) * 1.0001 + 5us);
      EXPECT_EQ(node.run(guard, 70s), 0);
    }
}

TEST(Guard, SmallJumpsDoNotAddUpUnseen) {
  Node node(1);
  OscillatorGuard guard = node.start_guard();
  node.run(guard, 10s);
  const OscillatorId id = guard.baseline().oscillator;
  for (int i = 0; i < 8; ++i) {
    node.pass(1ms);
    node.clock().jump(Hand::counter, 1us);
    guard.observe(node.read());
  }
  EXPECT_NE(guard.baseline().oscillator, id);
}

TEST(Guard, VouchesForNothingAcrossABreak) {
  const std::vector<void (*)(Node&, RawReading&)> breaks{
      [](Node&, RawReading& now) { now.markers.suspended += 1ms; },
      [](Node&, RawReading& now) { ++now.markers.boot; },
      [](Node&, RawReading& now) { ++now.markers.vm; },
      [](Node& node, RawReading& now) {
        node.clock().jump(Hand::all, -2s);
        now = node.read();
      }};
  for (const auto& disturb : breaks) {
    Node node(1);
    OscillatorGuard guard = node.start_guard();
    node.run(guard, 3s);
    const Baseline before = guard.baseline();
    RawReading now = node.read();  // NOLINT(misc-const-correctness): `disturb` changes it
    disturb(node, now);
    EXPECT_FALSE(before.instant(now));
    const auto seen = guard.observe(now);
    EXPECT_NE(seen.instant.oscillator, before.oscillator);
    EXPECT_FALSE(seen.parting);
  }
}

TEST(Guard, LearnsANewWitnessRate) {
  for (const int64_t kilohertz : {2'596'160, 2'596'000, 3'100'000, 25'000}) {
    Node node(kilohertz);
    OscillatorGuard guard = node.start_guard();
    node.run(guard, 100s);
    node.set_witness_kilohertz(kilohertz);
    EXPECT_THAT(node.run(guard, 3s), testing::AllOf(testing::Ge(1), testing::Le(3))) << kilohertz;
    EXPECT_EQ(node.run(guard, 200s), 0) << kilohertz;
  }
}

TEST(Guard, DoesNotMistakeRegularJumpsForARate) {
  Node node(1);
  OscillatorGuard guard = node.start_guard();
  node.run(guard, 10s);
  for (int i = 0; i < 20; ++i) {
    node.clock().jump(Hand::counter, 1ms);
    EXPECT_EQ(node.run(guard, 500ms), 1);
  }
}

TEST(Guard, KeepsItsOscillatorOverARestartUnlessAClockJumped) {
  Node node(1);
  OscillatorGuard guard = node.start_guard();
  node.run(guard, 10s);
  const Baseline saved = decode<Baseline>(encode(guard.baseline())).value_or(Baseline{});
  node.pass(60s);
  EXPECT_EQ(OscillatorGuard(saved, 2).observe(node.read()).instant.oscillator,
            guard.baseline().oscillator);

  node.clock().jump(Hand::counter, -10us);
  const auto seen = OscillatorGuard(saved, 2).observe(node.read());
  EXPECT_NE(seen.instant.oscillator, saved.oscillator);
  EXPECT_TRUE(seen.parting);
}

}  // namespace
}  // namespace sc
