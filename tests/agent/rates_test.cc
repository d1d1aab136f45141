// What a host learns of its own oscillator.

#include "site.h"

namespace sc::test {
namespace {

TEST(Rates, AreOfTheCountersHoweverTheTimeLeans) {
  for (const double lean : {-150, 0, 150}) {
    World world;
    world.servers_ppm = -100;
    world.cluster_ppm = world.servers_ppm + lean;
    world.add_servers("a", 3);
    world.add_hosts("a", 1);
    FakeHost& host = world.hosts[0];
    world.set_rate(host, 100);
    for (int second = 0; second < 180; ++second) {
      world.run(1s);
      ASSERT_FALSE(host.agent.report().oscillator.out_of_bound) << lean << ' ' << second;
    }
    const PpmRange rate = host.agent.report().oscillator.to_servers;
    EXPECT_NEAR(rate.center(), 200, rate.uncertainty());
    EXPECT_LE(rate.uncertainty(), 1.5);
  }
}

TEST(Rates, ThatAreOutOfBoundShowWithinTwentySeconds) {
  for (const double ppm : {180, -180, 250, 1000, -50'000}) {
    Site site(3, 1);
    site.run(5min);
    site.set_rate(site.hosts[0], ppm);
    site.run(20s);
    EXPECT_TRUE(site.hosts[0].agent.report().oscillator.out_of_bound) << ppm;
  }
}

}  // namespace
}  // namespace sc::test
