// `status` and `recover` where sites steer themselves.

#include "checks.h"

namespace sc::test {
namespace {

// Site a has s1 and s4, and a voter from another site.
const ClusterShape kPairs{.servers = 6, .hosts = 3, .sites = 3};

bool shows(const TestCluster& cluster, std::string_view words) {
  return eventually([&] { return static_cast<bool>(ended(cluster.admin({"status"}), 0, words)); });
}

TEST(OwnScopes, StatusInALoneSiteNamesWhatGoesOnAndTheCommandThatHelps) {
  TestCluster cluster(kPairs);
  cluster.await_healthy();
  const auto era = cluster.status()["scopes"][0]["era"];
  EXPECT_TRUE(ended(cluster.admin({"recover", "--site", "a"}), 0, "needed no recovery"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--region", "a"}), 1, "no region"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--site", "a", "--no-host-survived", "--yes"}), 1,
                    "needs no word"));
  for (const char* name : {"s2", "s3", "s5", "s6"}) cluster.kill(name);
  EXPECT_TRUE(shows(cluster, "still steered  site a\n"));
  EXPECT_TRUE(shows(cluster, "0 of 2   unknown\n"));

  cluster.kill("s4");
  cluster.start("s4");
  ASSERT_TRUE(shows(cluster, "`spanclock recover --site a`"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--site", "a"}), 1, "pass --yes"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--site", "a", "--yes"}), 0, "steers it"));
  EXPECT_EQ(cluster.status()["scopes"][0]["era"], era);
  EXPECT_EQ(cluster.members().size(), 6);
}

TEST(OwnScopes, AfterARebootTheyAreBornInTheClustersEra) {
  TestCluster cluster(kPairs);
  const auto before = cluster.status()["era"];
  cluster.down();
  cluster.reboot();
  cluster.up();
  cluster.await_healthy();
  const auto status = cluster.status();
  EXPECT_NE(status["era"], before);
  ASSERT_EQ(status["scopes"].size(), 3);
  for (const auto& scope : status["scopes"]) EXPECT_EQ(scope["era"], status["era"]);
}

}  // namespace
}  // namespace sc::test
