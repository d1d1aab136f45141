#include "programs/cli/stopping.h"

#include <gtest/gtest.h>

namespace sc::cli {
namespace {

using enum Spare::Verdict;

ClusterView all_ready() {
  ClusterView view;
  for (const char* name : {"e1", "e2", "e3", "w1", "w2"}) {
    view.roster.members.push_back({name, name[0] == 'e' ? "east" : "west"});
    view.statuses[id_of(name)] = {
        .id = id_of(name), .standing = Standing::following, .steerer = id_of("e1"), .span = Span{}};
  }
  return view;
}

TEST(Stopping, AServerIsNeededWhileAnyOtherIsNotReady) {
  EXPECT_EQ(judge_stopping(all_ready(), "e2").verdict, in_turn);
  const std::vector<void (*)(ClusterView&)> faults{
      [](ClusterView& view) { view.statuses.erase(id_of("w1")); },
      [](ClusterView& view) { view.statuses[id_of("w1")].standing = Standing::catching_up; },
      [](ClusterView& view) { view.statuses[id_of("w1")].span.reset(); },
      [](ClusterView& view) { view.statuses[id_of("w1")].steerer = 0; },
      [](ClusterView& view) { view.statuses[id_of("w1")].wait.emplace(); }};
  for (const auto fault : faults) {
    ClusterView view = all_ready();
    fault(view);
    EXPECT_EQ(judge_stopping(view, "e2").verdict, needed);
    EXPECT_EQ(judge_stopping(view, "e2").lacking, "w1");
    EXPECT_EQ(judge_stopping(view, "w1").verdict, yes);
    EXPECT_EQ(judge_stopping(view, "removed").verdict, yes);
    view.statuses.erase(id_of("e2"));
    EXPECT_EQ(judge_stopping(view, "e2").verdict, of_no_use);
  }
}

TEST(Stopping, AServerIsNeededIfNoOtherReachesAMajority) {
  ClusterView view = all_ready();
  view.statuses[id_of("w1")].unheard = {id_of("e2"), id_of("e3")};
  EXPECT_EQ(judge_stopping(view, "e1").verdict, in_turn);
  view.statuses[id_of("w2")].unheard = {id_of("e2"), id_of("e3")};
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);
  EXPECT_EQ(judge_stopping(view, "e2").verdict, in_turn);
  EXPECT_NE(summarize_warnings(view).front().find("no majority is left if e1 stops"),
            std::string::npos);
}

TEST(Stopping, AServerThatIsNotReadyIsNeededForItsSeatWhileAnotherIsSilent) {
  ClusterView view = all_ready();
  for (auto& [id, status] : view.statuses) status.steerer = 0;
  view.statuses.erase(id_of("w1"));
  EXPECT_EQ(judge_stopping(view, "e2").verdict, of_no_use);
  view.statuses.erase(id_of("w2"));
  EXPECT_EQ(judge_stopping(view, "e2").verdict, needed);
  view.statuses[id_of("e2")].standing = Standing::catching_up;
  EXPECT_EQ(judge_stopping(view, "e2").verdict, of_no_use);
}

TEST(Stopping, ServersThatAreNotReadyGiveUpTheirSeatsInTurn) {
  ClusterView view = all_ready();
  for (auto& [id, status] : view.statuses) status.wait.emplace();
  view.statuses.erase(id_of("w1"));
  EXPECT_EQ(judge_stopping(view, "e2").verdict, of_no_use);
  EXPECT_TRUE(judge_stopping(view, "e2").takes_turns());
  EXPECT_FALSE(judge_stopping(view, "w1").takes_turns());
}

TEST(Stopping, NeitherOfTwoCanBeSparedButALoneServerHasNothingToWaitFor) {
  ClusterView view = all_ready();
  view.roster.members.resize(2);
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);
  view.roster.members.resize(1);
  EXPECT_EQ(judge_stopping(view, "e1").verdict, in_turn);
}

TEST(Stopping, NeitherOfTheLastTwoThatGiveTimeCanBeSpared) {
  ClusterView view = all_ready();
  view.roster.settings.feature_level = kDeclaredSitesLevel;
  EXPECT_EQ(judge_stopping(view, "w1").verdict, in_turn);
  view.roster.members.erase(view.roster.members.begin() + 1, view.roster.members.begin() + 3);
  EXPECT_EQ(judge_stopping(view, "w1").verdict, needed);
  EXPECT_EQ(judge_stopping(view, "e1").verdict, in_turn);
  view.roster.settings.unmasked_sites = {"east"};
  EXPECT_EQ(judge_stopping(view, "w1").verdict, in_turn);
  view.roster.settings.unmasked_sites = {"west"};
  EXPECT_EQ(judge_stopping(view, "w1").verdict, in_turn);
}

