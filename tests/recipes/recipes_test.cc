#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <set>
#include <spanclock/spanclock.hpp>
#include <thread>

#include "support/test_cluster.h"

#include "recipes.inc"

namespace {

using namespace std::chrono_literals;

class Recipes : public testing::Test {
 protected:
  // h1 and h3 are in one site, and h2 in another.
  sc::test::TestCluster cluster{{.servers = 3, .hosts = 3, .sites = 2, .drift_ppm = 100}};
  std::array<spanclk::Clock, 2> clocks{spanclk::Clock(cluster.page("h1")),
                                       spanclk::Clock(cluster.page("h2"))};

  static void expect_commits_in_order(const std::array<spanclk::Clock, 2>& hosts) {
    std::vector<spanclk::Id> saved;
    for (size_t i = 0; i < 400; ++i) {
      const spanclk::Id id = commit(hosts[i % 2], [&](spanclk::Id own) { saved.push_back(own); });
      EXPECT_EQ(id, saved.back());
      // A span, unlike an id, isn't raised above this thread's last.
      ASSERT_GT(hosts[(i + 1) % 2].now().latest, id.time);
    }
    EXPECT_TRUE(std::ranges::is_sorted(saved));
  }
};

TEST_F(Recipes, KeysAreUniqueAndRise) {
  constexpr size_t kEach = 50'000;
  std::vector<std::future<std::vector<std::string>>> threads(4);
  for (size_t i = 0; i < threads.size(); ++i)
    threads[i] = std::async(std::launch::async, [this, i] {
      std::vector<std::string> keys(kEach);
      for (std::string& key : keys) key = new_key(clocks[i % 2]);
      return keys;
    });
  std::set<std::string> all;
  for (auto& thread : threads) {
    const std::vector<std::string> keys = thread.get();
    EXPECT_TRUE(std::ranges::is_sorted(keys));
    all.insert(keys.begin(), keys.end());
  }
  EXPECT_EQ(all.size(), threads.size() * kEach);
}

TEST_F(Recipes, CommitWaitOrdersIdsAcrossHosts) { expect_commits_in_order(clocks); }

TEST_F(Recipes, LeasesDoNotOverlap) {
  EXPECT_TRUE(still_held(clocks[0], lease_end(clocks[0], 60s)));
  for (size_t i = 0; i < 200; ++i) {
    const spanclk::Time end = lease_end(clocks[i % 2], 1ms);
    await_expiry(clocks[(i + 1) % 2], end);
    ASSERT_FALSE(still_held(clocks[i % 2], end));
  }
  const spanclk::Time end = lease_end(clocks[0], 60s);
  clocks[0].set_limit(1ns);
  EXPECT_FALSE(still_held(clocks[0], end));
}

}  // namespace
