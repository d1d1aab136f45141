// An expected failure must excuse what it names and nothing else, and fail once it passes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "sim/simulation.h"
#include "sim/swarm.h"

namespace sc::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CutOffSite : public testing::Test {
 protected:
  CutOffSite() {
    scenario.duration = 60s;
    scenario.faults[0].lasts = 30s;
  }
  std::vector<std::string> failures() const { return simulate(scenario).failures; }

  Scenario scenario =
      load_scenario(SOURCE_DIR "/tests/sim/faults/scopes/site-cut-off.toml").value();
};

TEST_F(CutOffSite, FailsTheLimitOfItsOwnScopeUnlessThatIsExpected) {
  const Report report = simulate(scenario);
  EXPECT_THAT(report.failures, IsEmpty());
  EXPECT_THAT(report.notes, Contains(HasSubstr("cut-off-scope")));
  EXPECT_GT(report.scopes.back().half_width.headline, 5);
  scenario.expect = {.site_headline_half_width = 5ms};
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("site_headline_half_width_ms = 5, but")));
}

TEST_F(CutOffSite, FailsIfItIsExpectedToBeTooWideAndIsNot) {
  scenario.faults[0].lasts = 5s;
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("too_wide names cut-off-scope")));
}

TEST_F(CutOffSite, ExcusesNoOtherSite) {
  scenario.expect.site_headline_half_width = 50us;
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("half_width_ms = 0.05, but the run had 0.")));
}

TEST_F(CutOffSite, ExcusesNoRefusal) {
  scenario.settings.refuse = 8ms;
  EXPECT_THAT(failures(), Contains("site_headline_half_width_ms = 5, but the run had inf"));
}

TEST_F(CutOffSite, IsBoundUnderTheLeewayToo) {
  scenario.expect = {.max_half_width = 19ms, .leeway = true, .network_limit = true};
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("known defect cut-off-scope")));
  scenario.expect.too_wide = {KnownWidth::cut_off_scope};
  EXPECT_THAT(failures(), IsEmpty());
}

// The bystanders reach 4.5 ms.
TEST(KnownWidths, NeverExcuseTheScenariosOwnLimitWhereNoFaultHasHit) {
  Scenario scenario =
      load_scenario(SOURCE_DIR "/tests/sim/faults/steering/longer-route-widens-other-sites.toml")
          .value();
  scenario.expect.max_half_width = 4ms;
  EXPECT_THAT(simulate(scenario).failures, Contains(HasSubstr("with steered servers in reach")));
}

// The swarm passes every known kind, so some file must fail once one is mended.
TEST(KnownWidths, EachHasAScenarioThatExpectsIt) {
  std::set<KnownWidth> expected;
  for (const auto& file :
       std::filesystem::recursive_directory_iterator(SOURCE_DIR "/tests/sim/faults")) {
    if (file.path().extension() != ".toml") continue;
    const Scenario scenario = load_scenario(file.path()).value();
    expected.insert(scenario.expect.too_wide.begin(), scenario.expect.too_wide.end());
  }
  EXPECT_EQ(expected.size(), kKnownWidths.size());
}

TEST(KnownWidths, TheSwarmTellsWrongAnswersFromWidths) {
  const auto failures = [](const char* file) {
    return simulate(load_scenario(fmt::format(SOURCE_DIR "/tests/cases/assumptions/{}.toml", file))
                        .value())
        .failures;
  };
  EXPECT_TRUE(is_wrong_answer(failures("unmasked-server-jumps").at(0)));
  EXPECT_FALSE(is_wrong_answer(failures("sites-twenty-ms-apart").at(0)));
}

}  // namespace
}  // namespace sc::lab
