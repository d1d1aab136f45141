// Hosts whose own site has no servers, or none that work.

#include <set>

#include "site.h"

namespace sc::test {
namespace {

// Sites a, b and c have three servers each. From anywhere else b is nearest.
struct Sites : World {
  explicit Sites(const std::string& hosts_site) {
    for (const char* site : {"a", "b", "c"}) add_servers(site, 3);
    wan[{hosts_site, "b"}] = 1ms;
    add_hosts(hosts_site, 100);
  }
  void set_site_a(bool FakeServer::* flag, bool value) {
    for (size_t n = 0; n < 3; ++n) servers[n].*flag = value;
  }
};

TEST(Sites, SeedsMayLieInAnotherSite) {
  Sites world("c");
  world.run(100ms);
  EXPECT_TRUE(healthy(world.run(2s)));
}

TEST(Sites, ASiteWithoutServersUsesTheNearest) {
  Sites world("edge");
  world.run(100ms);
  EXPECT_TRUE(healthy(world.run(5s), 1ms + kHealthyWidth));
  EXPECT_EQ(world.hosts[0].agent.report().other_site, 1);
}

TEST(Sites, AHostThatLostTheFirstRaceRacesAgain) {
  Sites world("edge");
  for (size_t n = 3; n < 6; ++n) world.servers[n].up = false;
  world.run(100ms);
  for (size_t n = 3; n < 6; ++n) world.servers[n].up = true;
  world.run(2s);
  EXPECT_TRUE(healthy(world.run(1s), 1ms + kHealthyWidth));
}

TEST(Sites, AHostThatStartedWhileTheNearestSiteWasDownFindsItSoonAfter) {
  // At 3 ms the other sites keep the promised width, so nothing else makes the host search.
  for (const auto& [outage, others] : {std::pair{13s, 5ms}, {16s, 5ms}, {13s, 3ms}, {16s, 3ms}}) {
    Sites world("edge");
    world.wan[{"edge", "a"}] = world.wan[{"edge", "c"}] = others;
    for (size_t n = 3; n < 6; ++n) world.servers[n].up = false;
    world.run(outage);
    for (size_t n = 3; n < 6; ++n) world.servers[n].up = true;
    world.run(2500ms);
    EXPECT_TRUE(healthy(world.run(1s), 1ms + kHealthyWidth)) << outage.count();
  }
}

// Servers that are cut off from the others take an operator's word only if no host knows better.
TEST(Sites, AHostSaysThatItMayYetFindFramesUntilItHasAskedEverySite) {
  Sites world("a");
  world.set_site_a(&FakeServer::wants_handback, true);
  world.run(1s);
  for (FakeServer& server : world.servers) server.last_frame = world.truth();
  world.run(300ms);
  EXPECT_GT(world.servers[0].handbacks.back().searching, 0s);
  world.run(3s);
  EXPECT_EQ(world.servers[0].handbacks.back().searching, 0s);
}

TEST(Sites, AHostTellsOfFramesThatAreTooFarAwayToNarrowItsSpan) {
  Sites world("a");
  world.set_site_a(&FakeServer::wants_handback, true);
  world.run(1s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].last_frame = world.truth();
  for (size_t n = 3; n < 9; ++n) world.servers[n].half_width = 50ms;
  world.run(5s);
  const Handback& last = world.servers[0].handbacks.back();
  EXPECT_GT(last.present.value_or(PresentTime{}).basis, world.truth() - 1s);
}

// Its requests are what shows that server, and so `recover`, that the others still steer.
TEST(Sites, AHostGoesOnAskingACutOffServerThatItNoLongerNeeds) {
  for (const bool has_time : {true, false}) {
    World world;
    world.add_servers("a", 2);
    world.change_settings([](Settings& settings) { settings.unmasked_sites = {"a"}; });
    world.add_hosts("a", 1);
    world.run(1s);
    FakeServer& cut_off = world.servers[0];
    cut_off.last_frame = world.truth();
    cut_off.has_time = has_time;
    for (int second = 0; second < 10; ++second) {
      cut_off.requests = 0;
      world.run(1s);
      EXPECT_GT(cut_off.requests, 0) << has_time << " in second " << second;
    }
  }
}

TEST(Sites, HostsFindTheNearestSiteDespiteLossAndReturnToItAfterAnOutage) {
  Sites world("edge");
  world.loss = 0.2;
  world.run(1s);
  world.loss = 0;
  world.run(3s);
  EXPECT_TRUE(healthy(world.run(1s), 1ms + kHealthyWidth));
  for (size_t n = 3; n < 6; ++n) world.servers[n].up = false;
  world.run(40s);
  for (size_t n = 3; n < 6; ++n) world.servers[n].up = true;
  world.run(1s);
  EXPECT_TRUE(healthy(world.run(1s), 1ms + kHealthyWidth));
  EXPECT_LT(world.run(20s).requests, 22'000);  // the first rematches come close together
  EXPECT_LT(world.run(20s).requests, 21'000);  // they go on, but probes end
}

TEST(Sites, HostsLeaveTheNearestSiteWhileItIsWiderThanAnother) {
  Sites world("edge");
  world.wan[{"edge", "c"}] = 2ms;
  world.run(20s);
  for (size_t n = 3; n < 6; ++n) world.servers[n].half_width = 30ms;
  world.run(1s);
  EXPECT_TRUE(healthy(world.run(5s), 2ms + kHealthyWidth));
  for (size_t n = 3; n < 6; ++n) world.servers[n].half_width = 20us;
  world.run(1s);
  EXPECT_TRUE(healthy(world.run(1s), 1ms + kHealthyWidth));
}

TEST(Sites, ANearSiteWithOneGoodServerWinsNoRace) {
  for (const bool slow : {false, true}) {
    Sites world("edge");
    world.wan[{"edge", "c"}] = 2ms;
    world.run(5s);
    world.servers[3].up = false;
    world.servers[4].up = slow;
    world.servers[4].detour = 10ms;
    world.run(3s);
    EXPECT_TRUE(healthy(world.run(30s), 2ms + kHealthyWidth)) << slow;
    EXPECT_EQ(world.hosts_in(AgentState::synced), 100) << slow;
  }
}

// Other sites lack the host's region, which its own site still gives.
TEST(Sites, HostsLeaveTheirOwnSiteWhileItIsSlow) {
  for (const Duration detour : {3ms, 40ms}) {
    Sites world("a");
    world.change_settings([](Settings& settings) { settings.regions = {{"east", {"a"}}}; });
    world.run(1s);
    for (size_t n = 0; n < 3; ++n) world.servers[n].detour = detour;
    EXPECT_TRUE(healthy(world.run(20s), 1ms + 2 * kHealthyWidth)) << detour.count();
  }
}

TEST(Sites, ALostPacketSendsNoHostBackToItsSlowSite) {
  World world;
  world.add_servers("a", 3);
  world.add_servers("b", 1);
  world.wan[{"a", "b"}] = 1ms;
  world.add_hosts("a", 100);
  world.run(1s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].detour = 40ms;
  world.run(10s);
  world.loss = 0.005;
  for (int step = 0; step < 100; ++step) {
    world.run(100ms);
    for (const FakeHost& host : world.hosts) ASSERT_EQ(host.agent.report().other_site, 1);
  }
}

TEST(Sites, ASiteWithoutFramesIsUsedWhileItIsNarrowerThanASlowHome) {
  Sites world("a");
  world.run(1s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].detour = 40ms;
  for (size_t n = 3; n < 9; ++n) world.servers[n].last_frame = world.truth();
  world.run(10s);
  EXPECT_TRUE(healthy(world.run(10s), 1ms + 2 * kHealthyWidth));
}

TEST(Sites, HostsWhoseSpansRunOutSearchAtOnce) {
  Sites world("a");
  world.change_settings([](Settings& settings) { settings.host_poll = 400ms; });
  for (FakeServer& server : world.servers) server.era = {2, 500, 750, 250ms};
  world.run(2s);
  world.servers[0].up = world.servers[1].up = false;
  EXPECT_TRUE(healthy(world.run(10s), kPromisedHalfWidth * 3 / 4));
}

TEST(Sites, ALongPollDoesNotSlowTheProbesOfASilentHome) {
  Sites world("a");
  world.change_settings([](Settings& settings) { settings.host_poll = 400ms; });
  world.run(2s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].up = false;
  world.run(10s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].up = true;
  world.run(600ms);
  for (const FakeHost& host : world.hosts) ASSERT_EQ(host.agent.report().other_site, 0);
}

TEST(Sites, HostsWhoseContactsAreDownGetOthers) {
  World world;
  world.add_servers("a", 2);
  world.add_servers("b", 8);
  world.add_hosts("a", 100);
  world.run(1s);
  for (const size_t n : {0, 2, 3, 4}) world.servers[n].up = false;
  world.run(5s);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 100);
}

TEST(Sites, HostsSoonFindTheOneSeedThatSurvived) {
  World world;
  world.add_servers("a", 3);
  world.add_servers("b", 3);
  world.add_hosts("b", 100);
  world.run(1s);
  for (size_t n = 1; n < 6; ++n) world.servers[n].up = false;
  world.run(5s);
  for (size_t n = 1; n < 6; ++n) world.remove_server(n);
  world.change_settings([](Settings& settings) { settings.unmasked_sites = {"a"}; });
  world.run(2500ms);
  EXPECT_EQ(world.hosts_in(AgentState::unmasked), 100);
}

TEST(Sites, AFloorNarrowsBothEdges) {
  Sites world("edge");
  world.change_settings([](Settings& settings) { settings.floors = {{"edge", "b", 900us}}; });
  world.run(100ms);
  EXPECT_TRUE(healthy(world.run(2s), 100us + kHealthyWidth));
}

TEST(Sites, AnImpossibleFloorRaisesAnAlarmAndIsNotUsed) {
  Sites world("edge");
  world.change_settings([](Settings& settings) {
    for (const char* site : {"a", "b", "c"}) settings.floors.push_back({"edge", site, 6ms});
  });
  EXPECT_EQ(world.run(2s).wrong, 0);
  EXPECT_GE(world.total(&AgentCounts::alarms), 100);
  EXPECT_TRUE(healthy(world.run(2s), 1ms + kHealthyWidth));
}

TEST(Sites, AFloorThatWasDisprovedIsUsedOnceItIsCorrected) {
  Sites world("edge");
  for (const Duration floor : {6000us, 900us}) {
    world.change_settings([=](Settings& settings) { settings.floors = {{"edge", "b", floor}}; });
    world.run(2s);
  }
  EXPECT_TRUE(healthy(world.run(2s), 100us + kHealthyWidth));
}

// The servers' spans are so wide that the floor doesn't make the edges cross.
TEST(Sites, AFloorStaysDisprovedWhenRoundTripsGrowPastIt) {
  World world;
  world.add_servers("a", 3);
  for (FakeServer& server : world.servers) {
    server.half_width = 4ms;
    server.error = 3900us;
  }
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 3ms}}; });
  world.wan[{"edge", "a"}] = 1ms;
  world.add_hosts("edge", 20);
  EXPECT_EQ(world.run(2s).wrong, 0);
  world.wan[{"edge", "a"}] = 4ms;
  world.outbound = 0.9;
  EXPECT_EQ(world.run(11min).wrong, 0);
  for (FakeHost& host : world.hosts) world.restart(host);
  EXPECT_EQ(world.run(20s).wrong, 0);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 20);
}

