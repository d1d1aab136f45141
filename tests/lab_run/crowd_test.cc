// The benchmark of a million hosts, at a small size.

#include <gmock/gmock.h>

#include "lab.h"
#include "rig/network.h"
#include "run/timer_wheel.h"
#include "support/late.h"

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// At this drift bound, 2.1%, a second without a sync dwarfs any delay that load adds.
constexpr const char* kTwoSites = R"(
duration_s = 5
settings = {oscillator_ppm = 6000, slew_ppm = 9000}
site = [{name = "a", servers = 4, hosts = 300}, {name = "b", servers = 3, hosts = 200}]
link = [{between = ["a", "b"], delay_ms = [0.2, 0.2]}]
clocks = {drift_ppm = 6000, pattern = "extremes"}
load = {stamps_per_s = 10000, zipf = 1.1, commit_wait_percent = 1}
)";

class CrowdBy : public Lab, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (!GetParam()) return;
    if (const auto why = test::Network::forbidden()) GTEST_SKIP() << *why;
    flags.emplace_back("--xdp");
  }

  Words flags{"--crowd"};
};

TEST_P(CrowdBy, KeepsSyncingThroughACrashAndALostAnchor) {
  ASSERT_EQ(run(std::string(kTwoSites) + R"(
    fault = [{at_s = 0.5, do = "kill", target = "steerer", for_s = 1},
             {at_s = 2, do = "kill", target = "anchor@a"}])",
                flags),
            0)
      << output();
  EXPECT_EQ(report["faults"].size(), 2);
  EXPECT_GE(figure("/takeovers"), 1);
  EXPECT_EQ(figure("/processes"), 7);
  EXPECT_EQ(figure("/healthy_refusals"), 0);
  EXPECT_GT(figure("/reads_checked"), 500 * 5 * 5);
  EXPECT_GT(figure("/requests_per_s/mean"), 500 * 2);
  for (const char* site : {"a", "b"})
    EXPECT_LT(figure(fmt::format("/sites/{}/series/max_of_all/4", site)), 50) << kLate << site;
}

// The round trip bears the floor out, so no node can tell that one direction is far quicker.
TEST_P(CrowdBy, HasItsWrongReadsFound) {
  EXPECT_EQ(run(R"(
    duration_s = 6
    settings = {oscillator_ppm = 6000, slew_ppm = 9000, poll_ms = 50}
    site = [{name = "a", servers = 3, hosts = 20}, {name = "b", servers = 3, hosts = 20}]
    link = [{between = ["a", "b"], delay_ms = [1, 59], floor_ms = 29}])",
                flags),
            4)
      << output();
  EXPECT_GT(figure("/order_violations"), 0) << output();
}

INSTANTIATE_TEST_SUITE_P(Xdp, CrowdBy, testing::Bool());

TEST_F(Lab, ACrowdRefusesFaultsThatItCannotImpose) {
  EXPECT_EQ(run(std::string(kTwoSites) + R"(fault = [{at_s = 1, do = "kill", target = "site:b"}])",
                {"--crowd"}),
            2);
  EXPECT_THAT(output(), HasSubstr("--crowd can't play the kill at 1 s"));
}

TEST(TimerWheel, RingsEachHostOnceAtItsLastTime) {
  TimerWheel wheel(4, 1h);
  const auto rung_by = [&](Duration now) {
    std::vector<NodeId> all;
    for (std::vector<NodeId> step; wheel.take_step(now, step);)
      all.insert(all.end(), step.begin(), step.end());
    return all;
  };
  wheel.set(0, 1h + 10ms);
  wheel.set(1, 1h + 10ms + 2048ms);  // a whole turn after that
  for (const Duration due : {20ms, 5ms, 20ms}) wheel.set(2, 1h + due);
  wheel.set(3, 0s);
  EXPECT_THAT(rung_by(1h + 10ms - 1ns), ElementsAre(3));
  EXPECT_THAT(rung_by(1h + 11ms), ElementsAre(0));
  EXPECT_THAT(rung_by(1h + 2s), ElementsAre(2));
  EXPECT_THAT(rung_by(1h + 3s), ElementsAre(1));
  EXPECT_THAT(rung_by(1h + 9s), IsEmpty());
}

}  // namespace
}  // namespace sc::lab
