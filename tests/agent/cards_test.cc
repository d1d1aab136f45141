// When a host tells its servers about itself.

#include "site.h"

namespace sc::test {
namespace {

TEST(Cards, TheNextComesBeforeTheLastHasAgedToThePromisedWidth) {
  const auto cards_in_20s = [](Duration half_width) {
    Site site(2, 1);
    for (FakeServer& server : site.servers) server.half_width = half_width;
    site.run(30s);
    site.hosts[0].agent.set_card({.id = 1});
    site.run(20s);
    uint32_t serial = 0;
    for (const Sighting& seen : site.servers[0].sightings) {
      EXPECT_GT(seen.card.serial, serial);
      serial = seen.card.serial;
      EXPECT_LT(abs(seen.half_width.value() - half_width), kHealthyWidth);
    }
    return site.servers[0].sightings.size();
  };
  EXPECT_LE(cards_in_20s(1ms), 5);
  // Half a millisecond of room lasts for 1.4 s.
  EXPECT_GT(cards_in_20s(4500us), 20 / 1.4);
  EXPECT_LE(cards_in_20s(6ms), 5);
}

TEST(Cards, NameASilentServerWhileTheHostHasNoneToSpare) {
  for (const size_t count : {3, 4}) {
    Site site(count, 1);
    site.hosts[0].agent.set_card({.id = 1});
    const auto missed = [&] { return site.servers[0].sightings.back().card.missed; };
    site.servers[2].reachable = false;
    site.run(60s);
    EXPECT_EQ(missed(), count == 3 ? site.servers[2].member.id() : 0);
    site.servers[2].reachable = true;
    site.run(8s);
    EXPECT_EQ(missed(), 0);
  }
}

TEST(Cards, ARebootedServerGetsOneAtOnce) {
  Site site(2, 1);
  site.hosts[0].agent.set_card({.id = 1});
  site.run(1s);
  ASSERT_EQ(site.servers[0].sightings.size(), 1);
  ++site.servers[0].oscillator;
  site.run(1s);
  EXPECT_EQ(site.servers[0].sightings.size(), 2);
}

TEST(Cards, TheFirstOfASlowHostDoesNotWaitForItsPoll) {
  World world;
  world.add_servers("a", 2);
  world.add_hosts("a", 1, 60s);
  world.run(5s);
  world.hosts[0].agent.set_card({.id = 1});
  world.wake(world.hosts[0]);
  world.run(1s);
  EXPECT_EQ(world.servers[0].sightings.size(), 1);
}

// They show which key the host sends with.
TEST(Cards, AreSentAtOnceAfterAReload) {
  Site site(2, 1);
  site.hosts[0].agent.set_card({.id = 1});
  site.run(1s);
  ASSERT_EQ(site.servers[0].sightings.size(), 1);
  site.reload_seeds();
  site.run(1s);
  EXPECT_EQ(site.servers[0].sightings.size(), 2);
}

}  // namespace
}  // namespace sc::test
