// Regions and the number of anchors, through `settings`.

#include "checks.h"

namespace sc::test {
namespace {

TEST(Regions, AreSetChangedAndEndedWithNoRestart) {
  const TestCluster cluster({.servers = 3, .hosts = 3, .sites = 3});
  const OrderWatch watch(cluster);
  const auto set = [&](Words flags) {
    flags.insert(flags.begin(), {"settings", "set"});
    return cluster.admin(flags);
  };
  const auto shown = [&] { return cluster.admin({"settings", "show", "--json"}).json(); };
  ASSERT_TRUE(ended(set({"--region", "east,a,b", "--anchors-per-site", "5"}), 0, "east: a, b"));
  EXPECT_EQ(shown().at("regions"), R"([{"name": "east", "sites": ["a", "b"]}])"_json);
  EXPECT_EQ(shown().at("anchors_per_site"), 5);

  EXPECT_TRUE(ended(set({"--region", "west,b,c"}), 2, "keep it in one"));
  EXPECT_TRUE(ended(set({"--region", "west,cc"}), 2, "check the spelling"));
  EXPECT_TRUE(ended(set({"--region", "site,c"}), 2, "another scope's name"));
  EXPECT_TRUE(ended(set({"--region", "west"}), 2, "the form is"));
  EXPECT_TRUE(ended(set({"--anchors-per-site", "2"}), 2));
  EXPECT_TRUE(ended(set({"--host-site", "caf\xe9"}), 2, "use UTF-8"));
  EXPECT_EQ(shown().at("regions").size(), 1);

  ASSERT_TRUE(ended(set({"--region", "east,a", "--region", "west,b,c"}), 0));
  ASSERT_TRUE(ended(set({"--expected-half-width", "east,20"}), 0, "east: 20"));
  ASSERT_TRUE(ended(set({"--no-region", "east"}), 0));
  EXPECT_EQ(shown().at("regions"), R"([{"name": "west", "sites": ["b", "c"]}])"_json);
}

}  // namespace
}  // namespace sc::test
