#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <set>
#include <spanclock/spanclock.hpp>
#include <thread>

#include "support/test_cluster.h"

namespace {

using namespace std::chrono_literals;

#include "recipes.inc"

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

TEST_F(Recipes, AQueueAcknowledgesEachCommitOnceItIsPastEverywhere) {
  std::vector<spanclk::Id> saved(20'000);
  const spanclk::Queue waits(clocks[0]);
  const std::jthread gateway([&] {
    for (uint64_t request = 0; request < saved.size(); ++request)
      submit(clocks[0], waits, request, [&](spanclk::Id id) { saved[request] = id; });
  });
  for (uint64_t next = 0; next < saved.size();) {
    acknowledge(waits, 1s, [&](uint64_t request) {
      EXPECT_EQ(request, next++);
      EXPECT_GT(clocks[1].now().latest, saved.at(request).time);
    });
  }
}

TEST_F(Recipes, ALimitRefusesNewCommitsAndLetsSavedOnesEnd) {
  const spanclk::Id saved = stamping_clock(cluster.page("h1"), 500ms).next_id();
  const spanclk::Clock strict = stamping_clock(cluster.page("h1"), 2us);
  EXPECT_THROW(strict.next_id(), std::system_error);
  EXPECT_TRUE(clocks[0].wait_past(saved.time, 20s));
}

TEST_F(Recipes, ASiteOrdersItsOwnHosts) {
  const std::array site{site_clock(cluster.page("h1")), site_clock(cluster.page("h3"))};
  const spanclk::Clock elsewhere = site_clock(cluster.page("h2"));
  ASSERT_TRUE(site[0].wait_ready(20s) && site[1].wait_ready(20s) && elsewhere.wait_ready(20s));
  EXPECT_EQ(timescale_of(site[0]), timescale_of(site[1]));
  EXPECT_NE(timescale_of(site[0]), timescale_of(elsewhere));
  expect_commits_in_order(site);
}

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

TEST(StreamRecipe, TheWatermarkPassesAnIdOnlyAfterItsSendEvenIfThatFails) {
  const spanclk::FakeClock clock(spanclk::Time{1s}, 0ms);
  const spanclk::Writer writer(clock);
  spanclk::Time mark;
  const auto beat = [&] { heartbeat(writer, [&](spanclk::Time sent) { mark = sent; }); };
  const auto send = [&](spanclk::Id id) {
    clock.advance(1s);
    beat();
    EXPECT_EQ(mark, id.time - 1ns);
  };
  const auto fail = [&](spanclk::Id id) {
    send(id);
    throw std::runtime_error("lost");
  };
  emit(writer, send);
  EXPECT_THROW(emit(writer, fail), std::runtime_error);
  beat();
  EXPECT_EQ(mark, spanclk::Time{3s - 1ns});
}

TEST_F(Recipes, ALogIsProvedInTheNarrowestScope) {
  for (const char* host : {"h1", "h2"}) ASSERT_TRUE(site_clock(cluster.page(host)).wait_ready(20s));
  const std::string path = cluster.dir() / "log.jsonl";
  std::ofstream log(path);
  for (int64_t seq = 0; seq < 40; ++seq) {
    const spanclk::Clock& clock = clocks[seq / 20];
    log_event(clock, seq, log);
    std::this_thread::sleep_for(20ms);
  }
  log.close();
  const auto report = sc::test::spanclock({"order", "--json", path}).json();
  EXPECT_EQ(report["verdict"], "proved");
  EXPECT_EQ(report["neighbours"]["by_scope"],
            nlohmann::json({{"cluster", 1}, {"region", 0}, {"site", 38}}));
}

}  // namespace
