#include "protocol/steering/ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

namespace sc {
namespace {

// The half that pays for the split is the site's first three, so only spare ones are left to lead.
TEST(Ranking, SomeAnchorsLeadWhenASiteOfSixSplitsInTwo) {
  Roster roster;
  for (size_t n = 0; n < 6; ++n) roster.members.push_back({std::to_string(n), "a"});
  std::ranges::sort(roster.members, std::greater{}, &Member::id);
  const Topology topology(roster);
  const LocalTime now{1min};
  std::vector<Report> reports;
  for (size_t n = 0; n < 6; ++n) {
    Report report{roster.members[n].site_id(), roster.members[n].id(), {n + 1, now}};
    for (size_t peer = 0; peer < 6; ++peer) {
      const LocalTime then = peer / 3 == n / 3 ? now : now - 20s;
      if (peer != n) report.links.push_back({peer + 1, {then, then}, {then, then}});
    }
    reports.push_back(std::move(report));
  }
  const Evidence evidence(Frame{.era = {1, 100, 150, 250ms}}, reports, topology);
  std::vector<Candidate> group;
  for (size_t n = 0; n < 6; ++n) group.push_back({n, &evidence.reports()[n]});
  for (size_t n = 0; n < 3; ++n) group[n].fitness = Fitness::slow_site;

  const Ranking ranking = rank(group, evidence);
  ASSERT_EQ(ranking.quick, 3U);
  EXPECT_GT(ranking.leading, 0U);
}

}  // namespace
}  // namespace sc
