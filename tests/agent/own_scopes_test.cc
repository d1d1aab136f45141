// A host whose site has its own steerer needs nothing of the cluster's scope to read in the site's.

#include "site.h"

namespace sc::test {
namespace {

constexpr Era era(uint64_t id) { return {id, 100, 150, 250ms}; }

class OwnScopes : public testing::Test, public World {
 protected:
  OwnScopes() {
    for (const char* site : {"a", "b"}) add_servers(site, 3);
    change_settings([](Settings& settings) { settings.feature_level = kOwnScopesLevel; });
    add_hosts("a", 10);
    run(1s);
  }
  auto home() { return servers | std::views::take(3); }
  auto others() { return servers | std::views::drop(3); }
  // For so long that the cluster's scope is refused.
  void cut() {
    for (FakeServer& server : others()) server.reachable = false;
    for (FakeServer& server : home()) {
      server.cut_off = 3s;
      server.last_frame = truth();
      server.outage.cause = Outage::Cause::no_steerer;
    }
  }
  void cut_and_reboot_servers() {
    cut();
    for (FakeServer& server : home()) server.is_member = false;
  }
  void reboot_hosts() {
    for (FakeHost& host : hosts) {
      ++host.oscillator;
      restart(host);
    }
    run(3s);
  }
  // Of any host, over that time.
  Duration widest(Scope scope, Duration over = 5s) {
    Duration most{};
    for (Duration passed{}; passed < over; passed += 10ms) {
      EXPECT_EQ(run(10ms).wrong, 0);
      for (const FakeHost& host : hosts) {
        const auto own = span(host, scope);
        most = std::max(most, own ? own->half_width() : kLargestDuration);
      }
    }
    return most;
  }
  uint64_t era_of(Scope scope) const { return hosts[0].agent.published().era_of(scope).id; }
  // The hosts hear from site b of a change that their own servers have missed.
  void change_roster_unseen(const std::function<void()>& change) {
    for (FakeServer& server : home()) {
      server.own_roster = roster();
      server.last_frame = truth();
    }
    change();
    for (FakeServer& server : others()) server.changes = {1, 1};
    run(3s);
  }
};

TEST_F(OwnScopes, TheSiteStaysNarrowWhileTheClusterIsRefused) {
  cut();
  reboot_hosts();
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  EXPECT_GT(widest(Scope::cluster), kEra.refuse);
}

TEST_F(OwnScopes, ServersWithoutSeatsServeOldAndNewHosts) {
  cut_and_reboot_servers();
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  reboot_hosts();
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  EXPECT_FALSE(span(hosts[0]));
  EXPECT_EQ(hosts_in(AgentState::synced), hosts.size());
}

TEST_F(OwnScopes, ARestartKeepsASpanThatIsOnlyTheSites) {
  cut_and_reboot_servers();
  reboot_hosts();
  restart(hosts[0]);
  EXPECT_TRUE(span(hosts[0], Scope::site));
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
}

TEST_F(OwnScopes, AScopeThatGivesUpItsOwnEraKeepsItsSpans) {
  for (FakeServer& server : home()) server.own_eras[Scope::site] = era(7);
  reboot_hosts();
  ASSERT_EQ(era_of(Scope::site), 7);
  for (FakeServer& server : home()) server.own_roster = roster();
  change_settings([](Settings& settings) { settings.feature_level = kBasePinsLevel; });
  for (FakeServer& server : home()) {
    server.own_roster.reset();
    EXPECT_LT(widest(Scope::site, 500ms), 1ms);
    server.own_eras = {};
    EXPECT_LT(widest(Scope::site, 500ms), 1ms);
  }
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  EXPECT_EQ(era_of(Scope::site), kEra.id);
  EXPECT_EQ(total(&AgentCounts::jumps), 0);
}

TEST_F(OwnScopes, ALowerEraIsTakenOnlyOnceTheLastCanNoLongerBeRead) {
  const auto give = [&](uint64_t id) {
    for (FakeServer& server : home()) server.own_eras[Scope::site] = Era{id, 100, 150, 3ms};
  };
  give(9);
  run(2s);
  give(5);
  run(6s);
  EXPECT_EQ(era_of(Scope::site), 9);
  run(6s);
  EXPECT_EQ(era_of(Scope::site), 5);
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
}

TEST_F(OwnScopes, ANewEraOfTheClusterLeavesTheSitesSpanAndOpensNoWindow) {
  cut();
  reboot_hosts();
  for (FakeServer& server : home()) {
    server.era = era(2);
    server.own_eras[Scope::site] = kEra;
    server.cut_off = 0ns;
  }
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  EXPECT_EQ(era_of(Scope::cluster), 2);
  EXPECT_EQ(era_of(Scope::site), 1);
  EXPECT_EQ(total(&AgentCounts::jumps), 0);
}

TEST_F(OwnScopes, ASitesEraNeverGoesBackAndTwoErasNeverVoteTogether) {
  servers[2].up = false;
  servers[0].own_eras[Scope::site] = era(2);
  run(3s);
  for (const FakeHost& host : hosts) EXPECT_FALSE(span(host, Scope::site));
  EXPECT_LT(widest(Scope::cluster), kHealthyWidth);
  servers[1].own_eras = servers[0].own_eras;
  run(1s);
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  EXPECT_EQ(era_of(Scope::site), 2);
}

TEST_F(OwnScopes, EachScopeComesFromASiteThatHasIt) {
  for (FakeServer& server : home()) server.lacks.cluster() = true;
  reboot_hosts();
  EXPECT_LT(widest(Scope::cluster), 5ms + kHealthyWidth);
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
}

TEST_F(OwnScopes, HostsKeepTheirSitesSpanOnlyWhileNoSiteGivesTime) {
  for (const size_t gone : {1, 2, 3, 4, 5}) remove_server(gone);
  change_settings([](Settings& settings) { settings.unmasked_sites.clear(); });
  EXPECT_LT(widest(Scope::site), 3ms);
  add_servers("b", 3);
  run(5s);
  EXPECT_FALSE(span(hosts[0], Scope::site));
}

TEST_F(OwnScopes, AServerThatLacksAScopeIsPassedOver) {
  for (const Scope scope : {Scope::cluster, Scope::site}) {
    servers[0].half_width = 1us;
    servers[0].lacks = {};
    servers[0].lacks[scope] = true;
    run(2s);
    EXPECT_LT(widest(scope), kHealthyWidth);
  }
}

TEST_F(OwnScopes, ServersThatMissedAChangeElsewhereStillGiveTheSitesTime) {
  change_roster_unseen([this] { add_servers("b", 1); });
  for (FakeServer& server : others()) server.reachable = false;
  run(3s);
  restart(hosts[0]);
  run(1s);
  for (FakeServer& server : home()) server.wants_handback = true;
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
  for (const FakeHost& host : hosts) EXPECT_GT(span(host).value().half_width(), 3ms);
  ASSERT_FALSE(servers[0].handbacks.empty());
  for (const Handback& handback : servers[0].handbacks)
    EXPECT_EQ(handback.times.cluster().echo_latest, ClusterTime{});
}

TEST_F(OwnScopes, SoTheyDoToAnAgentThatRestartedOutOfTheirReach) {
  change_roster_unseen([this] { add_servers("b", 1); });
  for (FakeServer& server : home()) server.reachable = false;
  for (FakeHost& host : hosts) restart(host);
  reload_seeds();
  run(3s);
  for (FakeServer& server : home()) server.reachable = true;
  run(3s);
  EXPECT_LT(widest(Scope::site), kHealthyWidth);
}

TEST_F(OwnScopes, ServersThatMissedAChangeOfTheirOwnSiteDoNot) {
  change_roster_unseen([this] {
    add_servers("a", 3);
    for (size_t old = 0; old < 3; ++old) remove_server(old);
  });
  for (FakeServer& server : others()) server.reachable = false;
  restart(hosts[0]);
  run(10s);
  for (const FakeHost& host : hosts) EXPECT_GT(span(host, Scope::site).value().half_width(), 3ms);
}

TEST_F(OwnScopes, AJumpIsFoundAndListedInTheSitesOwnTime) {
  cut_and_reboot_servers();
  reboot_hosts();
  const ClusterTime jumped = truth(Scope::site);
  hosts[0].offset += 50ms;
  run(2s);
  const AgentReport report = hosts[0].agent.report();
  const Doubt& doubt = report.doubt_in(Scope::site);
  EXPECT_TRUE(doubt.from < jumped && jumped < doubt.until && doubt.until - doubt.from < 2s);
  EXPECT_NEAR(doubt.jump / 1.0ms, 50, 1);
  EXPECT_FALSE(report.doubt.any());
}

TEST_F(OwnScopes, SoIsAFreezeThatAStepOfTheWallClockCovers) {
  cut_and_reboot_servers();
  reboot_hosts();
  hosts[0].offset -= 100ms;
  hosts[0].wall_steps += 100ms;
  hosts[1].wall_steps += 100ms;
  run(2s);
  EXPECT_TRUE(hosts[0].agent.report().doubt_in(Scope::site).any());
  EXPECT_EQ(total(&AgentCounts::jumps), 1);
  EXPECT_FALSE(hosts[1].agent.report().untested);
}

TEST_F(OwnScopes, AHandbackNamesTheSitesEra) {
  cut_and_reboot_servers();
  reboot_hosts();
  servers[0].wants_handback = true;
  run(2s);
  const Handback handback = servers[0].handbacks.at(0);
  EXPECT_EQ(handback.era.id, 0);
  EXPECT_EQ(handback.era_of(Scope::site), kEra);
}

}  // namespace
}  // namespace sc::test