TEST(Sites, ARestartedHostThatDisprovedTwoFloorsNeedsMoreThanTheLoweringOfOne) {
  World world;
  world.add_servers("a", 3);
  world.add_servers("b", 3);
  const auto set_floors = [&](Duration to_a) {
    world.change_settings(
        [=](Settings& settings) { settings.floors = {{"a", "edge", to_a}, {"b", "edge", 6ms}}; });
  };
  set_floors(6ms);
  world.wan[{"edge", "a"}] = 1ms;
  world.add_hosts("edge", 1);
  world.run(5s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].reachable = false;
  world.run(5s);
  world.wan[{"edge", "a"}] = 30ms;
  world.wan[{"edge", "b"}] = 7ms;
  world.outbound = 0.9;
  for (size_t n = 0; n < 3; ++n) world.servers[n].reachable = true;
  world.restart(world.hosts[0]);
  set_floors(1ms);
  EXPECT_EQ(world.run(1min).wrong, 0);
}

// Its directory then lists no server, and so no floor.
TEST(Sites, AFloorStaysDisprovedThroughATimeInWhichItsSiteGivesNone) {
  World world;
  world.add_servers("a", 1);
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 3ms}}; });
  world.wan[{"edge", "a"}] = 1ms;
  world.add_hosts("edge", 1);
  world.run(2s);
  world.change_settings([](Settings& settings) { settings.unmasked_sites.clear(); });
  world.run(2s);
  EXPECT_EQ(world.hosts[0].agent.published().memory.disproved.floor, 3ms);
}

