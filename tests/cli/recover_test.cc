// `found` and `recover`: the operator's word, and how it is tested.

#include "checks.h"
#include "platform/config/layout.h"
#include "platform/os/udp.h"

namespace sc::test {
namespace {

using testing::ElementsAre;

const Words kTrusting{"recover", "--no-host-survived", "--trust-wall-clocks", "--yes"};

Duration lead_of(const TestCluster& cluster) {
  const auto span = spanclock({"now", "--json", "--page", cluster.page()}).json();
  return span.at("earliest_ns").get<int64_t>() * 1ns -
         std::chrono::system_clock::now().time_since_epoch();
}

// Reboots every machine, and starts these servers again.
void black_out(TestCluster& cluster, const Words& servers) {
  cluster.down();
  cluster.reboot();
  for (const std::string& name : servers) cluster.start(name);
  cluster.steerer();
}

TEST(Found, IsSafeToRepeatButNotTakenForTheFilesOfAClusterThatHasRun) {
  const TempFolder folder;
  const Address address = must(free_server_addresses(Address::v4(0x7f000001, 0), 1)).at(0);
  const auto made = spanclock({"init", "--json", "--dir", folder / "c", "--server",
                               "one,x," + address.text(), "--unmasked-site", "x"})
                        .json();
  const auto admin = [&](Words words) {
    words.insert(words.end(), {"--config", made["admin_config"]});
    return spanclock(words);
  };
  EXPECT_TRUE(ended(admin({"found", "--timeout", "0.3"}), 3, "no server answers"));
  const Path state = state_file(Layout(folder / "c").data_dir("one"));
  const std::string record = must(read_file(state));
  for (const bool first : {true, false}) {
    must(replace_file(state, as_bytes(record), Sync::none));
    const TempFolder notes("/dev/shm");
    const Running server({program("spanclock-server"), "--config", made["servers"][0]["config"],
                          "--note-dir", notes.path()});
    EXPECT_TRUE(
        eventually([&] { return ended(admin({"status", "--check"}), 4, "spanclock found"); }));
    for (int repeat = 0; repeat < 2; ++repeat) {
      EXPECT_TRUE(ended(admin({"found"}), first ? 0 : 1, first ? "founded" : "has run before"));
    }
    EXPECT_EQ(
        eventually([&] { return admin({"status", "--check"}).code == 0; }, first ? kPatience : 1s),
        first);
  }
}

TEST(Recover, TakesADurationOnlyWithItsUnitAndWithinItsLimits) {
  for (const char* text : {"4", "4x", "-3s", "0.5s", "1001h", "nanm", "infs", "1h30m", "s", ""})
    EXPECT_TRUE(ended(spanclock({"recover", "--down-for", text}), 2, "one number and its unit"))
        << text;
  EXPECT_TRUE(
      ended(spanclock({"recover", "--down-for", "4m", "--no-host-survived"}), 2, "excludes"));
  const TestCluster cluster({.servers = 3, .hosts = 1});
  cluster.await_healthy();
  EXPECT_TRUE(ended(cluster.admin({"recover", "--down-for", "1.5m"}), 1, "For at least 90 s"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--down-for", "1.5m", "--yes"}), 0, "your word"));
  EXPECT_TRUE(ended(spanclock({"recover", "--since-majority"}), 2, "requires --down-for"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--down-for", "1.5m", "--since-majority"}), 1,
                    "At least 90 s ago, half of the members"));
}

TEST(Recover, GoesOnWithTheSurvivorsOnlyWhenConfirmed) {
  TestCluster cluster({.servers = 5, .hosts = 2, .drift_ppm = 100});
  cluster.steerer();
  EXPECT_TRUE(ended(cluster.admin({"recover"}), 0, "needed no recovery"));
  const uint64_t epoch = cluster.status().at("epoch");
  const auto earlier = spanclock({"now", "--json", "--page", cluster.page()}).json();
  for (const char* name : {"s1", "s2", "s3"}) cluster.kill(name);
  EXPECT_TRUE(ended(cluster.admin({"recover"}), 1, "s1, s2, s3"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--yes", "--down", "s4"}), 1, "it answers"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--yes", "--down", "s1,s2"}), 1, "from s3"));
  EXPECT_EQ(cluster.members().size(), 5);

  const auto recovered = cluster.admin({"recover", "--yes", "--json", "--timeout", "60"}).json();
  EXPECT_EQ(recovered.at("removed"), (Words{"s1", "s2", "s3"}));
  cluster.await_healthy();
  EXPECT_THAT(cluster.members(), ElementsAre("s4", "s5"));
  EXPECT_GT(cluster.status().at("epoch"), epoch);
  await_sync(cluster, "h2");
  EXPECT_GT(spanclock({"now", "--json", "--page", cluster.page("h2")}).json().at("earliest_ns"),
            earlier.at("latest_ns"));
}

TEST(Recover, DeclaresNoSiteUnmaskedAndSaysHowToGetTheTimeBack) {
  TestCluster cluster;
  const OrderWatch watch(cluster);
  for (const char* name : {"s1", "s2"}) cluster.kill(name);
  EXPECT_TRUE(ended(cluster.admin({"recover"}), 1, "No site will give time"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--yes", "--timeout", "60"}), 0, "--unmasked-site"));
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "no site gives time"));
  ASSERT_TRUE(ended(cluster.admin({"settings", "set", "--unmasked-site", "a"}), 0));
  cluster.await_healthy();
  await_sync(cluster);
}

TEST(Recover, GivesTimeAgainOnceASecondServerHasItFromThreeHosts) {
  TestCluster cluster({.hosts = 3, .drift_ppm = 100});
  cluster.separate_hosts();
  const OrderWatch watch(cluster);
  for (const char* name : {"s1", "s2"}) cluster.kill(name);
  ASSERT_TRUE(ended(cluster.admin({"recover", "--yes", "--timeout", "60"}), 0));
  add(cluster, "s4");
  await_sync(cluster);
}

TEST(Recover, SkipsTheWaitOnlyOnTheWordThatStatusNamesAndKeepsTheDate) {
  TestCluster cluster;
  black_out(cluster, {"s1", "s2", "s3"});
  nlohmann::json waits;
  ASSERT_TRUE(eventually([&] {
    waits = cluster.status().at("waits");
    return std::ranges::any_of(waits, [](const auto& wait) { return wait.at("left_ns") > 60e9; });
  })) << waits;
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4,
                    "`spanclock recover --no-host-survived --trust-wall-clocks`, which vouches"));
  EXPECT_TRUE(ended(cluster.admin({"recover"}), 0, "no time to give yet"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--no-host-survived"}), 1, "counts that down"));
  EXPECT_TRUE(
      ended(cluster.admin({"recover", "--no-host-survived", "--yes"}), 0, "--trust-wall-clocks`"));
  EXPECT_TRUE(ended(cluster.admin(kTrusting), 0, "Recovered"));
  cluster.start("h1");
  await_sync(cluster);
  EXPECT_LT(std::chrono::abs(lead_of(cluster)), 1s);
  EXPECT_THAT(cluster.admin({"status"}).out, Not(HasSubstr("lead the date")));
}

TEST(Recover, BeginsAnEraAboveANamedTimeThatNoFrameContradicts) {
  EXPECT_TRUE(ended(spanclock({"recover", "--not-before", "2027-01-06"}), 2, "requires"));
  for (const char* text : {"soon", "1800000000", "2027-13-01", "2261-01-01", ""}) {
    EXPECT_TRUE(ended(spanclock({"recover", "--no-host-survived", "--not-before", text}), 2,
                      "--not-before"))
        << text;
  }
  TestCluster cluster;
  black_out(cluster, {"s1", "s2", "s3"});
  const auto naming = [](Duration from_now, Words words) {
    const Duration time = std::chrono::system_clock::now().time_since_epoch() + from_now;
    words.insert(words.begin(),
                 {"recover", "--no-host-survived", "--not-before", std::to_string(time.count())});
    return words;
  };
  EXPECT_TRUE(ended(cluster.admin(naming(-1h, {"--yes"})), 1, "past --not-before"));
  EXPECT_TRUE(ended(cluster.admin(naming(3h, {})), 1, "3.0 h ahead of this machine's clock"));
  EXPECT_TRUE(ended(cluster.admin(naming(3h, {"--yes"})), 0, "Recovered"));
  cluster.start("h1");
  await_sync(cluster);
  EXPECT_NEAR(lead_of(cluster) / 1.0s, 3 * 3600, 60);
}

TEST(Recover, TrustsNoWallClocksWithADiskThatMissedAnEra) {
  for (const bool old_level : {true, false}) {
    TestCluster cluster({.servers = 1});
    old_level ? lower_feature_level(cluster) : black_out(cluster, {"s1"});
    const Path state = state_file(Layout(cluster.dir()).data_dir("s1"));
    const std::string backup = must(read_file(state));
    ASSERT_TRUE(ended(cluster.admin(kTrusting), 0, "Recovered"));
    cluster.kill("s1");
    cluster.reboot();
    must(replace_file(state, as_bytes(backup), Sync::none));
    cluster.start("s1");
    ASSERT_TRUE(
        eventually([&] { return ended(cluster.admin({"status"}), 0, "--no-host-survived"); }));
    EXPECT_TRUE(ended(cluster.admin(kTrusting), 1, "old copies"));
  }
}

TEST(Recover, BeginsNoEraWhileASilentServerIsUnaccountedFor) {
  TestCluster cluster({.servers = 8});
  black_out(cluster, {"s1", "s2", "s3", "s4", "s5", "s6", "s7"});
  EXPECT_TRUE(eventually([&] { return ended(cluster.admin({"status"}), 0, "--down s8`"); }));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--no-host-survived", "--yes"}), 1, "--down s8"));
  EXPECT_TRUE(ended(cluster.admin({"recover", "--no-host-survived", "--trust-wall-clocks", "--down",
                                   "s8", "--yes"}),
                    0));
  cluster.start("s8");
  cluster.await_healthy();
}

TEST(Recover, LeavesALocalClusterAtTheDateAfterAReboot) {
  TestCluster cluster;
  const auto era = cluster.status().at("era");
  cluster.down();
  cluster.reboot();
  cluster.up();
  EXPECT_NE(cluster.status().at("era"), era);
  EXPECT_LT(lead_of(cluster), 1s);
}

}  // namespace
}  // namespace sc::test
