#include "judge/claims.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sc::lab {
namespace {

using enum Event::Kind;

class Claims : public testing::Test {
 protected:
  void play(std::initializer_list<std::pair<NodeId, Event::Kind>> steps, ScopeId site = 1) {
    for (const auto& [server, kind] : steps)
      check.on_event(server, now += 1ms, {.kind = kind, .scope = {Scope::site, site}});
  }

  std::vector<Node> nodes{{.name = "s1"}, {.name = "s2"}};
  ClaimCheck check{nodes};
  RunTime now{};
};

TEST_F(Claims, APausedSteererMayLearnOfItsCommitLate) {
  play({{0, scope_probed}, {0, scope_claimed}});
  play({{1, scope_probed}, {1, scope_claimed}, {1, scope_committed}, {0, scope_committed}});
  EXPECT_THAT(check.violations(), testing::IsEmpty());
}

TEST_F(Claims, AFrameFromReportsThatAnotherHasOvertakenMustNotCommit) {
  play({{0, scope_probed}});
  play({{1, scope_probed}, {1, scope_claimed}, {1, scope_committed}, {0, scope_claimed}});
  EXPECT_THAT(check.violations(), testing::IsEmpty());
  EXPECT_EQ(check.steerer({Scope::site, 1}), 1);
  play({{0, scope_committed}});
  EXPECT_THAT(check.violations(), testing::ElementsAre(testing::HasSubstr("s1 and s2")));
}

TEST_F(Claims, ScopesOweEachOtherNothing) {
  play({{0, scope_probed}});
  play({{1, scope_probed}, {1, scope_claimed}, {1, scope_committed}}, 2);
  play({{0, scope_claimed}, {0, scope_committed}});
  EXPECT_THAT(check.violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace sc::lab
