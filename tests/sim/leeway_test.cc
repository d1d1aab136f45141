// The leeway must excuse what the faults force, and end with them.

#include "sim/leeway.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr NodeId kHost = 5;

Scenario scenario_with(const std::string& more) {
  return parse_scenario("duration_s = 30\nsite = [{name = 'a', servers = 5, hosts = 4}]\n" + more,
                        "test.toml")
      .value();
}

// Plays faults on five servers, with no product: frames commit whenever they are due.
class Model {
 public:
  void begin(const Fault& fault, const std::vector<NodeId>& targets) {
    tell({&fault, now_, {}, targets});
  }
  void end(const Fault& fault, const std::vector<NodeId>& targets) {
    tell({&fault, now_, now_, targets});
  }
  void run(Duration length) {
    for (const RunTime until = now_ + length; now_ < until;) {
      leeway_.advance(now_ += 10ms, last_frame_, false);
      if (leeway_.obstacle().empty()) last_frame_ = now_;
    }
  }
  void suffer(const Fault& fault, const std::vector<NodeId>& targets, Duration length) {
    begin(fault, targets);
    run(length);
    end(fault, targets);
  }

  void dismiss(const std::vector<NodeId>& servers) {
    for (const NodeId id : servers) situation_.nodes[id].member = false;
    leeway_.on_situation(now_, situation_);
  }
  void recover(const std::vector<NodeId>& given_up) {
    begin({.action = Action::recover}, {});
    dismiss(given_up);
  }

  std::string obstacle() const { return std::string{leeway_.obstacle()}; }
  double extra_ms() const { return to_ms(leeway_.of(kHost)); }

 private:
  void tell(const Strike& strike) {
    leeway_.on_strike(0, strike);
    for (const NodeId id : strike.targets)
      situation_.nodes[id].up = strike.fault->action != Action::kill || strike.ended;
    leeway_.on_situation(now_, situation_);
  }

  Scenario scenario_ = scenario_with("");
  std::vector<Node> nodes_ = draw_nodes(scenario_);
  Situation situation_ = calm_situation(scenario_, nodes_);
  Leeway leeway_{scenario_, nodes_, {0, 1, 2}};
  RunTime now_{};
  RunTime last_frame_{};
};

Fault kill(bool reboot) { return {.action = Action::kill, .reboot = reboot}; }

TEST(Leeway, AMinoritysFaultsExcuseNothing) {
  for (const Fault& fault : {kill(true), Fault{.action = Action::bad_disk}}) {
    Model model;
    model.suffer(fault, {0, 1}, 10s);
    EXPECT_EQ(model.obstacle(), "");
    EXPECT_EQ(model.extra_ms(), 0);
  }
}

TEST(Leeway, SlowDisksAloneExcuseNothing) {
  Model model;
  model.run(1s);
  model.suffer({.action = Action::slow_disk, .fsync = 1s}, {0, 1, 2, 3, 4}, 10s);
  EXPECT_EQ(model.obstacle(), "");
  EXPECT_EQ(model.extra_ms(), 0);
}

TEST(Leeway, ALostMajorityExcusesTheDriftUntilTheGraceEnds) {
  Model model;
  model.suffer(kill(false), {0, 1, 2}, 10s);
  EXPECT_THAT(model.obstacle(), HasSubstr("no majority"));
  EXPECT_NEAR(model.extra_ms(), 3.5, 0.01);
  model.run(3100ms);
  EXPECT_EQ(model.extra_ms(), 0);
}

TEST(Leeway, FailingDisksExcuseFramesOnlyPastTheSavedHorizon) {
  Model model;
  const Fault fault{.action = Action::bad_disk};
  model.run(1s);
  model.begin(fault, {0, 1, 2});
  model.run(2s);
  EXPECT_EQ(model.obstacle(), "");
  model.run(1s);
  EXPECT_THAT(model.obstacle(), HasSubstr("disks fail"));
  model.end(fault, {0, 1, 2});
  model.run(3100ms);
  EXPECT_EQ(model.extra_ms(), 0);
}

TEST(Leeway, APowerCutLeavesOnlyWhatTheHorizonRanAheadAndThatFades) {
  Model model;
  model.suffer(kill(true), {0, 1, 2, 3}, 60s);
  model.run(6s);
  EXPECT_NEAR(model.extra_ms(), 1.9, 0.1);
  model.run(40s);
  EXPECT_EQ(model.extra_ms(), 0);
}

TEST(Leeway, RecoverCostsNothingIfTheSurvivorsMeetEveryMajority) {
  Model model;
  model.dismiss({4});
  model.run(5s);
  model.begin(kill(false), {0, 1});
  model.run(300s);
  model.recover({0, 1});
  model.run(3100ms);
  EXPECT_EQ(model.extra_ms(), 0);
}

TEST(Leeway, RecoverOfASmallerRemnantLeavesTheWholeOutage) {
  Model model;
  model.begin(kill(false), {0, 1, 3});
  model.run(100s);
  model.recover({0, 1, 3});
  model.run(4s);
  EXPECT_NEAR(model.extra_ms(), 36 + 10, 0.5);
}

