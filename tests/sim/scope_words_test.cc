#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

TEST(ScopeWords, AHostThatSurvivedRefutesTheWordThatNoneDid) {
  // With their disks the servers go on by ties, and without them they wait for an era.
  for (const DiskFate disk : {DiskFate::kept, DiskFate::empty}) {
    Scenario scenario =
        load_scenario(SOURCE_DIR
                      "/tests/sim/faults/scopes/site-vouched-for-after-losing-power.toml")
            .value();
    scenario.faults[0].target = {
        .kind = Target::Kind::nodes, .servers = {1, 2, 3}, .hosts = {1, 2, 3}};
    scenario.faults[0].disk = disk;
    scenario.faults[1].word = Word::hosts_gone_walls_right;
    std::ostringstream trace;
    const Report report = simulate(scenario, {.trace = &trace});
    EXPECT_GT(report.reads_checked, 0U);
    EXPECT_EQ(report.order_violations, 0U);
    EXPECT_EQ(report.growth_violations, 0U);
    EXPECT_EQ(report.overwide_reads, 0U);
    EXPECT_EQ(report.epoch_violations, 0U);
    const char* refusal = disk == DiskFate::kept ? "hosts that kept it" : "has survived";
    EXPECT_TRUE(trace.str().find(refusal) != std::string::npos);
  }
}

}  // namespace
}  // namespace sc::lab