TEST(Stopping, AServerThatIsNotReadyIsStillNeededAsALinkOrAsOneOfTwo) {
  ClusterView view = all_ready();
  view.statuses[id_of("e1")].wait.emplace();
  view.statuses[id_of("w1")].unheard = {id_of("e2"), id_of("e3")};
  EXPECT_EQ(judge_stopping(view, "e1").verdict, yes);
  view.statuses[id_of("w2")].unheard = {id_of("e2"), id_of("e3")};
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);
  view.statuses[id_of("e2")].wait.emplace();
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);

  view = all_ready();
  view.roster.members.resize(2);
  view.statuses[id_of("e1")].wait.emplace();
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);
  view.statuses[id_of("e1")].standing = Standing::catching_up;
  EXPECT_EQ(judge_stopping(view, "e1").verdict, yes);
}

TEST(Stopping, ASiteNeedsEachOfItsFewestSources) {
  ClusterView view = all_ready();
  view.roster.settings.feature_level = kDeclaredSitesLevel;
  EXPECT_FALSE(site_needs(view, "e1"));
  EXPECT_TRUE(site_needs(view, "w1"));
  view.statuses[id_of("w1")].wait.emplace();
  EXPECT_TRUE(site_needs(view, "w1"));
  view.statuses[id_of("w1")].span.reset();
  EXPECT_FALSE(site_needs(view, "w1"));
  view.roster.settings.unmasked_sites = {"west"};
  EXPECT_FALSE(site_needs(view, "w2"));
  view.roster.members.erase(view.roster.members.begin() + 3);
  EXPECT_TRUE(site_needs(view, "w2"));
  view.roster.settings.unmasked_sites.clear();
  EXPECT_FALSE(site_needs(view, "w2"));  // it only votes
}

TEST(Stopping, AServerWaitsUntilItsPeersHaveTheTimeOfTheirSite) {
  ClusterView view = all_ready();
  for (const char* name : {"e1", "e2"}) view.statuses[id_of(name)].scopes = {{Scope::site}};
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);
  EXPECT_EQ(judge_stopping(view, "e1").lacking, "e3");
  EXPECT_EQ(judge_stopping(view, "e3").verdict, in_turn);
  view.statuses[id_of("e3")].scopes = {{Scope::site}};
  EXPECT_EQ(judge_stopping(view, "e1").verdict, in_turn);
}

TEST(Stopping, OnlyARosterWithASteererShowsThatAServerIsNoMember) {
  ClusterView view = all_ready();
  EXPECT_EQ(judge_stopping(view, "newer").verdict, yes);
  for (auto& [id, status] : view.statuses) status.steerer = 0;
  EXPECT_EQ(judge_stopping(view, "newer").verdict, of_no_use);
}

TEST(Stopping, NoServerCanBeSparedWhileTheClusterIsSplit) {
  ClusterView view = all_ready();
  view.rival = Address::v4(1, 7340);
  EXPECT_EQ(judge_stopping(view, "e1").verdict, needed);
  EXPECT_EQ(judge_stopping(view, "of the other half").verdict, needed);
}

TEST(Stopping, EachHasItsTurnAndNoTwoTurnsAreClose) {
  const Roster roster = all_ready().roster;
  std::set<std::string> served;
  int64_t last = 0;
  for (int64_t second = 1000; second < 1030; ++second) {
    for (const Member& member : roster.members) {
      if (!has_turn(roster, member.name, ClusterTime{second * 1s})) continue;
      EXPECT_GE(second - std::exchange(last, second), 3);
      served.insert(member.name);
    }
  }
  EXPECT_EQ(served.size(), roster.members.size());
}

TEST(Stopping, SlowLooksMissNoTurn) {
  const Roster roster = all_ready().roster;
  for (Duration look = 0ms; look <= 2s; look += 100ms) {
    for (ClusterTime first{1000s}; first < ClusterTime{1015s}; first += 130ms) {
      ClusterTime now = first;
      while (!has_turn(roster, "e2", now)) {
        now += look + pause_for_turn(roster, "e2", now, look);
        ASSERT_LT(now - first, 16s + look);
      }
    }
  }
}

}  // namespace
}  // namespace sc::cli