TEST(Leeway, NoRestartProlongsTheWaitForAnEra) {
  Model model;
  model.suffer(kill(true), {0, 1, 2, 3, 4, 5, 6, 7, 8}, 1s);
  model.run(900s);
  model.suffer(kill(false), {0, 1, 2}, 1s);
  model.run(100s);
  EXPECT_THAT(model.obstacle(), HasSubstr("old spans"));
  model.run(50s);
  EXPECT_EQ(model.obstacle(), "");
  model.run(7s);
  EXPECT_EQ(model.extra_ms(), 0);
}

TEST(Leeway, ALiarExcusesWidthOnlyUntilAThirdServerDecides) {
  const Fault lie{.action = Action::jump, .clock = WhichClock::all, .by = 1s};
  Model among_five;
  among_five.suffer(lie, {0}, 10ms);
  among_five.run(10s);
  EXPECT_EQ(among_five.extra_ms(), 0);

  Model among_two;
  among_two.dismiss({3, 4});
  among_two.begin(kill(false), {2});
  among_two.run(5s);
  among_two.suffer(lie, {0}, 10ms);
  among_two.run(10s);
  EXPECT_NEAR(among_two.extra_ms(), 3.5, 0.01);
  among_two.end(kill(false), {2});
  among_two.run(80s);
  EXPECT_EQ(among_two.extra_ms(), 0);
}

TEST(Leeway, ALoneSurvivorsPeerOwesOnlyWhatTheHostsHadDrifted) {
  for (const Duration outage : {0s, 10s}) {
    Model model;
    model.dismiss({2, 3, 4});
    model.run(5s);
    model.suffer(kill(false), {0, 1}, outage);
    model.run(100ms);
    model.suffer({.action = Action::jump, .clock = WhichClock::counter, .by = 1s}, {0}, 10ms);
    model.run(3100ms);
    EXPECT_NEAR(model.extra_ms(), to_seconds(outage) * 0.35, 0.1);
  }
}

TEST(Leeway, RebootedServersWaitAMinuteAtMostForAHost) {
  Model model;
  model.begin(kill(false), {5, 6, 7, 8});
  model.suffer(kill(true), {0, 1, 2}, 1s);
  model.run(59s);
  EXPECT_THAT(model.obstacle(), HasSubstr("no host"));
  model.run(2s);
  EXPECT_EQ(model.obstacle(), "");
}

// The slow polls stand for a fault that widens every host.
TEST(Leeway, ACutExcusesWidthOnlyIfNoSiteCanRelayTime) {
  const auto failures = [](int killed) {
    return simulate(parse_scenario(fmt::format(R"(duration_s = 20
      site = [{{name = "a", servers = 3, hosts = 3}}, {{name = "b", servers = 3}}, {{name = "c", servers = 3}}]
      link = [{{between = ["a", "b"], delay_ms = 1}}, {{between = ["a", "c"], delay_ms = 1}},
              {{between = ["b", "c"], delay_ms = 1}}]
      settings = {{poll_ms = 30000}}
      expect = {{leeway = true, max_half_width_ms = 3}}
      fault = [{{at_s = 0, do = "kill", target = "servers:{}@c"}},
               {{at_s = 0, do = "cut", between = ["a", "b"]}}])",
                                               killed),
                                   "test.toml")
                        .value())
        .failures;
  };
  EXPECT_THAT(failures(1), Contains(HasSubstr("max_half_width_ms")));
  EXPECT_THAT(failures(2), IsEmpty());
}

TEST(Leeway, RebootedServersMakeNoMajority) {
  Model model;
  model.begin(kill(false), {0});
  model.suffer(kill(true), {1, 2}, 1s);
  model.run(5s);
  EXPECT_THAT(model.obstacle(), HasSubstr("vouch"));
}

// The slow polls stand for a fault that widens the anchored site's hosts.
TEST(Leeway, ALossInASiteWithoutAnAnchorExcusesNoOther) {
  const Report report = simulate(parse_scenario(R"(duration_s = 60
    site = [{name = "a", servers = 5, hosts = 4}, {name = "b", servers = 1}]
    link = [{between = ["a", "b"], delay_ms = 8}]
    settings = {anchor_sites = ["a"], poll_ms = 30000}
    expect = {leeway = true, max_half_width_ms = 5}
    fault = [{at_s = 1, do = "kill", target = "servers:1@b", reboot = true, for_s = 1}])",
                                                "test.toml")
                                     .value());
  EXPECT_THAT(report.failures, Contains(HasSubstr("max_half_width_ms")));
}

// A product that is slow to take over, as this setting makes it, has no excuse.
TEST(Leeway, ASlowTakeoverFailsTheRun) {
  const auto failures = [](int takeover_ms) {
    return simulate(scenario_with(fmt::format(R"(settings = {{takeover_ms = {}}}
      expect = {{leeway = true, max_stall_s = 3, max_half_width_ms = 0.6}}
      fault = [{{at_s = 1, do = 'kill', target = 'servers:3', for_s = 5}},
               {{at_s = 20, do = 'kill', target = 'steerer'}}])",
                                              takeover_ms)))
        .failures;
  };
  EXPECT_THAT(failures(250), IsEmpty());
  EXPECT_THAT(failures(5000), Contains(HasSubstr("max_stall_s")));
  EXPECT_THAT(failures(5000), Contains(HasSubstr("max_half_width_ms")));
}

}  // namespace
}  // namespace sc::lab
