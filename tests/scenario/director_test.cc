#include "scenario/director.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Servers 0 and 1 and hosts 3 and 4 are in site a; server 2 and host 5 in site b.
constexpr const char* kSites = R"(duration_s = 20
site = [{name = "a", servers = 2, hosts = 2}, {name = "b", servers = 1, hosts = 1}]
link = [{between = ["a", "b"], delay_ms = [1, 2]}]
)";

class Rehearsal : public Stage, public Audience {
 public:
  explicit Rehearsal(const std::string& more)
      : scenario_(parse_scenario(kSites + more, "a.toml").value()),
        nodes_(draw_nodes(scenario_)),
        director_(scenario_, nodes_, *this, *this) {}

  // What the stage was told since the last call.
  std::vector<std::string> play_until(RunTime end) {
    while (director_.next_due() <= end) director_.advance(now_ = director_.next_due());
    return std::exchange(calls_, {});
  }
  void recovered(const std::vector<NodeId>& members) { director_.on_recovered(now_, members); }
  const Situation& situation() const { return director_.situation(); }

  std::optional<NodeId> in_office = 0;
  std::vector<Strike> strikes;

 private:
  void note(std::string_view call, NodeId node, const auto& value) {
    calls_.push_back(fmt::format("{:g}: {} {} {}", to_seconds(now_), call, node, value));
  }
  std::optional<NodeId> steerer() override { return in_office; }
  std::optional<NodeId> anchor(SiteIndex site) override { return site + 1; }
  std::optional<NodeId> site_steerer(SiteIndex site) override { return site; }
  void kill(NodeId node) override { note("kill", node, "now"); }
  void start(NodeId node, DiskFate disk, bool reboot) override {
    note(reboot ? "reboot" : "start", node, static_cast<int>(disk));
  }
  void set_paused(NodeId node, bool paused) override { note("pause", node, paused); }
  void set_network(const Situation& /*situation*/) override { calls_.emplace_back("network"); }
  void jump(NodeId node, WhichClock /*clock*/, Duration by) override {
    note("jump", node, by / 1ms);
  }
  void set_drift(NodeId node, double ppm) override { note("drift", node, ppm + 0.0); }
  void set_storm(NodeId server, double rate) override { note("storm", server, rate); }
  void set_fsync(NodeId server, std::optional<Duration> takes) override {
    note("fsync", server, takes.value_or(0ms) / 1ms);
  }
  void set_member(NodeId server, bool member) override { note("member", server, member); }
  void apply_extra(const Fault& fault, std::optional<NodeId> node, bool begins) override {
    note(name_of(fault.action), node.value_or(99), begins);
  }
  void on_situation(RunTime /*now*/, const Situation& /*situation*/) override {}
  void on_strike(size_t number, const Strike& strike) override {
    strikes.resize(std::max(strikes.size(), number + 1));
    strikes[number] = strike;
  }

  Scenario scenario_;
  std::vector<Node> nodes_;
  Director director_;
  RunTime now_{};
  std::vector<std::string> calls_;
};

TEST(Director, ServersThatRecoverGivesUpAreNoMembersThoughNobodyIsAskedToRemoveThem) {
  Rehearsal run(R"(fault = [{at_s = 1, do = "kill", target = "servers:2@a", for_s = 3},
    {at_s = 2, do = "recover"}])");
  run.play_until(1s);
  EXPECT_THAT(run.play_until(5s),
              ElementsAre("2: recover 99 true", "4: start 0 0", "4: start 1 0"));
  EXPECT_FALSE(run.situation().nodes[0].member || run.situation().nodes[1].member);
  run.recovered({0, 2});
  EXPECT_TRUE(run.situation().nodes[0].member);
  EXPECT_FALSE(run.situation().nodes[1].member);
}

TEST(Director, ASeverCutsOnlyItsPairsUntilItEnds) {
  Rehearsal run(R"([[fault]]
    at_s = 1
    for_s = 2
    do = "sever"
    target = "nodes:s1,h3"
    peers = "nodes:s3"
    direction = "out")");
  EXPECT_THAT(run.play_until(1s), ElementsAre("network"));
  std::set<std::pair<NodeId, NodeId>> cut;
  for (NodeId pair = 0; pair < 36; ++pair) {
    if (!run.situation().passes(pair / 6, pair % 6)) cut.emplace(pair / 6, pair % 6);
  }
  EXPECT_THAT(cut, ElementsAre(std::pair(0, 2), std::pair(5, 2)));
  EXPECT_EQ(run.strikes[0].text, "sever nodes:s1,h3, out (s1, h3), peers nodes:s3 (s3)");
  EXPECT_THAT(run.play_until(3s), ElementsAre("network"));
  EXPECT_TRUE(run.situation().passes(0, 2));
}

