// `status --commit-waits`, with real servers.

#include <ranges>

#include "checks.h"

namespace sc::test {
namespace {

TEST(Placements, TheCommandThatStatusGivesMakesThatPlacement) {
  const TestCluster cluster({.servers = 4, .hosts = 0, .sites = 2});
  nlohmann::json last;
  ASSERT_TRUE(eventually([&] {
    last = cluster
               .admin({"status", "--commit-waits", "--json", "--place", "a,1.5,-2,2000", "--place",
                       "b,1.5,-2.001"})
               .json()
               .value("commit_waits", nlohmann::json{nullptr})
               .back();
    return last.contains("favours") && !last.at("favours").is_null();
  }));
  EXPECT_TRUE(cluster.status().at("settings").at("places").empty());
  Words words;
  const std::string command = last.at("command");
  for (const auto word : std::views::split(command, ' ') | std::views::drop(1))
    words.emplace_back(word.begin(), word.end());
  ASSERT_TRUE(ended(cluster.admin(words), 0));
  const auto settings = cluster.status().at("settings");
  EXPECT_EQ(settings.at("anchor_sites"), last.at("favours"));
  EXPECT_EQ(settings.at("places").at(0).at("radius_m"), 2000);
  EXPECT_EQ(settings.at("places").at(1).at("longitude"), -2.001);

  const auto trying = [&](const char* place) {
    return cluster.admin({"status", "--commit-waits", "--place", place});
  };
  EXPECT_TRUE(ended(trying("c,1,1"), 2, "no site is named 'c'"));
  EXPECT_TRUE(eventually([&] { return ended(trying("b,-1.5,178"), 2, "check the floor"); }));
}

}  // namespace
}  // namespace sc::test
