// `status`, `steer`, `settings`, `recover` and `key`.

#include "checks.h"

namespace sc::test {
namespace {

TEST(Status, ShowsAnchorsAndWhatEachWidthIsMadeOf) {
  const TestCluster cluster({.servers = 6, .sites = 2});
  nlohmann::json status;
  ASSERT_TRUE(eventually([&] {
    status = cluster.status();
    return status.at("links").size() == 1 &&
           std::ranges::all_of(status.at("sites"), [](const auto& site) {
             return site.at("anchor").is_string() && site.at("half_width_ns").is_number();
           });
  })) << status;
  EXPECT_EQ(status.at("sites").size(), 2);
  for (const auto& site : status.at("sites")) {
    int64_t sum = 0;
    for (const int64_t part : site.at("parts")) sum += part;
    EXPECT_NEAR(sum, site.at("half_width_ns").get<double>(), 10);
    EXPECT_EQ(cluster.node(site.at("anchor")).at("site"), site.at("name"));
  }
  EXPECT_TRUE(ended(cluster.admin({"status"}), 0, "a and b (round trip"));
}

TEST(Status, SaysWhyItWaitsWithNoMajority) {
  TestCluster cluster;
  cluster.kill("s1");
  cluster.kill("s2");
  const Ran ran = cluster.admin({"status", "--json"});
  ASSERT_TRUE(ended(ran, 0));
  const auto status = ran.json();
  EXPECT_TRUE(status.at("steerer").is_null());
  EXPECT_EQ(status.at("members").at(0).at("state"), "unreachable");
  EXPECT_TRUE(eventually([&] {
    return cluster.admin({"status"}).out.find("spanclock recover") != std::string::npos;
  }));
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "WAITING"));

  cluster.kill("s3");
  const Ran nobody = cluster.admin({"status", "--json", "--timeout", "0.3"});
  EXPECT_TRUE(ended(nobody, 3, "no server answers"));
  EXPECT_TRUE(nobody.json().at("steerer").is_null());
}

TEST(Status, WatchFollowsATakeover) {
  TestCluster cluster;
  Running watch(cluster.admin_argv({"status", "--watch", "--json", "--interval", "0.1"}));
  const std::string first = cluster.steerer();
  watch.await_line(fmt::format(R"({{"steerer":"{}")", first));
  cluster.kill(first);
  EXPECT_THAT(watch.await_line(fmt::format(R"({{"steerer":"{}")", cluster.steerer(first))),
              HasSubstr("unreachable"));
}

TEST(Steer, GoesWhereItIsSentAndComesBack) {
  TestCluster cluster({.hosts = 2, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  const std::string first = cluster.steerer();
  const auto moved = cluster.admin({"steer", "transfer", "--json"}).json();
  EXPECT_NE(moved.at("steerer"), first);
  const auto back = cluster.admin({"steer", "transfer", first, "--json"}).json();
  EXPECT_EQ(back.at("steerer"), first);
  EXPECT_GT(back.at("epoch"), moved.at("epoch"));
  EXPECT_EQ(cluster.admin({"steer", "transfer", first, "--json"}).json(), back);

  EXPECT_TRUE(ended(cluster.admin({"steer", "transfer", "nobody"}), 1, "no server is named"));
  cluster.kill(moved.at("steerer"));
  EXPECT_NE(cluster.admin({"steer", "transfer", moved.at("steerer"), "--timeout", "2"}).code, 0);
  cluster.steerer(moved.at("steerer"));
}

TEST(Settings, ChangeLiveAndReachTheHosts) {
  const TestCluster cluster({.servers = 6, .hosts = 2, .sites = 2, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  const auto favoured = [&](const std::vector<std::string>& sites) {
    return eventually([&] { return cluster.status().at("settings").at("anchor_sites") == sites; });
  };
  ASSERT_TRUE(ended(cluster.admin({"settings", "set", "--anchor-sites", "a", "--poll-ms", "100",
                                   "--place", "a,40.5,-74.25"}),
                    0));
  EXPECT_TRUE(favoured({"a"}));
  EXPECT_TRUE(eventually([&] {
    return spanclock({"why", "--json", "--page", cluster.page()}).json().at("poll_ns") ==
           100'000'000;
  }));
  ASSERT_TRUE(ended(cluster.admin({"settings", "set", "--anchor-all-sites"}), 0));
  EXPECT_TRUE(favoured({}));
  const auto settings = cluster.admin({"settings", "show", "--json"}).json();
  EXPECT_EQ(settings.at("places").at(0).at("longitude"), -74.25);
  EXPECT_EQ(settings.at("host_poll_ns"), 100'000'000);
  EXPECT_TRUE(ended(cluster.admin({"settings", "set", "--anchor-sites", "z"}), 2, "no server"));
}

TEST(Settings, AFloorThatMeasurementDisprovesIsRefused) {
  const TestCluster cluster({.servers = 6, .sites = 2});
  ASSERT_TRUE(eventually([&] { return !cluster.status().at("links").empty(); }));
  EXPECT_TRUE(ended(cluster.admin({"settings", "set", "--floor", "a,b,900"}), 1, "round trip"));
  EXPECT_TRUE(cluster.admin({"settings", "show", "--json"}).json().at("floors").empty());
}

TEST(Key, RotatesUnderReadsAndLocksTheOldKeysOut) {
  const TestCluster cluster({.hosts = 2, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  const TempFolder old;
  copy(cluster.dir() / "admin.toml", old.path());
  copy(cluster.dir() / "admin.keys", old.path());
  const auto old_key_works = [&] {
    return spanclock({"status", "--config", old / "admin.toml", "--timeout", "1"}).code == 0;
  };
  ASSERT_TRUE(eventually(old_key_works));
  EXPECT_TRUE(ended(spanclock({"key", "rotate", "use", "--dir", cluster.dir()}), 1, "add"));
  for (const char* step : {"add", "use", "retire"}) {
    ASSERT_TRUE(
        ended(spanclock({"key", "rotate", step, "--dir", cluster.dir(), "--timeout", "60"}), 0));
    // Half of the nodes at a time, since they must get along while one step apart.
    for (const Words& nodes : {Words{"s1", "h2"}, Words{"s2", "s3", "h1"}}) {
      for (const std::string& node : nodes) cluster.signal(node, SIGHUP);
      for (const char* host : {"h1", "h2"}) await_sync(cluster, host);
      cluster.await_healthy();
    }
  }
  EXPECT_FALSE(old_key_works());
  EXPECT_TRUE(
      ended(spanclock({"metrics", "--page", cluster.page()}), 0, "rejected_packets_total 0\n"));
  const auto keys = spanclock({"key", "list", "--json", "--dir", cluster.dir()}).json();
  for (const auto& file : keys.at("files"))
    EXPECT_EQ(file.at("accepts"), nlohmann::json{2}) << file;
}

TEST(Key, ANewHostKeyWorksAtOnce) {
  const TestCluster cluster;
  const Words issue{"key", "issue", "engines", "--site", "a", "--json", "--dir", cluster.dir()};
  const std::string config = spanclock(issue).json().at("agent_config");
  EXPECT_TRUE(
      ended(spanclock({"now", "--remote", "--timeout", "60", "--config", config}), 0, "earliest"));
  EXPECT_NE(must(read_file(cluster.dir() / "hosts/engines/host.keys")),
            must(read_file(cluster.dir() / "hosts/a/host.keys")));
  EXPECT_TRUE(ended(spanclock(issue), 2, "exists already"));
}

}  // namespace
}  // namespace sc::test
