#include "checks.h"
#include "common/wire/codec.h"
#include "platform/clock/software_clocks.h"
#include "programs/cli/host.h"
#include "programs/cli/local_cluster.h"
#include "protocol/quorum/register.h"

namespace sc::test {
namespace {

std::vector<pid_t> pids_of(const TestCluster& cluster) {
  std::vector<pid_t> pids;
  for (const char* kind : {"servers", "hosts"}) {
    for (const auto& node : cluster.manifest().at(kind)) pids.push_back(node.at("pid"));
  }
  return pids;
}

nlohmann::json stamp(const TestCluster& cluster) {
  return spanclock({"now", "--json", "--page", cluster.page()}).json();
}

class OfSize : public testing::TestWithParam<int> {};

TEST_P(OfSize, StartsAndSurvivesTheLossOfItsSteerer) {
  const int servers = GetParam();
  TestCluster cluster(
      {.servers = servers, .hosts = 3, .sites = servers < 4 ? 1 : 3, .drift_ppm = 100});
  const OrderWatch watch(cluster);
  const std::string first = cluster.steerer();
  const auto before = cluster.status();
  EXPECT_EQ(before.at("members").size(), servers);
  EXPECT_NEAR(before.at("drift_bound_ppm"), 350, 1);
  EXPECT_NEAR(before.at("holdover_ns"), 714e9, 1e9);
  EXPECT_NEAR(before.at("era_wait_ns"), 1032e9, 1e9);

  cluster.kill(first);
  if (servers < 3) cluster.start(first);
  cluster.steerer(servers < 3 ? "" : first);
  EXPECT_GT(cluster.status().at("epoch"), before.at("epoch"));
  if (servers >= 3) cluster.start(first);
  cluster.await_healthy();
  await_sync(cluster);
}

INSTANTIATE_TEST_SUITE_P(ClusterUp, OfSize, testing::Values(1, 2, 3, 4, 50),
                         testing::PrintToStringParamName());

TEST(ClusterUp, TheManifestStartsEachNodeAgain) {
  TestCluster cluster({.hosts = 2, .sites = 2});
  EXPECT_EQ(cluster.node("s2").at("site"), "b");
  EXPECT_EQ(cluster.node("h1").at("site"), "a");
  EXPECT_TRUE(is_directory(Path(cluster.node("s1").at("data_dir"))));
  cluster.kill("s2");
  cluster.kill("h2");
  EXPECT_TRUE(ended(cluster.admin({"status", "--check"}), 4, "no answer from s2"));
  const Running server(cluster.node("s2").at("argv"));
  const Running host(cluster.node("h2").at("argv"));
  cluster.await_healthy();
  await_sync(cluster, "h2");
  EXPECT_TRUE(ended(cluster.down(), 0, "s2 was ended by signal 9"));
}

TEST(ClusterUp, NoNodeOutlivesIt) {
  TestCluster cluster;
  for (const int signal : {SIGINT, SIGTERM, SIGKILL}) {
    if (signal != SIGINT) cluster.up();
    cluster.signal("s2", SIGSTOP);
    EXPECT_EQ(cluster.down(signal).code, signal == SIGKILL ? 128 + SIGKILL : 0);
    const auto all_gone = [&] { return std::ranges::none_of(pids_of(cluster), alive); };
    EXPECT_TRUE(signal == SIGKILL ? eventually(all_gone) : all_gone());
  }
}

TEST(ClusterUp, TwoClustersKeepApartAndOneFolderRunsOnce) {
  const TestCluster one;
  const TestCluster two({.servers = 1});
  EXPECT_TRUE(ended(spanclock({"cluster", "up", "--dir", one.dir()}), 1, "up already"));
  EXPECT_EQ(one.members().size(), 3);
  EXPECT_EQ(two.members().size(), 1);
  EXPECT_NE(one.page(), two.page());
  EXPECT_TRUE(exists(one.dir() / "cluster.json"));
}

TEST(ClusterUp, WideDriftRaisesTheBound) {
  const TestCluster cluster({.hosts = 2, .drift_ppm = 1000});
  const OrderWatch watch(cluster);
  EXPECT_GE(cluster.status().at("drift_bound_ppm"), 3500);
  await_sync(cluster);
}

TEST(ClusterUp, AFolderOfAnEarlierFormatIsRefusedAsSuch) {
  TestCluster cluster({.servers = 1});
  cluster.down();
  const Path state = cluster.dir() / "servers/s1/data/state";
  const std::string kept = must(read_file(state));
  Bytes disk(kept.begin(), kept.end() - sizeof(Digest));
  disk[8] = 1;
  Encoder{disk}(digest_of(disk));
  must(replace_file(state, disk, Sync::none));
  EXPECT_TRUE(ended(spanclock({"cluster", "up", "--dir", cluster.dir()}), 1, "has format 1"));
}

TEST(ClusterUp, ANodeThatCannotStartIsNamed) {
  TestCluster cluster;
  cluster.down();
  std::filesystem::remove(cluster.dir() / "servers/s2/server.keys");
  const Ran ran = spanclock({"cluster", "up", "--dir", cluster.dir()});
  EXPECT_TRUE(ended(ran, 1, "s2 exited"));
  EXPECT_THAT(ran.err, HasSubstr("server.keys"));
}

TEST(ClusterUp, ServersThatRecoveryRemovedStayDown) {
  TestCluster cluster({.servers = 5});
  for (const char* name : {"s1", "s2", "s3"}) cluster.kill(name);
  ASSERT_TRUE(ended(cluster.admin({"recover", "--yes", "--timeout", "60"}), 0));
  cluster.down();
  // Together they are a majority of the roster that they remember, and would steer.
  const auto log = [&] { return must(read_file(cluster.dir() / "logs/s1.log")); };
  const std::string before = log();
  cluster.up();
  EXPECT_EQ(log(), before);
  EXPECT_THAT(cluster.members(), ElementsAre("s4", "s5"));
}

TEST(ClusterUp, BeginsANewEraOnceAStepOfTheWallClockHasEndedTheLast) {
  TestCluster cluster({.servers = 3, .hosts = 2, .drift_ppm = 10});
  const auto earlier = stamp(cluster);
  const std::string folder = cluster.manifest().at("runtime_dir");
  cluster.down(SIGTERM);
  auto clocks = SoftwareClocks::open_or_create(folder + "/clocks", 5).value();
  for (size_t node = 0; node < 5; ++node) clocks.jump(node, Hand::wall, 1s);
  cluster.up();
  const auto later = stamp(cluster);
  EXPECT_NE(later.at("timescale"), earlier.at("timescale"));
  EXPECT_GT(later.at("earliest_ns"), earlier.at("latest_ns"));
}

TEST(ClusterUp, BeginsANewEraAtOnceThoughTheWallClockWentBackInAReboot) {
  TestCluster cluster({.servers = 3, .hosts = 2, .drift_ppm = 10});
  const auto earlier = stamp(cluster);
  const std::string folder = cluster.manifest().at("runtime_dir");
  cluster.down();
  auto clocks = SoftwareClocks::open_or_create(folder + "/clocks", 5).value();
  for (size_t node = 0; node < 5; ++node) {
    clocks.reboot(node);
    clocks.jump(node, Hand::wall, -1h);
  }
  cluster.up();
  EXPECT_GT(stamp(cluster).at("earliest_ns"), earlier.at("latest_ns"));
}

TEST(ClusterUp, ReadsEndWithItAndResumeInTheSameEra) {
  TestCluster cluster;
  const auto clock = must(cli::open_clock(cluster.page()));
  const auto reads = [&] {
    spanclock_span span;
    return spanclock_now(clock.get(), &span) == SPANCLOCK_OK;
  };
  ASSERT_TRUE(reads());
  const auto earlier = stamp(cluster);
  cluster.down();
  EXPECT_FALSE(reads());
  cluster.up();
  EXPECT_TRUE(eventually(reads));
  EXPECT_EQ(stamp(cluster).at("timescale"), earlier.at("timescale"));
}

TEST(ClusterUp, AHangupOrAFailedStartEndsReadsTooAndPagesKeepTheirMode) {
  const auto inherited = std::signal(SIGHUP, SIG_DFL);
  const mode_t mask = umask(077);
  TestCluster cluster;
  umask(mask);
  std::ignore = std::signal(SIGHUP, inherited);
  const Path page = cluster.page();
  const auto mode = status(page).permissions();
  EXPECT_EQ(cluster.down(SIGHUP).code, 0);
  EXPECT_FALSE(cli::read_span(page));
  std::filesystem::remove(cluster.dir() / "servers/s2/server.keys");
  EXPECT_TRUE(ended(spanclock({"cluster", "up", "--dir", cluster.dir()}), 1, "s2 exited"));
  EXPECT_FALSE(cli::read_span(page));
  EXPECT_EQ(status(page).permissions(), mode);
}

// The servers then have the time at the next start, which must still wait for it to pass the reads.
TEST(ClusterUp, AStartThatIsCutShortKeepsTheTimeOfTheLastStop) {
  TestCluster cluster;
  cluster.down();
  const auto local = must(cli::LocalCluster::load(Layout(cluster.dir())));
  const cli::LastStop first = must(local.resume_reads());
  const cli::LastStop second = must(local.resume_reads());
  EXPECT_TRUE(first.latest);
  EXPECT_FALSE(second.latest);
  EXPECT_GT(second.above_reads, ClusterTime{});
  EXPECT_EQ(second.above_reads, first.above_reads);
}

// Pages can be read for minutes after a kill, and after a reboot nothing shows for how long.
TEST(ClusterUp, AfterAKillAndARebootItBeginsAboveAllThatCouldBeRead) {
  TestCluster cluster;
  cluster.down();
  cluster.up();
  const int64_t earlier = stamp(cluster).at("latest_ns");
  cluster.signal_all(SIGKILL);
  cluster.down(SIGKILL);
  ASSERT_TRUE(eventually([&] { return std::ranges::none_of(pids_of(cluster), alive); }));
  cluster.reboot();
  cluster.up();
  EXPECT_GT(stamp(cluster).at("earliest_ns"), earlier + Duration{12min}.count());
}

class OldFolder : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(OldFolder, CarriesOnWithItsMembersEpochsAndTime) {
  const auto [software, reboot] = GetParam();
  TestCluster cluster({.servers = 4, .drift_ppm = software ? std::optional(100.0) : std::nullopt});
  ASSERT_TRUE(ended(cluster.admin({"member", "remove", "s1"}), 0));
  ASSERT_TRUE(ended(cluster.admin({"member", "add", "s5", "--site", "a"}), 0));
  cluster.steerer("s1");
  const auto before = cluster.status();
  const auto earlier = stamp(cluster);
  cluster.down(SIGTERM);
  if (reboot) cluster.reboot();
  cluster.up();
  EXPECT_GT(stamp(cluster).at("earliest_ns"), earlier.at("latest_ns"));
  EXPECT_THAT(cluster.members(), ElementsAre("s2", "s3", "s4", "s5"));
  EXPECT_EQ(cluster.manifest().at("servers").size(), 4);
  EXPECT_GT(cluster.status().at("epoch"), before.at("epoch"));
  EXPECT_EQ(cluster.status().at("era") != before.at("era"), reboot);
}

INSTANTIATE_TEST_SUITE_P(ClusterUp, OldFolder, testing::Combine(testing::Bool(), testing::Bool()),
                         [](const auto& test) {
                           return fmt::format("{}{}",
                                              std::get<0>(test.param) ? "Software" : "Machine",
                                              std::get<1>(test.param) ? "Rebooted" : "Restarted");
                         });

}  // namespace
}  // namespace sc::test
