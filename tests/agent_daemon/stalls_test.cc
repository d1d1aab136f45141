// Things on the side that must never hold up an agent, with real servers.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include "programs/agent_daemon/port_watch.h"
#include "support/test_cluster.h"

namespace sc::test {
namespace {

// The rounds, up to `last`, in which it asks for a new port.
std::vector<uint64_t> changes(PortWatch& watch, AgentReport& report, uint64_t last) {
  std::vector<uint64_t> rounds;
  while (report.counts.rounds < last) {
    ++report.counts.rounds;
    if (watch.wants_new_port(report)) rounds.push_back(report.counts.rounds);
  }
  return rounds;
}

TEST(PortWatch, KeepsAPortThatGivesTimeAndBacksOffWithoutIt) {
  PortWatch watch;
  AgentReport report{.state = AgentState::synced};
  report.sources[0] = {.id = 1, .verdict = Verdict::silent};
  while (report.counts.rounds < 1000) {
    report.counts.syncs = ++report.counts.rounds;
    ASSERT_FALSE(watch.wants_new_port(report));
  }
  report.state = AgentState::coasting;
  EXPECT_THAT(changes(watch, report, 1800),
              testing::ElementsAre(1008, 1024, 1056, 1120, 1248, 1504, 1760));
  ++report.counts.syncs;
  EXPECT_THAT(changes(watch, report, 1820), testing::ElementsAre(1809));
  report.sources[0].verdict = Verdict::no_time;
  EXPECT_THAT(changes(watch, report, 3000), testing::IsEmpty());
}

TEST(PortWatch, TriesOtherFlowsUntilItKnowsOfAServer) {
  PortWatch watch;
  AgentReport report;
  const auto changes_in = [&](int from, int to) {
    std::vector<int> seconds;
    for (int second = from; second < to; ++second) {
      watch.wants_new_port(report);
      if (watch.wants_another_flow(second * 1s)) seconds.push_back(second);
    }
    return seconds;
  };
  EXPECT_THAT(changes_in(0, 30), testing::ElementsAre(1, 2, 3, 4, 5, 6, 13, 20, 27));
  report.sources[0] = {.id = 1, .verdict = Verdict::silent};
  EXPECT_THAT(changes_in(30, 100), testing::IsEmpty());
}

class Stalls : public testing::Test {
 public:
  Stalls() {
    cluster.kill("h1");
    must(mkfifo(fifo.c_str(), 0600) == 0 ? Result<>{} : fail("no FIFO"));
  }
  bool goes_on_syncing() const {
    const auto syncs = [&] {
      const std::string text = spanclock({"metrics", "--page", cluster.page()}).out;
      const std::string_view name = "\nspanclock_host_syncs_total ";
      return std::stod(text.substr(text.find(name) + name.size()));
    };
    double last = syncs();
    int rises = 0;
    return eventually([&] {
      const double now = syncs();
      rises += now > std::exchange(last, now) ? 1 : 0;
      return rises == 5;
    });
  }

  TestCluster cluster;
  Words argv = cluster.node("h1").at("argv");
  Path fifo = cluster.dir() / "fifo";
};

TEST_F(Stalls, AFullLogPipe) {
  const Fd pipe(open(fifo.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  while (write(pipe.get(), "x", 1) == 1) continue;
  Child agent = must(Child::spawn(argv, {.output = fifo}));
  ASSERT_TRUE(goes_on_syncing());
  agent.signal(SIGHUP);
  EXPECT_TRUE(goes_on_syncing());
  agent.signal(SIGTERM);
  EXPECT_EQ(agent.wait_for(kPatience).value_or(Exit{.code = -1}).code, 0);
}

TEST_F(Stalls, AConfigurationWhoseDiskHangs) {
  Running agent(argv);
  ASSERT_TRUE(goes_on_syncing());
  rename(fifo, Path(*std::next(std::ranges::find(argv, "--config"))));
  agent.child().signal(SIGHUP);
  EXPECT_TRUE(goes_on_syncing());
  agent.child().signal(SIGTERM);
  EXPECT_EQ(agent.finish().code, 0);
}

}  // namespace
}  // namespace sc::test
