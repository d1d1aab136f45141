#include "protocol/cluster/rate_gauge.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/base/random.h"

namespace sc {
namespace {

struct Counter {
  double ppm = 0;
  double ns = 1e12;
  OscillatorId id = 1;

  void run(Duration real) { ns += static_cast<double>(real.count()) * (1 + ppm / 1e6); }
  void jump(Duration by) { ns += static_cast<double>(by.count()); }
  LocalTime now() const { return LocalTime{Duration{std::llround(ns)}}; }
};

// A machine that asks its servers in turn, ten times a second, under a bound of 100 ppm.
struct Machine {
  Counter own;
  std::vector<Counter> servers{{}, {}, {}};
  Counter wall;
  Duration delay = 20us;
  Duration jitter = 5us;
  RateGauge gauge;
  Random random{1};

  void pass(Duration real) {
    for (Counter* counter : {&own, &wall}) counter->run(real);
    for (Counter& server : servers) server.run(real);
  }
  void fly() { pass(delay + scaled(jitter, -std::log(1 - random.fraction()))); }

  // Whether it was ever out of bound meanwhile.
  bool run(Duration length) {
    bool accused = false;
    for (size_t n = 0; std::cmp_less(n, length / 100ms); ++n) {
      const size_t server = n % servers.size();
      Link exchange{servers[server].id, {own.now()}};
      fly();
      exchange.out.received = exchange.back.sent = servers[server].now();
      fly();
      exchange.back.received = own.now();
      gauge.add(1, server + 1, exchange, 100);
      gauge.add_wall(own.now(), wall.now().time_since_epoch());
      accused |= gauge.rate().out_of_bound;
      pass(100ms);
    }
    return accused;
  }
};

testing::AssertionResult covers(const PpmRange& rate, double ppm, double uncertainty) {
  return testing::AssertionResult(rate.measured() && rate.least() <= ppm && ppm <= rate.most() &&
                                  rate.uncertainty() <= uncertainty)
         << rate_text(rate);
}

TEST(RateGauge, GivesTheRateAgainstTheMedianServerEachServerAndTheWallClock) {
  Machine host{.own = {17}, .servers = {{-10}, {5}, {4000}}};
  EXPECT_FALSE(host.gauge.rate().to_servers.measured());
  host.run(3min);
  EXPECT_TRUE(covers(host.gauge.rate().to_servers, 12, 1.25));
  EXPECT_TRUE(covers(host.gauge.rate_for(1).to_this_server, 27, 1.25));
  EXPECT_TRUE(covers(host.gauge.rate().to_wall, 17, 1.25));
}

TEST(RateGauge, AlwaysCoversTheRateWhateverTheNetworkDoes) {
  Machine host{.own = {-40}, .jitter = 2ms};
  host.run(15s);
  for (int n = 0; n < 600; ++n) {
    host.delay = n / 40 % 2 == 0 ? 100us : 1500us;
    host.run(3s);
    ASSERT_TRUE(covers(host.gauge.rate().to_servers, -40, n < 500 ? 8000 : 15)) << n;
  }
}

TEST(RateGauge, Accuses180PpmWithinTwentySecondsAndPardonsAsSoon) {
  for (const double sign : {1, -1}) {
    Machine host{.servers = {{100 * sign}, {100 * sign}, {-100 * sign}}};
    EXPECT_FALSE(host.run(30min));
    host.own.ppm = 180 * sign;
    EXPECT_TRUE(host.run(20s));
    for (int n = 0; n < 100; ++n) ASSERT_TRUE(host.run(3s)) << n;
    host.own.ppm = 0;
    host.run(20s);
    EXPECT_FALSE(host.run(5min));
  }
}

TEST(RateGauge, SparesAMachineAtTheBoundWhoseServersAreAtTheOther) {
  for (const double sign : {1, -1}) {
    // A wall clock that keeps time, one that nothing corrects, and two that are being slewed.
    for (const double wall : {0, 100, -500, 83'333}) {
      Machine host{.own = {100 * sign},
                   .servers = {{-100 * sign}, {-100 * sign}, {-5000 * sign}},
                   .wall = {wall * sign},
                   .delay = 1us,
                   .jitter = 0us};
      EXPECT_FALSE(host.run(1h)) << sign << ' ' << wall;
    }
  }
}

TEST(RateGauge, SparesAMachineWhoseWallClockSmearsALeapSecond) {
  Machine host{.own = {95}, .wall = {-11.6}};
  EXPECT_FALSE(host.run(10min));
}

TEST(RateGauge, NeedsNoWallClockBeyondTwiceTheBound) {
  EXPECT_FALSE((Machine{.own = {195}, .wall = {195}}.run(5min)));
  EXPECT_TRUE((Machine{.own = {205}, .wall = {205}}.run(5min)));
  Machine wild{.own = {-100'000}, .wall = {-100'000}};
  EXPECT_TRUE(wild.run(10s));
  EXPECT_EQ(rate_text(wild.gauge.rate().to_servers), "under -8191 ppm");
}

TEST(RateGauge, TakesNoJumpForARate) {
  for (const Duration by : std::initializer_list<Duration>{5ms, -5ms, 3s, -3s, 1h, -10min}) {
    Machine host;
    host.run(1min);
    host.own.jump(by);
    EXPECT_FALSE(host.run(1min));
    for (Counter& server : host.servers) server.jump(by);
    EXPECT_FALSE(host.run(3min));
    EXPECT_TRUE(covers(host.gauge.rate().to_servers, 0, 2));
  }
}

TEST(RateGauge, TakesNoSeriesOfPausesForARate) {
  for (const Duration pause : {1ms, 20ms, 300ms}) {
    for (Duration apart = 700ms; apart < 5s; apart += 100ms) {
      Machine host;
      host.run(12s);
      for (int pauses = 0; pauses < 10; ++pauses) {
        for (Counter& server : host.servers) server.run(pause);
        ASSERT_FALSE(host.run(apart)) << pause.count() << " ns, " << apart.count() << " ns apart";
      }
      EXPECT_FALSE(host.run(20s));
      EXPECT_TRUE(covers(host.gauge.rate().to_servers, 0, 20));
    }
  }
}

TEST(RateGauge, ForgetsServersThatAreNoLongerAsked) {
  Machine host{.servers = {{-30}, {0}, {0}}};
  host.run(1min);
  host.servers.resize(1);
  host.run(3min);
  EXPECT_TRUE(covers(host.gauge.rate().to_servers, 30, 2));
}

TEST(RateText, CoversTheRange) {
  EXPECT_EQ(rate_text({11.5, 13.5}), "+12.5 ±1.0 ppm");
  EXPECT_EQ(rate_text({-0.5, -0.25}), "-0.4 ±0.2 ppm");
  EXPECT_EQ(rate_text({}), "-");
}

}  // namespace
}  // namespace sc
