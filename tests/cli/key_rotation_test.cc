// `key rotate` refuses a step that would cut a node off.

#include "checks.h"

namespace sc::test {
namespace {

Ran rotate(const TestCluster& cluster, const char* step, Words flags = {}) {
  flags.insert(flags.begin(), {"key", "rotate", step, "--dir", cluster.dir()});
  return spanclock(flags);
}

bool refused_for(const TestCluster& cluster, const char* step, const std::string& nodes) {
  return ended(rotate(cluster, step, {"--timeout", "1"}), 1, "would cut off " + nodes + ", so");
}

TEST(KeyRotation, WaitsForEveryServerAndHostAtEachStep) {
  const TestCluster cluster({.hosts = 1});
  const OrderWatch watch(cluster);
  ASSERT_TRUE(eventually(
      [&] { return cluster.admin({"hosts", "--all", "--json"}).json().at("hosts").size() == 1; }));
  const std::string host = cluster.admin({"hosts", "--all", "--json"}).json()["hosts"][0]["name"];
  ASSERT_TRUE(ended(rotate(cluster, "add"), 0));
  for (const char* step : {"use", "retire"}) {
    const std::string keys = must(read_file(cluster.dir() / "cluster.keys"));
    for (const char* server : {"s1", "s2"}) cluster.signal(server, SIGHUP);
    EXPECT_TRUE(
        eventually([&] { return refused_for(cluster, step, "server s3, host \"" + host + '"'); }));
    cluster.signal("s3", SIGHUP);
    EXPECT_TRUE(eventually([&] { return refused_for(cluster, step, "host \"" + host + '"'); }));
    EXPECT_EQ(must(read_file(cluster.dir() / "cluster.keys")), keys);
    cluster.signal("h1", SIGHUP);
    ASSERT_TRUE(ended(rotate(cluster, step, {"--timeout", "60"}), 0));
  }
}

TEST(KeyRotation, TakesNoSilenceForConsent) {
  TestCluster cluster({.hosts = 0});
  ASSERT_TRUE(ended(rotate(cluster, "add"), 0));
  cluster.signal_all(SIGHUP);
  cluster.kill("s2");
  EXPECT_TRUE(eventually([&] { return refused_for(cluster, "use", "server s2 (no answer)"); }));
  cluster.down();
  EXPECT_TRUE(ended(rotate(cluster, "use", {"--timeout", "1"}), 3, "--force"));
  EXPECT_TRUE(ended(rotate(cluster, "use", {"--force"}), 0));
}

TEST(KeyRotation, AWriteThatFailsIsNoRefusal) {
  const TestCluster cluster({.hosts = 0});
  // The thread sanitizer would write a temporary file before `main`.
  const Ran ran = run({"env", "TMPDIR=/dev/null", "bash", "-o", "pipefail", "-c",
                       R"((ulimit -f 0; exec "$0" key rotate add --dir "$1") 2>&1 | cat >&2)",
                       program("spanclock"), cluster.dir()});
  EXPECT_TRUE(ended(ran, 3, "File too large"));
  EXPECT_TRUE(ended(rotate(cluster, "add"), 0));
}

TEST(KeyRotation, TakesNoStepInAFolderThatTheServersAreAheadOf) {
  const TestCluster cluster({.servers = 1, .hosts = 0});
  const Path copy = cluster.dir().parent_path() / "copy";
  std::filesystem::copy(cluster.dir(), copy, std::filesystem::copy_options::recursive);
  const auto in_copy = [&](const char* step, const char* flag = "--json") {
    return spanclock({"key", "rotate", step, "--dir", copy, flag});
  };
  ASSERT_TRUE(ended(rotate(cluster, "add"), 0));
  cluster.signal_all(SIGHUP);
  ASSERT_TRUE(eventually([&] {
    return must(read_file(cluster.dir() / "logs/s1.log")).find("reloaded") != std::string::npos;
  }));
  EXPECT_TRUE(ended(in_copy("add"), 1, "later keys than this folder"));
  ASSERT_TRUE(ended(in_copy("add", "--force"), 0));
  EXPECT_TRUE(eventually([&] { return ended(in_copy("use"), 1, "to the new key"); }));
}

TEST(KeyRotation, OverwritesNoFileThatIsLaterThanClusterKeys) {
  TestCluster cluster({.servers = 1, .hosts = 0});
  cluster.down();
  const std::string backup = must(read_file(cluster.dir() / "cluster.keys"));
  for (const char* step : {"add", "use", "retire"})
    ASSERT_TRUE(ended(rotate(cluster, step, {"--force"}), 0));
  const std::string live = must(read_file(cluster.dir() / "servers/s1/server.keys"));
  must(replace_file(cluster.dir() / "cluster.keys", as_bytes(backup), Sync::none, 0600));
  EXPECT_TRUE(ended(rotate(cluster, "add", {"--force"}), 1, "later keys than cluster.keys"));
  EXPECT_EQ(must(read_file(cluster.dir() / "servers/s1/server.keys")), live);
}

}  // namespace
}  // namespace sc::test
