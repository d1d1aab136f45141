// Founders that come back rebooted, on the disks that they had before the cluster grew.

#include "checks.h"
#include "platform/config/layout.h"
#include "platform/config/node_config.h"

namespace sc::test {
namespace {

class OldDisks : public testing::TestWithParam<int> {
 protected:
  OldDisks() {
    cluster.separate_hosts();
    for (const std::string& name : founders) disks.push_back(must(read_file(state_of(name))));
  }

  ServerConfig config_of(const std::string& name) const {
    return must(load_server_config(Layout(cluster.dir()).server_config(name)));
  }
  Path state_of(const std::string& name) const { return state_file(config_of(name).data_dir); }

  void reboot_on_old_disks() {
    for (const std::string& name : founders) cluster.kill(name);
    for (size_t n = 0; n < founders.size(); ++n) {
      ASSERT_TRUE(replace_file(state_of(founders[n]), as_bytes(disks[n]), Sync::none));
      for (const auto& note :
           std::filesystem::directory_iterator(config_of(founders[n]).note_dir)) {
        if (note.path().string().ends_with(founders[n] + ".note")) remove(note);
      }
    }
    for (const std::string& name : founders) cluster.start(name);
  }

  void await_doubt() const {
    EXPECT_TRUE(eventually([&] {
      return cluster.admin({"status"}).out.find("know of a later roster") != std::string::npos;
    }));
  }

  void grow() {
    add(cluster, "new");
    for (const char* host : {"h1", "h1", "h2", "h3"}) await_sync(cluster, host);
  }

  TestCluster cluster{{.servers = GetParam(), .hosts = 3, .drift_ppm = 100}};
  Words founders = cluster.members();
  std::vector<std::string> disks;
};

INSTANTIATE_TEST_SUITE_P(Founders, OldDisks, testing::Values(1, 2, 3, 4),
                         testing::PrintToStringParamName());

TEST_P(OldDisks, WaitForTheNewcomerThatTheHostsKnowOf) {
  const OrderWatch watch(cluster);
  grow();
  cluster.signal("new", SIGSTOP);
  reboot_on_old_disks();
  await_doubt();
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "spanclock recover"));
  cluster.signal("new", SIGCONT);
  cluster.await_healthy();
  EXPECT_THAT(cluster.members(), testing::Contains("new"));
  await_sync(cluster);
}

TEST_P(OldDisks, GoOnWithoutTheNewcomerOnAnOrderAndServeTheHostsAtOnce) {
  const OrderWatch watch(cluster);
  grow();
  cluster.kill("new");
  reboot_on_old_disks();
  await_doubt();
  ASSERT_TRUE(ended(cluster.admin({"recover", "--yes", "--timeout", "60"}), 0, "Recovered"));
  cluster.await_healthy();
  await_sync(cluster);
  cluster.start("new");
  EXPECT_TRUE(eventually([&] {
    return must(read_file(cluster.dir() / "logs" / "new.log")).find("are undone") !=
           std::string::npos;
  }));
  EXPECT_EQ(cluster.members(), founders);
}

TEST(DamagedDisks, OfEveryServerAreNamedAndAnOldCopyBringsTheClusterBack) {
  TestCluster cluster({.servers = 1, .hosts = 3, .drift_ppm = 100});
  cluster.separate_hosts();
  const OrderWatch watch(cluster);
  const Path state = state_file(Layout(cluster.dir()).data_dir("s1"));
  const std::string copy = must(read_file(state));
  const auto restart_on = [&](std::string_view disk) {
    cluster.kill("s1");
    must(replace_file(state, as_bytes(disk), Sync::none));
    cluster.start("s1");
  };
  restart_on("torn");
  EXPECT_TRUE(eventually(
      [&] { return ended(cluster.admin({"status"}), 3, "put back the `state` files"); }));
  restart_on(copy);
  cluster.await_healthy();
  await_sync(cluster);
}

}  // namespace
}  // namespace sc::test
