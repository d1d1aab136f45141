// Every read of UTC in these runs is checked against the true one.

#include <gmock/gmock.h>

#include "sim/simulation.h"
#include "support/basics.h"

namespace sc::lab {
namespace {

Scenario scenario(const std::string& name) {
  return test::must(load_scenario(SCENARIOS "/" + name + ".toml"));
}

double figure(const Report& report, std::string_view name) {
  return std::ranges::find(report.costs, name, &Figure::name)->value;
}

using UtcScenario = testing::TestWithParam<const char*>;

TEST_P(UtcScenario, Passes) {
  const Report report = simulate(scenario(GetParam()));
  EXPECT_TRUE(report.passed()) << to_text(report);
  EXPECT_GT(figure(report, "utc_reads_checked"), 20'000);
}

INSTANTIATE_TEST_SUITE_P(Simulated, UtcScenario,
                         testing::Values("liar", "reference-down", "three-sites", "liar-left-alone",
                                         "two-references", "leap-insert", "leap-delete",
                                         "all-smear", "lean", "lean-with-jitter", "new-era",
                                         "frozen-site"),
                         [](const auto& file) {
                           std::string name = file.param;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

TEST(Simulated, TimeLeansOnlyWithReferences) {
  Scenario without = scenario("lean");
  without.utc = {};
  EXPECT_THAT(simulate(without).failures,
              testing::ElementsAre(testing::HasSubstr("max_utc_offset")));
}

TEST(Simulated, ReferencesThatAllLieCostOrderNothing) {
  Scenario misled = scenario("liar");
  misled.utc = {.references = misled.utc.references};
  misled.expect.max_half_width = 300us;
  for (const std::string& server : misled.utc.references)
    misled.utc.faults.push_back({server, ReferenceFault::Kind::lie, 3s, 20s, 24h * 365});
  const Report report = simulate(misled);
  EXPECT_TRUE(report.passed()) << to_text(report);
  EXPECT_LT(figure(report, "utc_reads_checked"), 10'000);
}

}  // namespace
}  // namespace sc::lab