TEST(Director, DrawnPeersAreNotTheTarget) {
  Rehearsal run(R"([[fault]]
    at_s = 0
    every_s = 1
    for_s = 0.5
    do = "sever"
    target = "servers:1@a"
    peers = "servers:1@a")");
  for (RunTime at = 0s; at < 20s; at += 1s) {
    run.play_until(at);
    EXPECT_FALSE(run.situation().passes(0, 1) || run.situation().passes(1, 0));
  }
}

TEST(Director, APartialFaultShiftsNoOtherFaultsTargets) {
  const std::string pauses =
      R"({at_s = 1, every_s = 1, for_s = 0.5, do = "pause", target = "hosts:1"}])";
  Rehearsal plain("fault = [" + pauses);
  Rehearsal capped(R"(fault = [{at_s = 0, do = "cap", target = "servers:1", packets_per_s = 1},)" +
                   pauses);
  capped.play_until(0s);
  EXPECT_EQ(capped.play_until(20s), plain.play_until(20s));
}

TEST(Director, RecoverGivesUpNobodyWhileAMajorityIsUpUntilTheClusterSaysSo) {
  Rehearsal run(
      R"(fault = [{at_s = 1, do = "kill", target = "site:b"}, {at_s = 2, do = "recover"}])");
  run.play_until(3s);
  EXPECT_TRUE(run.situation().nodes[2].member);
  run.recovered({0, 1});
  EXPECT_FALSE(run.situation().nodes[2].member);
}

TEST(Director, ASitesLiarIsAlwaysTheSameServer) {
  Rehearsal run(
      R"(fault = [{at_s = 0, do = "pause", target = "liar@a", for_s = 0.7, every_s = 0.5}])");
  run.play_until(20s);
  ASSERT_EQ(run.strikes.size(), 40U);
  for (const Strike& strike : run.strikes) EXPECT_EQ(strike.targets, run.strikes[0].targets);
  EXPECT_THAT(run.strikes[0].targets, ElementsAre(testing::Lt(2U)));
}

TEST(Director, ALiarCanBeLeftAloneOrCutOffWithItsRack) {
  Rehearsal run(R"(fault = [{at_s = 1, do = "pause", target = "others@a"},
    {at_s = 2, do = "isolate", target = "rack@a"}, {at_s = 3, do = "pause", target = "liar@a"},
    {at_s = 4, do = "lag", target = "frozen", delay_ms = 1}])");
  run.play_until(4s);
  const NodeId liar = run.strikes.at(2).targets.at(0);
  EXPECT_THAT(run.strikes[0].targets, ElementsAre(1 - liar));
  EXPECT_THAT(run.strikes[1].targets, ElementsAre(liar, testing::AnyOf(3U, 4U)));
  EXPECT_THAT(run.situation().lags, ElementsAre(Lag{{0, 1}, 1ms}));
}

TEST(Director, AServerCanBeCutOffFromOtherServersAloneOrFromHostsAlone) {
  Rehearsal run(R"(fault = [
    {at_s = 1, do = "isolate", target = "servers:1@b", from = "servers", for_s = 1},
    {at_s = 3, do = "isolate", target = "servers:1@b", from = "hosts"}])");
  run.play_until(1s);
  EXPECT_TRUE(run.situation().blocked(2, 0));
  EXPECT_FALSE(run.situation().blocked(2, 5));
  run.play_until(3s);
  EXPECT_FALSE(run.situation().blocked(0, 2));
  EXPECT_TRUE(run.situation().blocked(5, 2));
}

TEST(Director, AMachineIsOffUntilItsRebootEnds) {
  Rehearsal run(R"(fault = [{at_s = 1, do = "kill", target = "site:b", for_s = 9},
    {at_s = 2, do = "kill", target = "site:b", reboot = true, for_s = 1}])");
  for (const auto& [at, powered] : {std::pair{1s, true}, {2s, false}, {5s, false}, {10s, true}}) {
    run.play_until(at);
    EXPECT_EQ(run.situation().nodes[5].powered, powered) << at.count();
  }
}

TEST(Director, RepeatsAndUndoes) {
  Rehearsal run(R"(fault = [
    {at_s = 1, do = "kill", target = "anchor@b", for_s = 5, every_s = 5, until_s = 10}])");
  EXPECT_THAT(run.play_until(20s),
              ElementsAre("1: kill 2 now", "6: start 2 0", "6: kill 2 now", "11: start 2 0"));
  EXPECT_EQ(run.strikes.at(1).text, "kill anchor@b (s3)");
  EXPECT_EQ(run.strikes.at(1).ended, 11s);
}

TEST(Director, WaitsForTheNextSteerer) {
  Rehearsal run(R"(fault = [{at_s = 1, do = "kill", target = "steerer"},
                            {at_s = 1, do = "pause", target = "steerer", for_s = 1}])");
  EXPECT_THAT(run.play_until(2s), ElementsAre("1: kill 0 now"));
  run.in_office = 1;
  EXPECT_THAT(run.play_until(20s), ElementsAre("2.01: pause 1 true", "3.01: pause 1 false"));
}