// The round trip stays as it was, so only the replies' roster says that the floor has gone.
TEST(Sites, AHostThatMissedTheLoweringOfAFloorDoesNotUseIt) {
  World world;
  world.add_servers("a", 3);
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 5ms}}; });
  world.add_hosts("edge", 20);
  world.run(1s);
  ASSERT_TRUE(healthy(world.run(1s)));
  world.loss = 1;
  world.change_settings([](Settings& settings) { settings.floors.clear(); });
  world.run(300ms);
  world.outbound = 0.05;
  world.loss = 0;
  EXPECT_EQ(world.run(3s).wrong, 0);
  EXPECT_EQ(world.total(&AgentCounts::alarms), 0);
}

TEST(Sites, ATrueFloorIsUsedAgainAfterASlowSpellOfTheHostsClocks) {
  Sites world("edge");
  world.change_settings([](Settings& settings) { settings.floors = {{"edge", "b", 1ms}}; });
  world.run(10s);
  for (FakeHost& host : world.hosts) world.set_rate(host, -100'000);
  world.run(2s);
  for (FakeHost& host : world.hosts) world.set_rate(host, 0);
  ASSERT_GE(world.total(&AgentCounts::alarms), 100);
  world.run(3s);
  EXPECT_TRUE(healthy(world.run(2s)));
}

// Without its floor, the site in use loses to one that is nearer.
TEST(Sites, AFreezeInAnExchangeCostsNoFloorThoughAnotherSiteIsNearer) {
  World world;
  world.add_servers("a", 3);
  world.add_servers("b", 3);
  world.wan[{"edge", "a"}] = 20ms;
  world.wan[{"edge", "b"}] = 4ms;
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 19500us}}; });
  world.add_hosts("edge", 1);
  FakeHost& host = world.hosts[0];
  world.run(30s);
  for (int freeze = 0; freeze < 10; ++freeze) {
    ASSERT_TRUE(healthy(world.run(2s), 1ms)) << freeze;
    while (host.agent.awaits_replies()) world.run(1ms);
    while (!host.agent.awaits_replies()) world.run(1ms);
    world.run(20ms);
    host.offset -= 5ms;
    world.run(3s);
  }
  EXPECT_GE(world.total(&AgentCounts::alarms), 10);
}

