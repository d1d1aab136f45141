#include "tools/admin/view.h"

#include <gmock/gmock.h>

#include "tools/admin/expected.h"
#include "tools/admin/scopes.h"

namespace sc {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// e1 steers; e1 and w1 are anchors.
ClusterView two_sites() {
  ClusterView view;
  for (const char* name : {"e1", "e2", "e3", "w1", "w2", "w3"})
    view.roster.members.push_back({name, name[0] == 'e' ? "east" : "west"});
  for (const Member& member : view.roster.members) {
    view.statuses[member.id()] = {
        .id = member.id(),
        .standing = member.name == "e1" ? Standing::steering : Standing::following,
        .epoch = 4,
        .steerer = id_of("e1"),
        .span = Span{ClusterTime{0ms}, ClusterTime{8ms}},
        .scopes = {{Scope::site, member.site_id(), Span{}.padded(50us)}},
        .anchors = {{id_of("east"), id_of("e1")}, {id_of("west"), id_of("w1")}}};
    view.statuses[member.id()].steering = {
        {.key = {Scope::site, member.site_id()}, .steered = true}};
  }
  return view;
}

TEST(View, NamesNoRemedyForAScopeWhileTheClusterHasNoTimeEither) {
  ClusterView view = two_sites();
  view.roster.settings.feature_level = kOwnScopesLevel;
  for (auto& [id, status] : view.statuses) status.steering.front().steered = false;
  EXPECT_EQ(summarize_waits(view).size(), 2);
  for (auto& [id, status] : view.statuses) status.span.reset();
  EXPECT_TRUE(summarize_waits(view).empty());
}

TEST(View, SaysThatACutOffScopeWithNoFramesNeedsTheCluster) {
  ClusterView view = two_sites();
  view.roster.settings.feature_level = kBasePinsLevel;
  ServerStatus& steerer = view.statuses[id_of("w1")];
  steerer.steering.front().ticket = 1;
  steerer.wait = {"only 3 of 6 servers answer"};
  EXPECT_FALSE(wait_of(own_scopes(view).at(1)));
  for (auto& [id, status] : view.statuses) status.steering.front().steered = false;
  EXPECT_THAT(wait_of(own_scopes(view).at(1)).value().why, HasSubstr("can't start again"));
}

TEST(View, ASiteIsAsWideAsItsWidestServer) {
  ClusterView view = two_sites();
  EXPECT_THAT(summarize_warnings(view), testing::IsEmpty());
  view.statuses[id_of("e2")].span = Span{ClusterTime{0ms}, ClusterTime{12ms}};
  view.statuses[id_of("e2")].parts.hop = 2ms;
  const SiteSummary east = summarize_sites(view).at(0);
  EXPECT_EQ(east.half_width, 6ms);
  EXPECT_EQ(east.parts.hop, 2ms);
  EXPECT_EQ(east.anchors.at(0)->name, "e1");
  EXPECT_THAT(summarize_warnings(view), ElementsAre(HasSubstr("site east is wider")));
}

TEST(View, EachScopeIsHeldToItsOwnExpectedWidth) {
  ClusterView view = two_sites();
  view.statuses[id_of("e2")].span = Span{}.padded(50ms);
  EXPECT_TRUE(is_too_wide(view));
  view.roster.settings.expected_widths = {{"cluster", 60ms}};
  EXPECT_FALSE(is_too_wide(view));
  EXPECT_THAT(summarize_warnings(view), testing::IsEmpty());
  view.statuses[id_of("e2")].scopes.front().span = Span{}.padded(6ms);
  EXPECT_TRUE(is_too_wide(view));
  EXPECT_THAT(summarize_warnings(view),
              ElementsAre(HasSubstr("the scope of site east is wider than the expected 5 ms")));
}

TEST(View, NamesAPathThatDropsLargePackets) {
  ClusterView view = two_sites();
  view.statuses[id_of("e2")].drops_large_to = {id_of("w1")};
  EXPECT_THAT(summarize_warnings(view),
              ElementsAre(HasSubstr("large packets are dropped from e2 to w1;")));
  view.statuses[id_of("w1")].unheard = {id_of("e2")};
  EXPECT_THAT(summarize_warnings(view), ElementsAre(HasSubstr("the link is cut")));
}

TEST(View, NamesSilentServersAndWhatTheirSiteStillGives) {
  ClusterView view = two_sites();
  view.statuses.erase(id_of("w1"));
  EXPECT_THAT(summarize_warnings(view),
              ElementsAre("no answer from w1", HasSubstr("west gives time from only two")));
  view.statuses.erase(id_of("w2"));
  EXPECT_THAT(summarize_warnings(view), Contains(HasSubstr("site west gives no time")));
  EXPECT_FALSE(summarize_sites(view).at(1).unmasked);
  view.roster.settings.unmasked_sites = {"west"};
  EXPECT_THAT(summarize_warnings(view),
              ElementsAre("no answer from w1, w2", HasSubstr("site west is unmasked")));
  view.statuses.erase(id_of("w3"));
  EXPECT_EQ(summarize_sites(view).at(1).half_width, std::nullopt);
}

TEST(View, AServerThatOnlyVotesHasNoWidthOrScopeToAnswerFor) {
  ClusterView view = two_sites();
  view.roster.members.resize(4);
  view.statuses[id_of("w1")].span = Span{}.padded(12ms);
  view.statuses[id_of("w1")].scopes.clear();
  EXPECT_THAT(summarize_warnings(view), ElementsAre(HasSubstr("west has one server, which only")));
  EXPECT_EQ(summarize_scopes(view).size(), 1);
  view.roster.settings.feature_level = 1;
  EXPECT_TRUE(summarize_sites(view).at(1).unmasked);
}

TEST(View, AWideSiteIsToldItsCauseAndHowLongItLasts) {
  ClusterView view = two_sites();
  view.statuses[id_of("e1")].era = {1, 100, 150, 250ms};
  view.statuses[id_of("e2")].span = Span{}.padded(109ms);
  view.statuses[id_of("e2")].parts = {.geography = 4ms, .recovery = 105ms};
  EXPECT_THAT(
      summarize_warnings(view),
      ElementsAre(HasSubstr(
          "105 ms is left from an outage, a change of sites or routes, or a recovery, and will be "
          "slewed away in about 11.7 min")));
}

TEST(View, AScopeCountsOnlyTimeThatIsItsOwn) {
  ClusterView view = two_sites();
  view.roster.settings.regions = {{"coast", {"east"}}, {"desert", {"no servers"}}};
  view.statuses[id_of("e1")].scopes = {{Scope::region, id_of("coast"), Span{}.padded(300us)},
                                       {Scope::site, id_of("east"), Span{}.padded(50us)}};
  view.statuses[id_of("e2")].scopes = {{Scope::region, id_of("former"), Span{}.padded(900us)},
                                       {Scope::site, id_of("east"), Span{}.padded(70us)}};
  std::vector<std::string> rows;
  for (const ScopeSummary& scope : summarize_scopes(view)) {
    rows.push_back(fmt::format("{} {} {}/{} {}", name_of(scope.kind), scope.name, scope.serving,
                               scope.servers, scope.half_width.value_or(0us) / 1us));
  }
  EXPECT_THAT(rows, ElementsAre("region coast 1/3 300", "site east 3/3 70", "site west 3/3 50"));
  EXPECT_THAT(summarize_warnings(view),
              ElementsAre("2 server(s) give cluster time, but none in the scope of region coast"));
  view.statuses[id_of("e1")].scopes.erase(view.statuses[id_of("e1")].scopes.begin());
  EXPECT_THAT(summarize_warnings(view), ElementsAre("the scope of region coast has no time"));
}

TEST(View, FollowsAnUpgradeToItsLastServer) {
  ClusterView view = two_sites();
  for (auto& [id, status] : view.statuses) {
    status.version = "0.8.0";
    if (id != view.statuses.rbegin()->first) {
      EXPECT_THAT(summarize_warnings(view), ElementsAre(HasSubstr("different versions")));
    }
  }
  EXPECT_THAT(summarize_warnings(view), testing::IsEmpty());
}

TEST(View, NamesTheServersThatThisReleaseIgnores) {
  ClusterView view = two_sites();
  view.statuses[id_of("e1")].version = "0.6.0";
  EXPECT_FALSE(outdated_servers_warning(view));
  view.statuses[id_of("e1")].version = "0.5.0";
  EXPECT_THAT(summarize_warnings(view),
              testing::Contains(HasSubstr("before 0.6.0, which are e1;")));
}

TEST(View, WarnsOfALeadOnlyIfEveryServerSeesOne) {
  ClusterView view = two_sites();
  view.statuses.begin()->second.lead = 1h;
  EXPECT_THAT(summarize_warnings(view), testing::IsEmpty());
  for (auto& [id, status] : view.statuses) status.lead += 30s;
  EXPECT_THAT(summarize_warnings(view), ElementsAre(HasSubstr("stamps lead the date by 30")));
}

TEST(View, NamesTheCommandThatNarrowsSpansIfTheyWouldBeTooWideForOverTenSeconds) {
  ClusterView view = two_sites();
  const auto warnings = [&](Duration recovery, Duration creditable) {
    for (auto& [id, status] : view.statuses) {
      status.era = view.roster.settings.era(1);
      status.span = Span{}.padded(4ms + recovery);
      status.parts = {.geography = 4ms, .recovery = recovery};
      status.creditable = creditable;
    }
    return summarize_warnings(view);
  };
  const auto advice = Contains(HasSubstr("`spanclock recover --down-for DURATION`, which vouches"));
  EXPECT_THAT(warnings(2600us, 1s), advice);
  EXPECT_THAT(warnings(2400us, 1s), testing::Not(advice));
  EXPECT_THAT(warnings(50ms, 1400us), testing::Not(advice));
}

TEST(View, ShowsTheSteerersRemedyForAWaitThatOthersShare) {
  ClusterView view = two_sites();
  for (auto& [id, status] : view.statuses) status.wait = Wait{"no time", "a guess"};
  view.statuses.at(view.steerer()->id()).wait->remedy = "the command";
  const auto waits = summarize_waits(view);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_EQ(waits.front().wait.remedy, "the command");
}

TEST(View, GeographyIsAQuarterOfWhatFloorsLeave) {
  ClusterView view = two_sites();
  view.statuses[id_of("e1")].distances = {{id_of("west"), 17ms}};
  view.statuses[id_of("w1")].distances = {{id_of("east"), 16ms}};
  ASSERT_EQ(measured_pairs(view).size(), 1);
  EXPECT_EQ(measured_pairs(view)[0].least_half_width(), 4ms);
  view.roster.settings.floors = {{"west", "east", 3ms}};
  EXPECT_EQ(measured_pairs(view)[0].least_half_width(), 2500us);

  const auto names_the_floor = [](const std::string& text) {
    return text.starts_with("the floor");
  };
  EXPECT_EQ(std::ranges::count_if(summarize_warnings(view), names_the_floor), 0);
  view.roster.settings.floors.front().floor = 9ms;
  EXPECT_EQ(std::ranges::count_if(summarize_warnings(view), names_the_floor), 1);
}

TEST(View, ServersWithOneReasonShareAWait) {
  ClusterView view = two_sites();
  EXPECT_TRUE(summarize_waits(view).empty());
  view.statuses[id_of("e2")].wait = Wait{"a disk", "mend it", 2s};
  view.statuses[id_of("w1")].wait = Wait{"a disk", "mend it", 9s};
  const auto waits = summarize_waits(view);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_THAT(waits[0].servers, ElementsAre("e2", "w1"));
  EXPECT_EQ(waits[0].wait.so_far, 9s);
}

}  // namespace
}  // namespace sc
