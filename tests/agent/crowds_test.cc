// Hosts that are so many that their servers pace them: where they go, and what that costs.

#include "site.h"

namespace sc::test {
namespace {

constexpr size_t kHosts = 200;

// Sites a, b and c make a region, in which b is nearer to a than c is. Site d is on another
// continent, so the cluster's scope is wide. Each has four servers, and a has all the hosts.
struct Crowd : World {
  Crowd() {
    for (const char* site : {"a", "b", "c", "d"}) add_servers(site, 4);
    change_settings([](Settings& settings) { settings.regions = {{"r", {"a", "b", "c"}}}; });
    wan[{"a", "b"}] = 500us;
    wan[{"a", "c"}] = 2ms;
    wan[{"a", "d"}] = 40ms;
    for (FakeServer& server : servers) server.far = 40ms;
    for (FakeServer& server : site('a')) server.cost = 5ms;
    add_hosts("a", kHosts);
    run(15s);
    count_afresh();
  }
  std::ranges::subrange<std::deque<FakeServer>::iterator> site(char name) {
    const auto first = servers.begin() + ptrdiff_t{4} * (name - 'a');
    return {first, first + 4};
  }
  void count_afresh() {
    for (FakeServer& server : servers) server.requests = 0;
  }
  uint64_t requests_to(char name) {
    uint64_t sum = 0;
    for (const FakeServer& server : site(name)) sum += server.requests;
    return sum;
  }
  size_t guests() const {
    return std::ranges::count_if(
        hosts, [](const FakeHost& host) { return host.agent.report().other_site != 0; });
  }
};

TEST(Crowds, JudgeTheirServersByTheNarrowestScope) {
  Crowd world;
  world.servers[0].far = 43ms;
  world.run(10s);
  world.count_afresh();
  world.run(5s);
  for (const FakeServer& server : world.site('a'))
    EXPECT_GT(server.requests, world.requests_to('a') / 6);
}

TEST(Crowds, StillPassOverAServerThatIsFarWiderInTheClustersScope) {
  Crowd world;
  world.servers[0].far = 80ms;
  world.run(10s);
  world.count_afresh();
  world.run(5s);
  EXPECT_LT(world.servers[0].requests, world.requests_to('a') / 20);
}

TEST(Crowds, StayAtHomeWhileFramesComeALittleLate) {
  Crowd world;
  for (FakeServer& server : world.site('a')) server.frames_late = 200ms;
  world.run(10s);
  EXPECT_EQ(world.guests(), 0);
  EXPECT_EQ(world.requests_to('b') + world.requests_to('c') + world.requests_to('d'), 0);
}

TEST(Crowds, LeaveOnceFramesHaveStopped) {
  Crowd world;
  for (FakeServer& server : world.site('a')) server.last_frame = world.truth();
  world.run(10s);
  EXPECT_EQ(world.guests(), kHosts);
}

TEST(Crowds, ThatFindNoFramesSearchInTurnsAndAmongAllServers) {
  Crowd world;
  for (size_t n = 4; n < world.servers.size(); n += 4) world.servers[n].anchor = true;
  world.change_settings([](Settings&) {});
  world.run(3s);
  for (FakeServer& server : world.servers) server.last_frame = world.truth();
  for (int second = 0; second < 8; ++second) {
    const uint64_t before = world.requests_to('a');
    const uint64_t all = world.run(1s).requests;
    const uint64_t at_home = world.requests_to('a') - before;
    EXPECT_LT(all, at_home * 3 / 2) << second;
  }
  EXPECT_LT(world.guests(), kHosts / 100);
  EXPECT_LT(world.servers[4].requests, world.requests_to('b') * 2 / 5);
}

TEST(Crowds, ThatLoseTheirSiteGoToTheNearestOfTheirRegionAndStay) {
  Crowd world;
  for (FakeServer& server : world.site('a')) server.up = false;
  world.run(4s);
  EXPECT_EQ(world.guests(), kHosts);
  EXPECT_LT(world.requests_to('d'), kHosts);
  world.run(12s);
  world.count_afresh();
  world.run(10s);
  EXPECT_LT(world.requests_to('c') + world.requests_to('d'), world.requests_to('b') / 10);
  for (const FakeHost& host : world.hosts)
    ASSERT_LT(world.span(host, Scope::region).value().half_width(), 1ms);
}

TEST(Crowds, ThatHaveNoRegionDoNotTakeTheFarthestSite) {
  Crowd world;
  world.change_settings([](Settings& settings) { settings.regions.clear(); });
  world.run(5s);
  for (FakeServer& server : world.site('a')) server.up = false;
  world.run(4s);
  ASSERT_EQ(world.guests(), kHosts);
  for (const FakeHost& host : world.hosts) {
    for (const FakeServer& server : world.site('d'))
      ASSERT_EQ(verdict_on(server, host), Verdict::unasked);
  }
}

// Servers stop waiting for a host's search after 30 of the lengths that it states; see watch.cc.
struct Searching : Crowd {
  explicit Searching(Duration cost) {
    for (const char* name : {"e", "f", "g", "h", "i", "j"}) add_servers(name, 4);
    for (FakeServer& server : site('a')) server.cost = cost;
    run(10s);
    for (FakeServer& server : servers) server.last_frame = truth();
    for (FakeServer& server : site('a')) server.wants_handback = true;
  }
  // Runs for that long, and returns whether any host is still searching.
  bool goes_on_for(Duration length) {
    run(length);
    waited += length;
    Duration shortest = kLargestDuration;
    for (FakeServer& server : site('a')) {
      for (const Handback& handback : std::exchange(server.handbacks, {})) {
        if (handback.searching > 0s) shortest = std::min(shortest, handback.searching);
      }
    }
    EXPECT_LT(waited / 30, shortest);
    return shortest != kLargestDuration && !testing::Test::HasFailure();
  }