TEST(Sites, AHostWithALongPollGetsItsFloorBackBeforeDriftHidesTheFreeze) {
  World world;
  world.add_servers("a", 3);
  world.wan[{"edge", "a"}] = 20ms;
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 19500us}}; });
  world.add_hosts("edge", 1, 5s);
  FakeHost& host = world.hosts[0];
  world.run(60s);
  while (host.agent.awaits_replies()) world.run(1ms);
  while (!host.agent.awaits_replies()) world.run(1ms);
  world.run(20ms);
  host.offset -= 4ms;
  world.run(3s);
  ASSERT_GT(world.total(&AgentCounts::alarms), 0);
  EXPECT_TRUE(healthy(world.run(30s), 4ms));
}

// A beat also puts it on probation, which hurries it too, but only for four rounds.
TEST(Sites, AHostWithALongPollHurriesWhileAFloorIsOnTrial) {
  World world;
  world.add_servers("a", 3);
  world.wan[{"edge", "a"}] = 20ms;
  world.change_settings([](Settings& settings) { settings.floors = {{"a", "edge", 19900us}}; });
  world.add_hosts("edge", 1, 5s);
  world.run(60s);
  const FakeHost& host = world.hosts[0];
  while (host.agent.awaits_replies()) world.run(1ms);
  world.wan[{"edge", "a"}] = 19500us;
  while (!host.agent.awaits_replies()) world.run(1ms);
  world.run(100ms);
  ASSERT_GT(world.total(&AgentCounts::alarms), 0);
  world.wan[{"edge", "a"}] = 20ms;
  world.run(1500ms);
  const auto before = world.total(&AgentCounts::requests);
  world.run(1s);
  EXPECT_GE(world.total(&AgentCounts::requests) - before, 8);
}

