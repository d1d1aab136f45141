// A host's spans in its site's and its region's scopes. The world checks each against its own time.

#include "site.h"

namespace sc::test {
namespace {

// Sites a and b are a region, and c is not in it.
struct Regions : World {
  explicit Regions(const std::string& hosts_site) {
    for (const char* site : {"a", "b", "c"}) add_servers(site, 3);
    change_settings(
        [](Settings& settings) { settings.regions = {{"east", {"a", "b", "office"}}}; });
    wan[{hosts_site, "b"}] = 1ms;
    add_hosts(hosts_site, 20);
    run(1s);
  }
  Duration width(Scope scope) const {
    const auto own = span(hosts.front(), scope);
    return own ? own->half_width() : kLargestDuration;
  }
  void set_site_a(bool up) {
    for (size_t n = 0; n < 3; ++n) servers[n].up = up;
  }
};

TEST(Scopes, EachHasASpanAndItsPartsFromTheSameRequests) {
  Regions world("a");
  const Seen seen = world.run(5s);
  EXPECT_TRUE(healthy(seen));
  EXPECT_LT(seen.requests, 20 * 5 * 11);
  const AgentReport report = world.hosts[0].agent.report();
  EXPECT_EQ(report.region, "east");
  for (const Scope scope : kScopes) {
    EXPECT_LT(world.width(scope), kHealthyWidth);
    EXPECT_EQ(report.width[scope].server.geography, 20us);
  }
}

TEST(Scopes, AnotherSiteStandsInOnlyForTheScopesThatItShares) {
  Regions world("a");
  world.set_site_a(false);
  EXPECT_EQ(world.run(20s).wrong, 0);
  EXPECT_LT(world.width(Scope::region), 1ms + kHealthyWidth);
  EXPECT_NEAR(world.width(Scope::site) / 1.0ms, 7, 0.2);  // the drift of 20 s
}

// The cluster's time is narrowest from site c, and the region's can only come from site b.
struct FarRegion : Regions {
  FarRegion() : Regions("a") {
    wan[{"a", "b"}] = 20ms;
    wan[{"a", "c"}] = 1ms;
  }
  void expect_both_scopes() {
    run(3s);
    EXPECT_TRUE(healthy(run(80s), 1ms + 2 * kHealthyWidth));
    for (const FakeHost& host : hosts)
      EXPECT_LT(span(host, Scope::region).value().half_width(), 21ms);
  }
};

TEST(Scopes, AThirdSiteGivesTheRegionUntilHomeIsBack) {
  FarRegion world;
  world.set_site_a(false);
  world.expect_both_scopes();
  world.set_site_a(true);
  world.run(2s);
  EXPECT_LT(world.run(5s).requests, 20 * 5 * 11);
}

TEST(Scopes, AHomeWithoutFramesDoesNotCountAsGivingTheRegion) {
  FarRegion world;
  for (size_t n = 0; n < 3; ++n) {
    world.servers[n].last_frame = world.truth();
    world.servers[n].takeover = 100ms;
  }
  world.expect_both_scopes();
}

TEST(Scopes, ASiteOfTheRegionThatIsDownToOneServerIsPassedOver) {
  FarRegion world;
  world.add_servers("office", 2);
  world.servers.back().up = false;
  world.run(1s);
  world.set_site_a(false);
  world.expect_both_scopes();
}

TEST(Scopes, AHostThatStaysAtHomeGetsTheRegionThatItsServersLack) {
  Regions world("a");
  world.change_settings([](Settings& settings) { settings.feature_level = kOwnScopesLevel; });
  for (size_t n = 0; n < 3; ++n) world.servers[n].lacks[Scope::region] = true;
  EXPECT_TRUE(healthy(world.run(20s)));
  EXPECT_LT(world.width(Scope::region), 1ms + kHealthyWidth);
}

TEST(Scopes, ADeadContactDoesNotHideTheRegionsOtherSite) {
  Regions world("a");
  world.change_settings([](Settings& settings) { settings.feature_level = kOwnScopesLevel; });
  for (size_t n = 0; n < 3; ++n) world.servers[n].lacks[Scope::region] = true;
  world.servers[3].up = false;
  world.run(10s);
  for (const FakeHost& host : world.hosts)
    EXPECT_LT(world.span(host, Scope::region).value().half_width(), 1ms + kHealthyWidth);
}

TEST(Scopes, ALiarAtHomeIsOutvotedWhileTheHostIsAway) {
  Regions world("a");
  for (size_t n = 0; n < 3; ++n) world.servers[n].last_frame = world.truth();
  world.run(3s);
  world.servers[0].error = 1s;
  EXPECT_EQ(world.run(20s).wrong, 0);
  for (const FakeHost& host : world.hosts)
    EXPECT_LT(world.span(host, Scope::site).value().half_width(), 1ms);
}

TEST(Scopes, ALiarInTheThirdSiteIsOutvoted) {
  FarRegion world;
  world.servers[3].error = world.servers[6].error = 30ms;
  world.set_site_a(false);
  world.expect_both_scopes();
  EXPECT_EQ(world.total(&AgentCounts::jumps), 0);
}

TEST(Scopes, ASiteWithoutServersHasNoneOfItsOwn) {
  Regions world("office");
  const Published page = world.hosts[0].agent.published();
  EXPECT_EQ(page.times[Scope::site], HeldTime{});
  EXPECT_EQ(page.times[Scope::region].id, id_of("east"));
  EXPECT_LT(world.width(Scope::region), 1ms + kHealthyWidth);
  EXPECT_FALSE(world.hosts[0].agent.report().unknown_site);
  EXPECT_TRUE(Regions("ofice").hosts[0].agent.report().unknown_site);
}

TEST(Scopes, AHostFollowsItsRegionsChanges) {
  Regions world("a");
  world.change_settings([](Settings& settings) { settings.regions[0].name = "west"; });
  world.run(500ms);
  EXPECT_EQ(world.hosts[0].agent.published().times[Scope::region].id, id_of("west"));
  EXPECT_LT(world.width(Scope::region), kHealthyWidth);
  world.change_settings([](Settings& settings) { settings.regions.clear(); });
  EXPECT_TRUE(healthy(world.run(500ms)));
  EXPECT_EQ(world.hosts[0].agent.published().times[Scope::region], HeldTime{});
}

// Servers hear of a change one by one, so a round may have answers from both sides of it.
TEST(Scopes, AnAnswerInTheRegionThatAHostHasLeftIsNotUsed) {
  World world;
  world.add_servers("a", 3);
  world.change_settings([](Settings& settings) { settings.regions = {{"east", {"a"}}}; });
  world.jitter = 200us;
  world.add_hosts("a", 200);
  world.run(1s);
  world.servers[0].own_roster = world.servers[1].own_roster = world.roster();
  world.change_settings([](Settings& settings) { settings.regions.clear(); });
  for (int step = 0; step < 300; ++step) {
    world.run(10ms);
    for (const FakeHost& host : world.hosts) {
      const HeldTime region = host.agent.published().times[Scope::region];
      ASSERT_FALSE(region.id == 0 && region.estimate);
    }
  }
}

TEST(Scopes, AnotherSitesOlderRosterDoesNotTakeTheRegionAway) {
  World world;
  for (const char* site : {"a", "b"}) world.add_servers(site, 3);
  for (size_t n = 3; n < 6; ++n) world.servers[n].own_roster = world.roster();
  world.change_settings([](Settings& settings) { settings.regions = {{"east", {"a"}}}; });
  world.add_hosts("a", 20);
  world.run(1s);
  for (const bool up : {false, true}) {
    for (size_t n = 0; n < 3; ++n) world.servers[n].up = up;
    world.run(3s);
    for (const FakeHost& host : world.hosts) EXPECT_TRUE(world.span(host, Scope::region));
  }
}

TEST(Scopes, NorDoesAnotherSitesChangeThatWasLost) {
  Regions world("a");
  const auto lost = std::make_shared<Roster>(*world.roster());
  ++lost->version;
  lost->settings.regions.clear();
  for (size_t n = 0; n < 3; ++n) world.servers[n].changes = {.epoch = 2};
  world.run(1s);
  for (size_t n = 3; n < 9; ++n) {
    world.servers[n].own_roster = lost;
    world.servers[n].changes = {.held = 1, .epoch = 1};
  }
  for (const bool up : {false, true}) {
    world.set_site_a(up);
    world.run(3s);
  }
  EXPECT_LT(world.width(Scope::region), kHealthyWidth);
}

TEST(Scopes, ASpanPastTheRefusalLimitIsKeptSoThatNoWidthLeaps) {
  Regions world("a");
  for (FakeServer& server : world.servers) server.era = {2, 100, 150, 3ms};
  world.run(1s);
  world.set_site_a(false);
  world.run(8s);
  EXPECT_TRUE(world.span(world.hosts[0], Scope::site));
  EXPECT_EQ(world.run(1s).growth, 0);
  EXPECT_GT(world.span(world.hosts[0], Scope::site).value().half_width(), 3ms);
}

TEST(Scopes, ASiteComesBackWithItsOnlyServer) {
  World world;
  world.add_servers("b", 1);
  world.add_hosts("a", 5);
  world.run(2s);
  world.add_servers("a", 1);
  world.run(1s);
  for (const FakeHost& host : world.hosts) EXPECT_TRUE(world.span(host, Scope::site));
}

}  // namespace
}  // namespace sc::test