  Duration waited{};
};

TEST(Crowds, EndASearchOfManySitesBeforeServersStopWaitingForIt) {
  Searching world(5ms);
  while (world.goes_on_for(2s)) continue;
  EXPECT_GT(world.waited, 10s);
}

TEST(Crowds, AreStillWaitedForIfTheirPaceEndsDuringTheSearch) {
  Searching world(20ms);
  while (world.waited < 40s) ASSERT_TRUE(world.goes_on_for(2s));
  for (FakeServer& server : world.site('a')) server.cost = 0ms;
  while (world.goes_on_for(2s)) continue;
}

TEST(Crowds, ThatLoseTheirSiteLeaveOverTwoRounds) {
  Crowd world;
  for (FakeServer& server : world.site('a')) server.up = false;
  const auto round_of = [&](size_t host) { return world.hosts[host].agent.counts().rounds; };
  std::map<size_t, uint64_t> at_home;  // each host's round, as the site was lost
  for (size_t host = 0; host < kHosts; ++host) at_home[host] = round_of(host);
  std::map<uint64_t, size_t> leavers;  // by the rounds that they took
  world.on_reply = [&](const World::Packet& reply) {
    if (reply.server < 4) return;
    if (const auto host = at_home.extract(reply.host))
      ++leavers[round_of(reply.host) - host.mapped()];
  };
  world.run(4s);
  EXPECT_TRUE(at_home.empty());
  for (const auto& [rounds, count] : leavers) EXPECT_LT(count, kHosts * 6 / 10) << rounds;
}

TEST(Crowds, ThatLoseTheirSiteLoseNoRoundToOneSilentContact) {
  Crowd world;
  for (const char name : {'a', 'b'}) {
    for (FakeServer& server : world.site(name)) server.up = false;
  }
  std::vector<uint64_t> at_home;
  for (const FakeHost& host : world.hosts) at_home.push_back(host.agent.counts().rounds);
  std::map<size_t, uint64_t> rounds_to_leave;
  world.on_reply = [&](const World::Packet& reply) {
    rounds_to_leave.try_emplace(
        reply.host, world.hosts[reply.host].agent.counts().rounds - at_home[reply.host]);
  };
  world.run(4s);
  ASSERT_EQ(rounds_to_leave.size(), kHosts);
  // Up to three find the site silent, half of the hosts sit out the next, and one asks.
  for (const auto& [host, rounds] : rounds_to_leave) ASSERT_LE(rounds, kRoundsToFail + 2);
}

TEST(Crowds, LoseNoRoundToTheLastReplyOfTheirSite) {
  for (size_t number = 0; number < 4; ++number) {
    World world;
    world.add_servers("a", 6);
    world.add_servers("b", 3);
    world.change_settings([](Settings& settings) { settings.regions = {{"r", {"a", "b"}}}; });
    const auto home = world.servers | std::views::take(6);
    for (FakeServer& server : home) server.responder.declare_capacity(250);
    world.add_hosts("a", kHosts);
    const FakeHost& host = world.hosts[number];
    size_t survivor = 0;
    world.on_reply = [&](const World::Packet& reply) {
      if (reply.host == number) survivor = reply.server;
    };
    world.run(8s);
    world.run(host.agent.next_timer() - world.instant(host).ticks - 1us);
    for (FakeServer& server : home) server.up = &server == &world.servers[survivor];
    world.on_reply = [&](const World::Packet& reply) {
      if (reply.host == number) world.servers[survivor].up = false;
    };
    const uint64_t before = host.agent.counts().rounds;
    while (host.agent.report().other_site == 0 && host.agent.counts().rounds < before + 10)
      world.run(1ms);
    // One has the last reply, one is silent, one asks the contacts, and one their site.
    EXPECT_LE(host.agent.counts().rounds - before, 4) << number;
  }
}

TEST(Crowds, MakeUpForOneLateReplyWithinTheRound) {
  Crowd world;
  const auto rounds_in = [&](Duration length) {
    const uint64_t before = world.total(&AgentCounts::rounds);
    world.run(length);
    return world.total(&AgentCounts::rounds) - before;
  };
  const uint64_t calm = rounds_in(1s);
  const uint64_t follow_ups = world.total(&AgentCounts::follow_ups);
  world.servers[0].detour = 1ms;
  EXPECT_LT(rounds_in(1s), calm * 6 / 5);
  EXPECT_GT(world.total(&AgentCounts::follow_ups), follow_ups + kHosts / 4);
}

TEST(Crowds, SendNoThirdRequestIfAllRepliesAreLate) {
  Crowd world;
  const uint64_t rounds = world.total(&AgentCounts::rounds);
  for (FakeServer& server : world.site('a')) server.detour = 1ms;
  const uint64_t requests = world.run(2s).requests;
  EXPECT_LT(requests, (world.total(&AgentCounts::rounds) - rounds) * 9 / 4);
}

// A full queue delays all packets alike, as a long route does.
TEST(Crowds, ThatStartInAQueueAreNarrowAndSpreadOutOnceItIsGone) {
  Crowd world;
  for (FakeServer& server : world.site('a')) server.detour = 40ms;
  world.add_hosts("a", kHosts);
  world.run(3s);
  for (FakeServer& server : world.site('a')) server.detour = 0ms;
  world.run(kLongestSilence + 1s);
  for (const FakeHost& host : world.hosts | std::views::drop(kHosts)) {
    const auto span = world.span(host, Scope::site);
    ASSERT_TRUE(span);
    ASSERT_LT(span->half_width(), 2ms);
  }
  world.count_afresh();
  world.run(5s);
  for (const FakeServer& server : world.site('a'))
    EXPECT_GT(server.requests, world.requests_to('a') / 5);
}

TEST(Crowds, ThatWaitedInAQueueForTheFirstTimeSoonNoticeADeath) {
  Crowd world;
  for (FakeServer& server : world.servers) {
    server.has_time = false;
    server.detour = 80ms;
  }
  world.add_hosts("a", kHosts);
  world.run(3s);
  for (FakeServer& server : world.servers) server.detour = 0ms;
  world.run(1s);
  for (FakeServer& server : world.servers) server.has_time = true;
  world.run(2 * kLongestSilence);
  for (FakeServer& server : world.site('a')) server.up = false;
  const auto newcomers = world.hosts | std::views::drop(kHosts);
  std::vector<uint64_t> rounds;
  for (const FakeHost& host : newcomers) rounds.push_back(host.agent.counts().rounds);
  std::vector<Duration> timeouts;
  for (Duration time{}; time < kLongestSilence; time += 1ms) {
    world.run(1ms);
    for (size_t n = 0; n < kHosts; ++n) {
      const FakeHost& host = world.hosts[kHosts + n];
      if (host.agent.counts().rounds != rounds[n] + 1) continue;
      timeouts.push_back(host.agent.next_timer() - world.instant(host).ticks);
      rounds[n] = UINT32_MAX;
    }
  }
  ASSERT_EQ(timeouts.size(), kHosts);
  EXPECT_LE(std::ranges::max(timeouts), 100ms);
}

TEST(Crowds, KeepTheirPaceWhileTheClusterStarts) {
  World world;
  for (const char* site : {"a", "b"}) world.add_servers(site, 8);
  for (FakeServer& server : world.servers) {
    server.has_time = false;
  }
  world.add_hosts("a", kHosts);
  world.run(1s);
  for (FakeServer& server : world.servers) server.cost = 5ms;
  world.run(1s);
  // Each has now heard a pace from some of its servers, and not yet from those whose turn is next.
  const uint64_t rounds = world.total(&AgentCounts::rounds);
  world.run(2 * kLongestSilence);
  EXPECT_LT(world.total(&AgentCounts::rounds) - rounds, kHosts * 11 / 4);
}

TEST(Crowds, LeaveTheExtraRequestsToHostsOnStarvedMachines) {
  Crowd world;
  for (size_t n = 0; n < kHosts; n += 20) {
    world.hosts[n].jitter = 2ms;
    world.hosts[n].wake_delay = 10ms;
  }
  world.run(10s);
  uint64_t to_the_starved = 0;
  uint64_t to_others = 0;
  world.on_reply = [&](const World::Packet& reply) {
    ++(reply.host % 20 == 0 ? to_the_starved : to_others);
  };
  world.run(10s);
  EXPECT_GT(to_the_starved, to_others / 19 * 3);
}

TEST(Crowds, ThatAllGrowWideAtOnceDoNotDoubleTheirRequests) {
  Crowd world;
  world.run(5s);
  const uint64_t calm = world.requests_to('a') / 5;
  for (FakeHost& host : world.hosts) host.jitter = 2ms;
  for (int second = 0; second < 10; ++second) {
    world.count_afresh();
    world.run(1s);
    EXPECT_LT(world.requests_to('a'), second < 3 ? 2 * calm : calm * 3 / 2) << second;
  }
}

TEST(Crowds, AsGuestsLeaveTheExtraRequestsToTheWidest) {
  Crowd world;
  for (FakeServer& server : world.site('a')) server.up = false;
  for (FakeServer& server : world.site('b')) server.cost = 5ms;
  for (FakeServer& server : world.site('c')) server.up = false;
  world.run(15s);
  for (size_t n = 0; n < kHosts; n += 10) world.hosts[n].jitter = 2ms;
  world.run(5s);
  uint64_t to_the_widest = 0;
  uint64_t to_others = 0;
  world.on_reply = [&](const World::Packet& reply) {
    ++(reply.host % 10 == 0 ? to_the_widest : to_others);
  };
  world.run(10s);
  ASSERT_EQ(world.guests(), kHosts);
  EXPECT_GT(to_the_widest, to_others / 9 * 19 / 10);
}

}  // namespace
}  // namespace sc::test