TEST(Director, OverlappingFaultsHoldUntilTheLastEnds) {
  Rehearsal run(R"(fault = [
    {at_s = 1, do = "pause", target = "site:b", for_s = 9},
    {at_s = 2, do = "kill", target = "site:b", for_s = 2, disk = "old"},
    {at_s = 3, do = "kill", target = "site:b", for_s = 2, reboot = true}])");
  EXPECT_THAT(run.play_until(20s),
              ElementsAre("1: pause 2 true", "1: pause 5 true", "2: kill 2 now", "2: kill 5 now",
                          "5: reboot 2 2", "5: pause 2 true", "5: reboot 5 0", "5: pause 5 true",
                          "10: pause 2 false", "10: pause 5 false"));
}

TEST(Director, DrawsCountedTargetsAfreshAmongRunningNodes) {
  Rehearsal run(R"(fault = [{at_s = 0, do = "kill", target = "steerer"},
    {at_s = 1, do = "pause", target = "servers:1", for_s = 0.5, every_s = 1}])");
  run.play_until(20s);
  std::set<std::vector<NodeId>> chosen;
  for (size_t i = 1; i < run.strikes.size(); ++i) chosen.insert(run.strikes[i].targets);
  EXPECT_THAT(chosen, ElementsAre(ElementsAre(1), ElementsAre(2)));
}

TEST(Director, IsolatesATargetAsOneGroup) {
  Rehearsal run(R"(fault = [{at_s = 1, do = "isolate", target = "steerer-site", for_s = 1},
    {at_s = 3, do = "isolate", target = "steerer", direction = "in"}])");
  EXPECT_THAT(run.play_until(1s), ElementsAre("network"));
  EXPECT_FALSE(run.situation().blocked(0, 3));
  EXPECT_TRUE(run.situation().blocked(0, 2));
  EXPECT_TRUE(run.situation().blocked(5, 1));
  run.play_until(3s);
  EXPECT_FALSE(run.situation().blocked(0, 2));
  EXPECT_TRUE(run.situation().blocked(3, 0));
}

TEST(Director, ChangesLinksInTheNamedDirection) {
  Rehearsal run(R"(fault = [
    {at_s = 1, do = "cut", between = ["b", "a"], one_way = true, for_s = 2},
    {at_s = 2, do = "link", between = ["b", "a"], delay_ms = [7, 9], loss_percent = 5, for_s = 2}])");
  run.play_until(2s);
  EXPECT_EQ(run.situation().path(1, 0), (Path{7ms, 0ms, 1}));
  EXPECT_EQ(run.situation().path(0, 1), (Path{9ms, 0ms, 0.05}));
  run.play_until(4s);
  EXPECT_EQ(run.situation().path(1, 0), (Path{2ms}));
}

TEST(Director, PassesOnClockDiskAndLoadFaults) {
  Rehearsal run(R"(fault = [
    {at_s = 1, do = "jump", target = "steerer", clock = "wall", by_ms = -5, for_s = 1},
    {at_s = 3, do = "drift", target = "steerer", ppm = 900, for_s = 1},
    {at_s = 5, do = "storm", target = "site:a", requests_per_s = 100},
    {at_s = 6, do = "slow-disk", target = "steerer", fsync_ms = 40, for_s = 1},
    {at_s = 8, do = "rotate-keys"}])");
  EXPECT_THAT(
      run.play_until(20s),
      ElementsAre("1: jump 0 -5", "2: jump 0 5", "3: drift 0 900", "4: drift 0 0", "5: storm 0 50",
                  "5: storm 1 50", "6: fsync 0 40", "7: fsync 0 0", "8: rotate-keys 99 true"));
}

TEST(Director, AddsSparesAndUsesThemAgain) {
  Rehearsal run(
      R"(fault = [{at_s = 1, do = "add-server", site = "b", for_s = 1, every_s = 2, until_s = 3},
                            {at_s = 9, do = "remove-server", target = "steerer"}])");
  EXPECT_THAT(run.play_until(20s),
              ElementsAre("1: start 3 1", "1: member 3 true", "2: member 3 false",
                          "3: member 3 true", "4: member 3 false", "9: member 0 false"));
}

TEST(Director, FlipsOnlyUnderThatPattern) {
  EXPECT_THAT(Rehearsal("clocks = {drift_ppm = 50, pattern = 'extremes'}").play_until(20s),
              IsEmpty());
  const auto calls = Rehearsal("clocks = {drift_ppm = 50, pattern = 'flip'}").play_until(20s);
  EXPECT_GT(calls.size(), 20U);
  EXPECT_THAT(calls, testing::Each(testing::MatchesRegex(".*: drift . -?50")));
}

}  // namespace
}  // namespace sc::lab
