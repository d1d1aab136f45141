// Which of its seeds a cold host must hear from.

#include <numeric>

#include "site.h"

namespace sc::test {
namespace {

constexpr size_t kHosts = 50;

// Twelve sites of three servers, all of which are seeds, and all of which follow one steerer.
struct ManySeeds : World {
  ManySeeds() {
    for (char site = 'a'; site <= 'l'; ++site) add_servers({site}, 3);
    for (FakeServer& server : servers) server.unheard.emplace();
  }
  void start_hosts(size_t count = kHosts) {
    add_hosts("a", count);
    std::vector<size_t> all(servers.size());
    std::iota(all.begin(), all.end(), 0);
    set_seeds(all);
  }
  uint64_t requests_to_other_sites() const {
    uint64_t sum = 0;
    for (size_t n = 3; n < servers.size(); ++n) sum += servers[n].requests;
    return sum;
  }
  // The last server alone holds the cluster's history, and the others give a wrong time.
  FakeServer& leave_one_sound() {
    for (FakeServer& server : servers) server.error = 1s;
    servers.back().error = 0s;
    servers.back().changes = {4, 4};
    return servers.back();
  }
};

TEST(ColdHosts, AskOneSeedAndThenTheirOwnSite) {
  ManySeeds world;
  world.start_hosts();
  world.run(50ms);
  EXPECT_TRUE(healthy(world.run(1s)));
  EXPECT_LE(world.requests_to_other_sites(), kHosts);
}

TEST(ColdHosts, LaterAskDifferentSeedsAtDifferentTimes) {
  ManySeeds world;
  world.start_hosts();
  world.run(1s);
  for (FakeServer& server : world.servers) server.requests = 0;
  for (int second = 0; second < 60; ++second) {
    const uint64_t before = world.requests_to_other_sites();
    world.run(1s);
    EXPECT_LT(world.requests_to_other_sites() - before, kHosts / 5) << second;
  }
  EXPECT_GE(world.requests_to_other_sites(), kHosts);
  for (size_t n = 3; n < world.servers.size(); ++n)
    EXPECT_LT(world.servers[n].requests, kHosts / 5);
}

// Site a has eight servers, of which the first three are anchors. The only seed is in site b.
struct FarSeed : World {
  FarSeed() {
    add_servers("a", 8);
    add_servers("b", 3);
    for (size_t n = 0; n < 3; ++n) servers[n].anchor = true;
    change_settings([](Settings& settings) { settings.feature_level = kFeatureLevel; });
    add_hosts("a", 4 * kHosts);
    set_seeds({8});
  }
  uint64_t requests_to(size_t first, size_t end) const {
    uint64_t sum = 0;
    for (size_t n = first; n < end; ++n) sum += servers[n].requests;
    return sum;
  }
};

TEST(ColdHosts, SpreadOverTheirSiteUntilItsOwnServersNameTheAnchors) {
  FarSeed world;
  for (size_t n = 0; n < 8; ++n) world.servers[n].reachable = false;
  world.run(20ms);
  EXPECT_GT(world.requests_to(3, 8), world.requests_to(0, 3));
  for (FakeServer& server : world.servers) server.reachable = true;
  world.run(2s);
  for (FakeServer& server : world.servers) server.requests = 0;
  EXPECT_TRUE(healthy(world.run(2s)));
  EXPECT_LT(world.requests_to(3, 8), world.requests_to(0, 3) / 20);
}

TEST(ColdHosts, SpareTheSeedsOfAClusterThatStartsWithThem) {
  ManySeeds world;
  for (FakeServer& server : world.servers) {
    server.has_time = false;
    server.unheard.reset();
  }
  world.start_hosts();
  world.run(300ms);
  for (FakeServer& server : world.servers) {
    server.has_time = true;
    server.unheard.emplace();
  }
  world.run(300ms);
  EXPECT_TRUE(healthy(world.run(1s)));
  EXPECT_LE(world.requests_to_other_sites(), 6 * kHosts);
}

// A crowd has waited for the first time, and that comes while the steerer hears nobody.
struct DeafSteerer : ManySeeds {
  DeafSteerer() {
    for (FakeServer& server : servers) {
      server.has_time = false;
      server.unheard.reset();
    }
    for (size_t n = 0; n < 3; ++n) servers[n].cost = 10ms;
    start_hosts();
    run(3s);
    for (FakeServer& server : servers) {
      server.has_time = true;
      server.requests = 0;
    }
    for (size_t n = 3; n < servers.size(); ++n) servers[n].reachable = false;
  }
};

TEST(ColdHosts, InACrowdSpareSeedsThatTheSteererMissesForAMoment) {
  DeafSteerer world;
  world.run(1s);
  for (FakeServer& server : world.servers) server.unheard.emplace();
  world.run(4s);
  EXPECT_EQ(world.hosts_in(AgentState::synced), kHosts);
  EXPECT_LT(world.requests_to_other_sites(), 4 * kHosts);
}

TEST(ColdHosts, InACrowdStillAskThemIfThatLasts) {
  DeafSteerer world;
  world.run(3s);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 0);
  world.run(10s);
  for (const FakeHost& host : world.hosts) EXPECT_TRUE(world.span(host));
  EXPECT_GT(world.requests_to_other_sites(), 20 * kHosts);
}

TEST(ColdHosts, AskAMemberThatTheSteererDoesNotHear) {
  ManySeeds world;
  const ServerId sound = world.leave_one_sound().member.id();
  for (FakeServer& server : world.servers) server.unheard = {sound};
  world.start_hosts();
  EXPECT_EQ(world.run(1s).wrong, 0);
}

TEST(ColdHosts, AskTheMembersOnceAServerWithoutASteererOffersTime) {
  for (const Duration timeless : {0ms, 100ms}) {
    ManySeeds world;
    world.leave_one_sound();
    for (FakeServer& server : world.servers) {
      server.unheard.reset();
      server.has_time = timeless == 0ms;
    }
    world.start_hosts();
    world.run(timeless);
    for (FakeServer& server : world.servers) server.has_time = true;
    EXPECT_EQ(world.run(1s).wrong, 0) << timeless.count();
  }
}

TEST(ColdHosts, AskSeedsThatAreTheirContactsOrServers) {
  for (const char* site : {"a", "b"}) {
    World world;
    world.add_servers("a", 4);
    world.add_servers(site, 1);
    for (FakeServer& server : world.servers) server.error = 1s;
    world.servers.back().error = 0s;
    world.servers.back().changes = {4, 4};
    world.add_hosts("a", kHosts);
    world.set_seeds({0, 4});
    EXPECT_EQ(world.run(1s).wrong, 0) << site;
  }
}

// The last server has just gone over to the cluster, and the strays have yet to miss it.
TEST(ColdHosts, TakeNoReportFromBeforeTheyBeganToAsk) {
  for (const std::optional<Duration> age : {std::optional<Duration>{300ms}, {30s}, {}}) {
    ManySeeds world;
    const ServerId sound = world.leave_one_sound().member.id();
    for (FakeServer& server : world.servers) server.heard_within = age;
    world.start_hosts();
    EXPECT_EQ(world.run(300ms).wrong, 0);
    for (FakeServer& server : world.servers) server.unheard = {sound};
    EXPECT_EQ(world.run(3s).wrong, 0);
  }
}

TEST(ColdHosts, WaitForALaterReportRatherThanAskManySeeds) {
  ManySeeds world;
  for (FakeServer& server : world.servers) server.heard_within = 150ms;
  world.start_hosts();
  EXPECT_LE(world.run(350ms).requests, 7 * kHosts);
  EXPECT_TRUE(healthy(world.run(1s)));
  EXPECT_LE(world.requests_to_other_sites(), kHosts);
}

TEST(ColdHosts, AskTheSeedsIfNoReportIsDated) {
  ManySeeds world;
  for (FakeServer& server : world.servers) server.heard_within.reset();
  world.start_hosts();
  world.run(1300ms);
  EXPECT_TRUE(healthy(world.run(1s)));
  EXPECT_GE(world.requests_to_other_sites(), 32 * kHosts);
}

TEST(ColdHosts, AskASeedOutsideTheRoster) {
  ManySeeds world;
  world.leave_one_sound();
  world.remove_server(35);
  world.start_hosts();
  EXPECT_EQ(world.run(1s).wrong, 0);
}

// The last seed is new in the list, at the place of one that the report clears.
TEST(ColdHosts, TakeNoReportOnAnEarlierListOfSeeds) {
  ManySeeds world;
  world.add_servers("m", 1);
  world.leave_one_sound();
  world.remove_server(36);
  world.add_hosts("a", kHosts);
  world.set_seeds({3, 4});
  world.run(1ms);
  world.set_seeds({3, 36});
  EXPECT_EQ(world.run(1s).wrong, 0);
}

TEST(ColdHosts, AskTheSeedsThatARequestHasNoRoomFor) {
  ManySeeds world;
  world.add_servers("m", 2 * kMostSeedHashes);
  for (FakeServer& server : world.servers) server.unheard.emplace();
  world.leave_one_sound();
  world.remove_server(world.servers.size() - 1);
  world.start_hosts(5);
  for (FakeHost& host : world.hosts) {
    const std::string name(kLongestName, 'x');
    host.agent.set_card({.name = name, .site = name});
  }
  EXPECT_EQ(world.run(1s).wrong, 0);
}

}  // namespace
}  // namespace sc::test