TEST(Sites, ARestartedAgentWithNoSiteOfItsOwnHandsItsTimeBack) {
  World world;
  world.add_servers("a", 1);
  world.add_hosts("edge", 1);
  world.run(1s);
  FakeServer& server = world.servers[0];
  server.has_time = false;
  server.wants_handback = true;
  world.restart(world.hosts[0]);
  world.run(1s);
  EXPECT_TRUE(std::ranges::any_of(server.handbacks, [](const Handback& handback) {
    return handback.era.id != 0 && handback.echo_replied;
  }));
}

TEST(Sites, HostsFallBackOnAnotherSiteAndComeHome) {
  Sites world("a");
  world.run(1s);
  world.set_site_a(&FakeServer::up, false);
  for (int second = 0; second < 20; ++second) {
    const Seen seen = world.run(1s);
    EXPECT_TRUE(healthy(seen, 1ms + kHealthyWidth));
    EXPECT_LT(seen.requests, 1500);
  }
  world.set_site_a(&FakeServer::up, true);
  world.run(800ms);
  EXPECT_TRUE(healthy(world.run(1s)));
  EXPECT_EQ(world.hosts[0].agent.report().other_site, 0);
}

TEST(Sites, PacedHostsAskIdleServersNoMoreOftenThanTheirOwn) {
  Sites world("a");
  for (size_t n = 0; n < 3; ++n) world.servers[n].cost = 8ms;
  world.run(20s);
  const uint64_t at_home = world.run(10s).requests;
  ASSERT_LT(at_home, 4000);
  world.set_site_a(&FakeServer::up, false);
  world.run(10s);
  const Seen away = world.run(10s);
  EXPECT_TRUE(healthy(away, 2ms));
  EXPECT_LT(away.requests, at_home * 3 / 2);
}

TEST(Sites, JitterDoesNotChaseHostsBetweenTwoEqualSites) {
  Sites world("a");
  world.wan[{"a", "c"}] = world.wan[{"a", "b"}] = world.lan = 500us;
  world.jitter = 500us;
  world.run(20s);
  const uint64_t at_home = world.run(10s).requests;
  world.set_site_a(&FakeServer::up, false);
  world.run(10s);
  EXPECT_LT(world.run(10s).requests, at_home * 5 / 4);
}

TEST(Sites, HostsMoveToServersThatTheirSiteGains) {
  Sites world("edge");
  world.run(2s);
  world.add_servers("edge", 2);
  world.run(1s);
  EXPECT_TRUE(healthy(world.run(1s)));
}

// As just after a `recover` by a server that has moved, whose roster still has its old address.
TEST(Sites, HostsWhoseSeedsAreGoneOutlastADirectoryOfDeadAddresses) {
  World world;
  world.add_servers("a", 3);
  world.add_hosts("a", 10);
  world.run(1s);
  world.add_servers("a", 3);
  for (size_t n = 0; n < 3; ++n) world.remove_server(n);
  world.run(5s);
  for (size_t n = 0; n < 3; ++n) world.servers[n].up = false;
  world.run(2s);
  ASSERT_EQ(world.hosts_in(AgentState::synced), 10);

  world.change_settings([](Settings&) {});
  auto outdated = std::make_shared<Roster>(*world.roster());
  outdated->members = {world.servers[0].member};
  for (FakeServer& server : world.servers) {
    server.own_roster = outdated;
    server.has_time = false;
  }
  world.run(5s);
  ASSERT_EQ(world.hosts_in(AgentState::synced), 0);
  world.change_settings([](Settings&) {});
  for (FakeServer& server : world.servers) {
    server.own_roster.reset();
    server.has_time = true;
  }
  world.run(5s);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 10);
}

