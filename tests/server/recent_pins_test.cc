// From an anchor's pins to a host's trail, against a model that knows real time.

#include "protocol/server/recent_pins.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/base/random.h"
#include "protocol/server/own_time.h"

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};

double ns(auto time) { return static_cast<double>(time.time_since_epoch().count()); }

Pin pin_at(Duration ticks, Duration off, Duration half_width, Duration hold = 500ms) {
  const ClusterTime center{ticks + off};
  return {.era = kEra,
          .at = {1, LocalTime{ticks}},
          .span = Span{center, center}.padded(half_width),
          .hold = hold,
          .horizon = center + 1s};
}

// The lowest (-1) or highest (1) time that the pins allow, on a counter of this rate.
double extreme(int side, const std::vector<Pin>& pins, double rate, double ticks) {
  const auto limit = [](int way) { return (1 + way * 100e-6) * (1 + way * 150e-6); };
  double best = 1e18;
  for (const Pin& pin : pins) {
    const double since = ticks - ns(pin.at.ticks);
    const double held = std::clamp<double>(since, 0, ns(LocalTime{pin.hold}));
    const double edge = ns(side < 0 ? pin.span.earliest : pin.span.latest) +
                        held * (1 + side * 150e-6) +
                        (since - held) / rate * limit(since < 0 ? -side : side);
    best = std::min(best, side * edge);
  }
  return side * best;
}

// What a host makes of an exchange whose packets take no time.
Trail told(const OwnTime& anchor, LocalTime received, LocalTime replied) {
  const Rates& rates = anchor.rates();
  const LocalTime sent = received;
  const LocalTime arrived = replied;
  const Answer given = answer(anchor.served(replied).value(), received, replied, rates);
  return anchor.track()
      .trail(given, received, replied, kEra, rates)
      .unpacked(learn(given, sent, arrived, 0ns, rates), rates);
}

TEST(RecentPins, ATrailHoldsEveryTimeThatThePinsAllow) {
  int narrowed = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const double rate = seed % 2 == 0 ? 1 + 100e-6 : 1 - 100e-6;
    OwnTime anchor(kClusterScope, kEra);
    std::vector<Pin> pins;
    Duration ticks = 1s;
    Duration off{};
    for (int frame = 0; frame < 40; ++frame) {
      const Duration gap{random.below(seed % 3 == 0 ? 300'000'000 : 60'000'000) + 1};
      ticks += gap;
      off += scaled(gap, (static_cast<double>(random.below(3)) - 1) * 149e-6);
      pins.push_back(
          pin_at(ticks, off, Duration{random.below(20'000)}, seed % 5 == 0 ? 20ms : 500ms));
      const LocalTime replied{ticks + Duration{random.below(100'000'000)}};
      ASSERT_TRUE(anchor.pin(pins.back(), LocalTime{ticks}, 50ms));
      const Trail trail =
          told(anchor, replied - Duration{random.below(2) * random.below(30'000'000)}, replied);
      narrowed += trail.first.half_width() < trail.last.half_width() + 25us ? 1 : 0;
      for (int ago = 0; ago <= 140; ++ago) {
        const double then = ns(replied) - ago * 1e6 * rate;
        ASSERT_LE(std::lerp(ns(trail.last.earliest), ns(trail.first.earliest), ago / 140.0),
                  extreme(-1, pins, rate, then))
            << seed;
        ASSERT_GE(std::lerp(ns(trail.last.latest), ns(trail.first.latest), ago / 140.0),
                  extreme(1, pins, rate, then))
            << seed;
      }
    }
  }
  EXPECT_GT(narrowed, 4000);
}

TEST(RecentPins, ATrailIsAsNarrowAsTheTimeBetweenPinsAllowsEvenAtTheWholeSlew) {
  for (const double slew : {-150e-6, 0.0, 150e-6}) {
    OwnTime anchor(kClusterScope, kEra);
    for (Duration ticks{}; ticks <= 1s; ticks += 50ms)
      anchor.pin(pin_at(ticks, scaled(ticks, slew), 10ns), LocalTime{ticks}, 50ms);
    const Trail trail = told(anchor, LocalTime{1010ms}, LocalTime{1010ms});
    EXPECT_LE(trail.last.half_width(), 6us) << slew;
    EXPECT_LE(trail.first.half_width(), 6us + kDelay / 10'000) << slew;
  }
}

TEST(RecentPins, NoTrackOutlivesItsOscillator) {
  OwnTime anchor(kClusterScope, kEra);
  for (Duration ticks{}; ticks <= 1s; ticks += 50ms)
    anchor.pin(pin_at(ticks, 0ns, 1us), LocalTime{ticks}, 50ms);
  const LocalTime now{1001ms};
  anchor.carry_over({.before = {1, now}, .after = {2, now}, .least = 0ns, .most = 50us});
  const Trail trail = told(anchor, now, now);
  EXPECT_GE(trail.first.half_width(), trail.last.half_width() + 35us);
}

}  // namespace
}  // namespace sc
