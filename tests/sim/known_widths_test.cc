// An expected failure must excuse what it names and nothing else, and fail once it passes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"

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

}  // namespace
}  // namespace sc::lab