TEST(Sites, ARemovedContactTellsHostsOfTheirNewServers) {
  Sites world("a");
  world.run(1s);
  world.set_site_a(&FakeServer::up, false);
  world.add_servers("a", 2);
  for (size_t n = 0; n < 9; ++n) world.remove_server(n);
  world.run(3s);
  EXPECT_EQ(world.hosts_in(AgentState::synced), 100);
}

TEST(Sites, HostsWithNoServersDoNotBackOffWhileOthersAnswerWithoutTime) {
  Sites world("edge");
  for (FakeServer& server : world.servers) server.has_time = false;
  world.run(10s);
  EXPECT_LT(world.run(10s).requests, 100 * 10 * 18);
  for (FakeServer& server : world.servers) server.has_time = true;
  world.run(600ms);
  for (const FakeHost& host : world.hosts) ASSERT_TRUE(world.span(host));
}

TEST(Sites, OneDeadSeedCostsAHostThatHasBackedOffNoRound) {
  Sites world("a");
  world.loss = 1;
  world.run(8s);
  world.loss = 0;
  world.servers[0].up = false;
  world.run(3s);
  for (const FakeHost& host : world.hosts) ASSERT_TRUE(world.span(host));
}

TEST(Sites, HostsMoveOnWhenTheirSiteLosesItsServers) {
  Sites world("a");
  world.run(1s);
  for (size_t n = 0; n < 3; ++n) world.remove_server(n);
  world.run(2s);
  world.set_site_a(&FakeServer::up, false);
  EXPECT_TRUE(healthy(world.run(20s), 1ms + kHealthyWidth));
  EXPECT_EQ(world.hosts_in(AgentState::synced), 100);
}

TEST(Sites, RebootedServersGetBothEdgesBackFromHostsThatAreAway) {
  Sites world("a");
  world.run(1s);
  world.set_site_a(&FakeServer::up, false);
  world.run(5s);
  FakeServer& server = world.servers[0];
  server.up = server.wants_handback = true;
  server.has_time = server.is_member = false;
  server.oscillator = 2;
  const ClusterTime start = world.truth() - 6s;  // where the servers' counters read zero
  world.run(2200ms);                             // three probes, and the round that echoes the last
  std::set<Address> echoed;
  for (const Handback& handback : server.handbacks) {
    const HandedTime& time = handback.times.cluster();
    EXPECT_LE(time.span.earliest, start + handback.received.ticks.time_since_epoch());
    EXPECT_TRUE(time.basis > start && time.basis <= start + 1s);  // from this site alone
    if (!handback.echo_replied || handback.echo_replied->oscillator != 2) continue;
    echoed.insert(handback.from);
    const ClusterTime replied = start + handback.echo_replied->ticks.time_since_epoch();
    const Duration slack = time.echo_latest - replied;
    // Since the last sync at home, the edge has gained the drift bound and its counter's error.
    const Duration drift = (replied - time.basis) * (350 + 100) / 1'000'000;
    EXPECT_TRUE(slack >= 0ns && slack < kHealthyWidth + drift) << slack.count();
  }
  EXPECT_EQ(echoed.size(), world.hosts.size());
}

bool has_vote(const FakeServer& server) {
  return std::ranges::any_of(server.handbacks, [](const Handback& handback) {
    return handback.era.id != 0 && handback.echo_replied;
  });
}

// Those that can't read have no vote, but may still know of frames that the servers lack.
TEST(Sites, HostsWhoseOwnServersAreSilentHandTheTimeToAnotherSite) {
  for (const Duration step : {0s, 2s}) {
    Sites world("a");
    world.run(1s);
    for (FakeServer& server : world.servers) {
      server.has_time = false;
      server.anchor = server.wants_handback = true;
    }
    for (FakeHost& host : world.hosts) host.wall_steps = step;
    world.set_site_a(&FakeServer::up, false);
    world.run(3s);
    for (size_t n = 3; n < 9; ++n) EXPECT_TRUE(has_vote(world.servers[n])) << n;
  }
}

