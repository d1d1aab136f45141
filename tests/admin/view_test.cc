#include "admin/view.h"

#include <gmock/gmock.h>

namespace sc {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// e1 steers; e1 and w1 are anchors.
ClusterView two_sites() {
  ClusterView view{{1, {}, {{"e1", "east"}, {"e2", "east"}, {"w1", "west"}}}};
  for (const Member& member : view.roster.members) {
    view.statuses[member.id()] = {
        .id = member.id(),
        .standing = member.name == "e1" ? Standing::steering : Standing::following,
        .epoch = 4,
        .steerer = id_of("e1"),
        .span = Span{ClusterTime{0ms}, ClusterTime{8ms}},
        .anchors = {{id_of("east"), id_of("e1")}, {id_of("west"), id_of("w1")}}};
  }
  return view;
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

TEST(View, NamesSilentServersAndUnmaskedSites) {
  ClusterView view = two_sites();
  view.statuses.erase(id_of("w1"));
  view.statuses[id_of("e2")].unmasked = true;
  EXPECT_EQ(summarize_sites(view).at(1).half_width, std::nullopt);
  EXPECT_THAT(summarize_warnings(view), Contains("no answer from w1"));
  EXPECT_THAT(summarize_warnings(view), Contains(HasSubstr("site east is unmasked")));
}

TEST(View, GeographyIsAQuarterOfWhatFloorsLeave) {
  ClusterView view = two_sites();
  view.statuses[id_of("e1")].distances = {{id_of("west"), 17ms}};
  view.statuses[id_of("w1")].distances = {{id_of("east"), 16ms}};
  ASSERT_EQ(measured_pairs(view).size(), 1);
  EXPECT_EQ(measured_pairs(view)[0].least_half_width(), 4ms);
  view.roster.settings.floors = {{"west", "east", 3ms}};
  EXPECT_EQ(measured_pairs(view)[0].least_half_width(), 2500us);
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
