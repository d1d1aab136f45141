#include "checks.h"

namespace sc::test {
namespace {

void remove(const TestCluster& cluster, const std::string& name) {
  ASSERT_TRUE(ended(cluster.admin({"member", "remove", name, "--timeout", "60"}), 0));
}

TEST(Member, ChangesAreSafeToRepeatButASlipIsCaught) {
  TestCluster cluster;
  add(cluster, "s4");
  EXPECT_TRUE(ended(cluster.admin({"member", "add", "s4", "--site", "a"}), 0));
  EXPECT_TRUE(ended(cluster.admin({"member", "add", "s4", "--site", "b"}), 1, "a member already"));
  remove(cluster, "s2");
  remove(cluster, "s2");
  EXPECT_TRUE(ended(cluster.admin({"member", "remove", "s33"}), 1, "s3"));
  EXPECT_TRUE(ended(cluster.admin({"member", "remove", "s33", "--if-present"}), 0));
  EXPECT_THAT(cluster.members(), ElementsAre("s1", "s3", "s4"));
}

TEST(Member, AddingShowsWhatANewSiteDoesToEveryonesWait) {
  const TestCluster cluster({.hosts = 0});
  const auto trying = [&](const char* site, const Words& more = {}) {
    Words words{"member", "add", "s4", "--site", site, "--dry-run"};
    words.insert(words.end(), more.begin(), more.end());
    return cluster.admin(words);
  };
  const auto far = trying("far", {"--round-trip", "a,far,200", "--json"}).json();
  EXPECT_EQ(far.at("added"), false);
  const auto& old_site = far.at("commit_waits").at("sites").at(0);
  EXPECT_EQ(old_site.at("name"), "a");
  // Two sites share the distance evenly, so each waits about half of the round trip more.
  EXPECT_NEAR(old_site.at("after_ns").get<double>() - old_site.at("before_ns").get<double>(), 1e8,
              2e7);
  EXPECT_TRUE(ended(trying("far", {"--round-trip", "a,far,40"}), 0, "once far gives time"));
  EXPECT_TRUE(ended(trying("far"), 0, "may grow in every site"));
  EXPECT_TRUE(ended(trying("far", {"--round-trip", "a,fr,40"}), 2, "no site is named 'fr'"));
  EXPECT_TRUE(trying("a", {"--json"}).json().at("commit_waits").is_null());
  EXPECT_THAT(cluster.members(), ElementsAre("s1", "s2", "s3"));
  EXPECT_FALSE(exists(cluster.dir() / "servers" / "s4"));

  EXPECT_TRUE(ended(cluster.admin({"member", "add", "s4", "--site", "far"}), 0, "may grow"));
}

TEST(Member, AddingCallsAServerFailedOnlyIfItDoesNotAnswer) {
  TestCluster cluster;
  const Words adding{"member", "add", "s4", "--site", "a"};
  EXPECT_TRUE(ended(cluster.admin(adding), 0, "counts as a failed one"));
  cluster.start("s4");
  cluster.await_healthy();
  const Ran again = cluster.admin(adding);
  EXPECT_TRUE(ended(again, 0, "is a member"));
  EXPECT_THAT(again.out + again.err, Not(AnyOf(HasSubstr("failed"), HasSubstr("starts with"))));
}

TEST(Member, ARefusedServerLeavesNoFiles) {
  const TestCluster cluster({.servers = 1});
  const std::string taken = cluster.status().at("members").at(0).at("address");
  EXPECT_TRUE(ended(cluster.admin({"member", "add", "s2", "--site", "a", "--address", taken}), 1,
                    "both use"));
  EXPECT_FALSE(exists(cluster.dir() / "servers/s2"));
  EXPECT_TRUE(ended(cluster.admin({"member", "remove", "s1"}), 1, "at least one"));
}

TEST(Member, AChangeThatWouldCostTheMajorityWaits) {
  TestCluster cluster;
  const std::string steerer = cluster.steerer();
  const std::string lost = steerer == "s3" ? "s2" : "s3";
  cluster.kill(lost);
  const Words adding{"member", "add", "s4", "--site", "a", "--timeout", "2"};
  EXPECT_TRUE(ended(cluster.admin(adding), 3));
  cluster.steerer();
  EXPECT_EQ(cluster.members().size(), 3);

  ASSERT_TRUE(ended(cluster.admin({"member", "add", "s5", "--site", "a", "--files-only"}), 0));
  cluster.start("s5");
  EXPECT_EQ(cluster.members().size(), 3);
  EXPECT_TRUE(ended(cluster.admin({"member", "add", "s5", "--site", "a", "--timeout", "60"}), 0));
  EXPECT_THAT(cluster.members(), ElementsAre("s1", "s2", "s3", "s5"));
}

TEST(Member, GrowsFromOneAndShrinksBack) {
  TestCluster cluster({.servers = 1, .hosts = 2, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  add(cluster, "s2");
  add(cluster, "s3");
  remove(cluster, "s1");
  remove(cluster, "s2");
  EXPECT_EQ(cluster.steerer("s2"), "s3");
  // All this can pass between two of a host's rounds. Then only a removed server can lead it to s3.
  const std::string address = cluster.status().at("members").at(0).at("address");
  for (const char* host : {"h1", "h2"}) {
    ASSERT_TRUE(eventually([&] {
      return spanclock({"why", "--page", cluster.page(host)}).out.find(address) !=
             std::string::npos;
    }));
  }
  cluster.kill("s1");
  cluster.kill("s2");
  for (const char* host : {"h1", "h2"}) await_sync(cluster, host);
}

TEST(Member, NoChangeTakesAwayTheLastSourceOfTime) {
  TestCluster cluster;
  const OrderWatch watch(cluster);
  const auto set = [&](const char* flag, const char* site) {
    return cluster.admin({"settings", "set", flag, site});
  };
  remove(cluster, "s1");
  EXPECT_TRUE(ended(cluster.admin({"member", "remove", "s2"}), 1, "no site would give time"));
  EXPECT_TRUE(ended(set("--unmasked-site", "a"), 0, "the whole cluster trusts"));
  remove(cluster, "s2");
  EXPECT_TRUE(ended(set("--no-unmasked-site", "a"), 2, "no site would give time"));
  EXPECT_TRUE(ended(set("--no-unmasked-site", "aa"), 2, "no site is named 'aa'"));
  cluster.await_healthy();
  await_sync(cluster);
}

TEST(Member, ASiteOfOneServerOnlyVotesUnlessItIsDeclared) {
  const TestCluster cluster({.servers = 3, .hosts = 2, .sites = 2});
  const OrderWatch watch(cluster);
  EXPECT_EQ(cluster.manifest().at("unmasked_sites"), Words{"b"});
  EXPECT_EQ(cluster.status().at("settings").at("unmasked_sites"), Words{"b"});
  EXPECT_EQ(cluster.status().at("sites").at(1).at("unmasked"), true);
  EXPECT_TRUE(ended(cluster.admin({"settings", "show"}), 0, "unmasked_site"));

  ASSERT_TRUE(
      ended(cluster.admin({"settings", "set", "--no-unmasked-site", "b"}), 0, "only votes"));
  EXPECT_TRUE(eventually([&] {
    return spanclock({"why", "--json", "--page", cluster.page("h2")}).json().at("other_site");
  }));
  cluster.await_healthy();
  EXPECT_EQ(cluster.status().at("sites").at(1).at("votes_only"), true);
}

TEST(Member, HostsAndAdministratorsOutliveAllTheirSeeds) {
  TestCluster cluster({.hosts = 2, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  for (const auto& [old, fresh] : {std::pair{"s1", "t1"}, {"s2", "t2"}, {"s3", "t3"}}) {
    add(cluster, fresh);
    remove(cluster, old);
    await_sync(cluster, "h1");
    await_sync(cluster, "h2");
    cluster.kill(old);
  }
  EXPECT_THAT(cluster.members(), ElementsAre("t1", "t2", "t3"));
  await_sync(cluster, "h1");
  cluster.kill("h2");
  cluster.start("h2");
  await_sync(cluster, "h2");
}

TEST(Member, AChangeOutlivesTheSteererThatWasSavingIt) {
  TestCluster cluster({.servers = 5, .hosts = 2, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  // The delays straddle the few milliseconds in which the command starts and the change commits.
  int round = 0;
  for (const Duration delay : {0ms, 4ms, 8ms, 16ms}) {
    const std::string steerer = cluster.steerer();
    const Words before = cluster.members();
    const std::string& leaver = before[before[0] == steerer ? 1 : 0];
    Running removing(cluster.admin_argv({"member", "remove", leaver, "--timeout", "60"}));
    std::this_thread::sleep_for(delay);
    cluster.kill(steerer);
    ASSERT_TRUE(ended(removing.finish(), 0));
    cluster.kill(leaver);
    cluster.steerer(steerer);
    EXPECT_THAT(cluster.members(), Not(testing::Contains(leaver)));
    cluster.start(steerer);
    add(cluster, fmt::format("t{}", ++round));
  }
}

TEST(Member, AnAcknowledgedChangeSurvivesEveryCrash) {
  TestCluster cluster({.servers = 5});
  remove(cluster, "s5");
  cluster.signal_all(SIGKILL);
  cluster.down();
  cluster.reboot();
  cluster.up();
  EXPECT_THAT(cluster.members(), ElementsAre("s1", "s2", "s3", "s4"));
}

TEST(Member, NothingIsAcknowledgedWithoutAMajority) {
  TestCluster cluster;
  const std::string steerer = cluster.steerer();
  Words others = cluster.members();
  std::erase(others, steerer);
  for (const std::string& name : others) cluster.kill(name);
  EXPECT_TRUE(ended(cluster.admin({"member", "remove", others[0], "--timeout", "2.5"}), 3));
}

}  // namespace
}  // namespace sc::test