// Until one of them has a vote there, the other site can't know that any host has the time.
TEST(Sites, HostsWhoseOwnServersGetNoFramesHandTheTimeToASiteThatKnowsOfNoHost) {
  Sites world("a");
  world.run(1s);
  for (size_t n = 0; n < 9; ++n) {
    FakeServer& server = world.servers[n];
    server.anchor = server.wants_handback = true;
    server.last_frame = world.truth();
    server.has_time = n < 3;
    server.outage = {n < 3 ? Outage::Cause::no_steerer : Outage::Cause::time_lost};
  }
  world.run(3s);
  for (size_t n = 3; n < 9; ++n) EXPECT_TRUE(has_vote(world.servers[n])) << n;
}

TEST(Sites, HostsFindTheSiteThatTheyUseAgainAfterItHasLostItsTimeAndItsServers) {
  World world;
  world.add_servers("a", 3);
  world.add_hosts("edge", 5);
  world.run(1s);
  world.add_servers("a", 3);
  for (size_t n = 0; n < 3; ++n) {
    world.remove_server(n);
    world.servers[n].up = false;
    world.servers[n + 3].has_time = false;
    world.servers[n + 3].wants_handback = true;
  }
  world.reload_seeds();
  world.run(5s);
  for (size_t n = 3; n < 6; ++n) EXPECT_TRUE(has_vote(world.servers[n])) << n;
}

// A move raises the roster's version, but is no change that the old disks could be said to lack.
TEST(Sites, HostsHandTheTimeToServersThatAreBackOnARosterFromBeforeTheyMoved) {
  for (const char* site : {"a", "edge"}) {
    for (const bool lack_a_change : {false, true}) {
      World world;
      world.add_servers("a", 3);
      world.add_hosts(site, 5);
      world.run(1s);
      const auto before = std::make_shared<const Roster>(*world.roster());
      world.add_servers("a", 3);
      for (size_t n = 0; n < 3; ++n) {
        world.remove_server(n);
        if (lack_a_change) world.servers[n + 3].changes = {.held = 1, .saved = 1};
      }
      world.run(5s);
      for (size_t n = 0; n < 3; ++n) {
        world.servers[n + 3].up = world.servers[n].has_time = false;
        world.servers[n].is_member = world.servers[n].wants_handback = true;
        world.servers[n].own_roster = before;
      }
      world.run(5s);
      for (size_t n = 0; n < 3; ++n) EXPECT_EQ(has_vote(world.servers[n]), !lack_a_change) << site;
    }
  }
}

// Thirty hosts of a site without servers, which has just been moved to the region of site b.
class MovedHosts : public testing::Test {
 protected:
  MovedHosts() {
    for (const char* site : {"a", "b", "c", "d", "e", "f"}) world.add_servers(site, 2);
    world.wan[{"edge", "a"}] = 1ms;
    world.change_settings(
        [](Settings& settings) { settings.regions = {{"r1", {"a", "edge"}}, {"r2", {"b"}}}; });
    world.add_hosts("edge", 30);
    world.run(20s);
    world.change_settings(
        [](Settings& settings) { settings.regions = {{"r1", {"a"}}, {"r2", {"b", "edge"}}}; });
  }
  void expect_their_region() const {
    for (const FakeHost& host : world.hosts) {
      EXPECT_EQ(host.agent.published().times[Scope::region].id, id_of("r2"));
      EXPECT_TRUE(world.span(host, Scope::region));
    }
  }

  World world;
};

TEST_F(MovedHosts, FindTheirRegionsSiteAtOnce) {
  world.run(3s);
  expect_their_region();
}

TEST_F(MovedHosts, FindItThoughItsFirstRepliesAreLate) {
  world.wan[{"edge", "b"}] = 30ms;
  world.run(1500ms);
  world.wan[{"edge", "b"}] = 5ms;
  world.run(1500ms);
  expect_their_region();
}

}  // namespace
}  // namespace sc::test
