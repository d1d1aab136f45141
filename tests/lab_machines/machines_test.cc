#include <gmock/gmock.h>

#include "machines/checker.h"
#include "machines/verdict.h"
#include "platform/os/udp.h"
#include "support/test_cluster.h"

namespace sc::lab {
namespace {

using testing::HasSubstr;

constexpr Era kEra{1, 100, 150, 250ms};
constexpr ClusterTime kStart{1000h};

Span around(Duration time, Duration half = 1ms) {
  return Span{kStart + time, kStart + time}.padded(half);
}

TEST(MachineChecker, CatchesAReadBelowAnotherMachinesEarlierOne) {
  MachineChecker checker(kEra);
  checker.on_chain(kStart + 900us);
  checker.on_read(0s, 1us, around(0s));
  EXPECT_EQ(checker.record().order_violations, 0);
  EXPECT_EQ(checker.record().chain_slack, 100us);
  checker.on_chain(kStart + 1100us);
  checker.on_read(2us, 3us, around(0s));
  EXPECT_EQ(checker.record().order_violations, 1);
}

TEST(MachineChecker, CatchesTimeThatOutrunsTheMachinesClock) {
  MachineChecker checker(kEra);
  checker.on_read(0s, 1us, around(0s));
  checker.on_read(10s, 10s + 1us, around(10s + 5ms));
  EXPECT_EQ(checker.record().rate_violations, 0);
  checker.on_read(11s, 11s + 1us, around(11s + 8ms));
  EXPECT_EQ(checker.record().rate_violations, 1);
  EXPECT_EQ(checker.record().order_violations, 0);
}

TEST(MachineChecker, CatchesAReadThatIsNotAboveAStampWhoseWaitHasEnded) {
  MachineChecker checker(kEra);
  checker.on_commit_wait(kStart + 1ms, 2ms);
  checker.on_read(0s, 1us, around(0s));
  EXPECT_EQ(checker.record().order_violations, 1);
}

// Two seconds, with a sound read in the first.
ScopeRecord ending_with(const std::optional<Span>& span) {
  MachineChecker checker(kEra);
  checker.on_read(0s, 1us, around(0s));
  checker.end_second();
  checker.on_read(1s, 1s + 1us, span);
  checker.end_second();
  return checker.record();
}

MachineRecord sound_machine() {
  return {.site = "east",
          .first_second = 100,
          .requests = {0, 0},
          .scopes = {{ending_with(around(1s))}}};
}

TEST(Verdict, AWideOrRefusingSiteFailsInAnyScopeUnlessAFaultExcusesIt) {
  for (const Scope scope : kScopes) {
    for (const auto& bad : {std::optional{around(1s, 6ms)}, std::optional<Span>{}}) {
      MachineRecord record = sound_machine();
      record.scopes[scope] = ending_with(bad);
      EXPECT_FALSE(judge_machines({record}, {}, 5ms).passed);
      EXPECT_FALSE(judge_machines({record}, {{"west", 101, 101}}, 5ms).passed);
      EXPECT_TRUE(judge_machines({record}, {{"east", 101, 101}}, 5ms).passed);
      EXPECT_FALSE(judge_machines({record, record}, {{"east", 101, 101}}, 5ms).passed)
          << "machines that exchanged no message prove no order";
    }
  }
}

TEST(Verdict, DisorderInANarrowerScopeCountsUnderTheSameKeyAndIsNeverExcused) {
  MachineRecord record = sound_machine();
  record.scopes[Scope::site] = ending_with(around(-1s));
  const FleetVerdict verdict = judge_machines({record}, {{"east", 100, 101}}, 5ms);
  EXPECT_FALSE(verdict.passed);
  EXPECT_EQ(verdict.worst, Severity::wrong);
  EXPECT_THAT(verdict.json, HasSubstr(R"("order_violations":1)"));
}

TEST(Verdict, OnlyMachinesThatShareAScopeMustExchangeMessagesInIt) {
  MachineRecord one = sound_machine();
  one.scopes.cluster().chains = 1;
  one.scopes[Scope::site] = ending_with(around(1s));
  MachineRecord two = one;
  EXPECT_FALSE(judge_machines({one, two}, {}, 5ms).passed);
  ++two.scopes[Scope::site].id;
  EXPECT_TRUE(judge_machines({one, two}, {}, 5ms).passed);
}

TEST(Machines, TwoOfThemRunOnALiveCluster) {
  const test::TestCluster cluster;
  const test::TempFolder folder;
  const test::Words agent = cluster.node("h1").at("argv");
  const std::string config = *std::next(std::ranges::find(agent, "--config"));
  const auto ports = test::must(free_server_addresses(Address::v4(0x7f000001, 0), 2));
  const std::string lab = test::program("spanclock-lab");
  const auto machine = [&](size_t n) {
    return test::Words{lab,
                       "machine",
                       "--config",
                       config,
                       "--hosts",
                       "3",
                       "--stamps-per-s",
                       "2000",
                       "--drift-ppm",
                       "50",
                       "--site-scope",
                       "--seconds",
                       "5",
                       "--listen",
                       ports[n].text(),
                       "--peer",
                       ports[1 - n].text(),
                       "--record",
                       folder / std::to_string(n)};
  };
  test::Running first(machine(0));
  const test::Ran second = test::run(machine(1));
  ASSERT_EQ(second.code, 0) << second;
  ASSERT_EQ(first.finish().code, 0);
  const test::Ran verdict =
      test::run({lab, "verdict", folder / "0", folder / "1", "--max-half-width-ms", "250"});
  EXPECT_EQ(verdict.code, 0) << verdict;
  EXPECT_THAT(verdict.out, HasSubstr("cleared by"));
  EXPECT_THAT(verdict.out, HasSubstr("commit wait: median"));
  EXPECT_THAT(verdict.out, HasSubstr("site scope"));
}

}  // namespace
}  // namespace sc::lab
