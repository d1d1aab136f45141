// An expected failure must excuse what it names and nothing else, and fail once it passes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "judge/severity.h"
#include "sim/simulation.h"

namespace sc::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class LiarInAPair : public testing::Test {
 protected:
  std::vector<std::string> failures() const { return simulate(scenario).failures; }

  Scenario scenario =
      load_scenario(SOURCE_DIR "/tests/sim/faults/liars/liar-in-a-pair-keeps-its-site-wide.toml")
          .value();
};

TEST_F(LiarInAPair, FailsUnlessThatIsExpected) {
  EXPECT_THAT(simulate(scenario).notes, Contains(HasSubstr("liar-in-a-pair")));
  scenario.expect.too_wide.clear();
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("known defect liar-in-a-pair")));
}

TEST_F(LiarInAPair, FailsIfItIsExpectedToBeTooWideAndIsNot) {
  scenario.faults.clear();
  EXPECT_THAT(failures(), ElementsAre(HasSubstr("too_wide names liar-in-a-pair")));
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
  EXPECT_EQ(severity_of(failures("unmasked-server-jumps").at(0)), Severity::wrong);
  EXPECT_EQ(worst_of(failures("sites-twenty-ms-apart")), Severity::limit);
}

}  // namespace
}  // namespace sc::lab
