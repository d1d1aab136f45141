#include "judge/health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sc::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Servers 0 and 1 are in site a, 2 and 3 in b, 4 in c. Site d has none. Hosts 5 to 8 follow.
class Health : public testing::Test {
 protected:
  Health() {
    scenario.sites = {{"a", 2, 1}, {"b", 2, 1}, {"c", 1, 1}, {"d", 0, 1}};
    situation = calm_situation(scenario, draw_nodes(scenario));
  }
  std::vector<NodeId> afflicted() const {
    std::vector<NodeId> hosts;
    const auto flags = afflicted_hosts(situation, scenario);
    for (NodeId id = 0; id < flags.size(); ++id) {
      if (flags[id]) hosts.push_back(id);
    }
    return hosts;
  }

  Scenario scenario;
  Situation situation;
};

TEST_F(Health, LosingAMinorityHarmsNobody) {
  situation.nodes[0].up = false;
  situation.nodes[2].frozen = true;
  EXPECT_THAT(afflicted(), IsEmpty());
}

TEST_F(Health, ATargetIsUnhealthy) {
  situation.nodes[6].targeted = true;
  EXPECT_THAT(afflicted(), ElementsAre(6));
}

TEST_F(Health, ASiteWhoseServersAllStopIsUnhealthy) {
  situation.nodes[0].up = false;
  situation.nodes[1].frozen = true;
  EXPECT_THAT(afflicted(), ElementsAre(5));
}

TEST_F(Health, AllAreUnhealthyWithoutAMajority) {
  situation.nodes[0].up = situation.nodes[2].up = false;
  situation.nodes[1].isolated = situation.nodes[1].deaf = 1;
  EXPECT_THAT(afflicted(), ElementsAre(5, 6, 7, 8));
}

TEST_F(Health, ARouteMayPassThroughOtherSitesButMustGoBothWays) {
  situation.path(2, 0).loss = situation.path(0, 2).loss = 1;
  EXPECT_THAT(afflicted(), IsEmpty());
  situation.path(2, 1).loss = 1;
  EXPECT_THAT(afflicted(), ElementsAre(7));
}

TEST_F(Health, RemovedServersCountForNothing) {
  situation.nodes[0].member = situation.nodes[2].member = false;
  situation.nodes[4].up = false;
  EXPECT_THAT(afflicted(), ElementsAre(7));
}

}  // namespace
}  // namespace sc::lab
