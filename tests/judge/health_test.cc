#include "judge/health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sc::lab {
namespace {

// Sites a and b have the servers 0 to 2 and 3 to 6, and form a region. Site c has 7 to 9, d has 10,
// and e has none. Each has one host.
class Hosts : public testing::Test {
 protected:
  static constexpr NodeId kFirstHost = 11;

  Hosts() {
    scenario.sites = {{"a", 3, 1}, {"b", 4, 1}, {"c", 3, 1}, {"d", 1, 1}, {"e", 0, 1}};
    scenario.settings.regions = {{"ab", {"a", "b"}}};
    scenario.load.scopes = true;
    situation = calm_situation(scenario, draw_nodes(scenario));
  }
  // The sites whose hosts are bound in this kind of scope.
  std::string bound(Scope scope, bool by_cluster = false) const {
    std::string sites;
    const auto hosts = health_of_hosts(situation, scenario);
    for (NodeId id = kFirstHost; id < hosts.size(); ++id) {
      if ((by_cluster ? hosts[id].by_cluster : hosts[id].bound)[scope])
        sites += scenario.sites[id - kFirstHost].name;
    }
    return sites;
  }
  void stop(std::initializer_list<NodeId> servers) {
    for (const NodeId id : servers) situation.nodes[id].up = false;
  }
  // One way only, which is as bad as both.
  void cut(std::string_view sites, std::string_view from) {
    for (const char one : sites) {
      for (const char other : from) situation.path(one - 'a', other - 'a').loss = 1;
    }
  }

  Scenario scenario;
  Situation situation;
};

TEST_F(Hosts, AScopeNeedsItsOwnQuorumAndNoOther) {
  stop({0, 1, 3, 4, 7});
  EXPECT_EQ(bound(Scope::cluster), "abcde");
  stop({10});
  EXPECT_EQ(bound(Scope::cluster), "");
  EXPECT_EQ(bound(Scope::region), "");  // over a third of its votes, but its outsider may be down
  EXPECT_EQ(bound(Scope::site), "c");
  cut("c", "abd");
  EXPECT_EQ(bound(Scope::site), "c");
}

TEST_F(Hosts, LosingAMinorityUnbindsNobody) {
  stop({0, 7});
  situation.nodes[3].frozen = true;
  EXPECT_EQ(bound(Scope::cluster), "abcde");
  EXPECT_EQ(bound(Scope::site), "abcd");
}

TEST_F(Hosts, ATargetIsNotBound) {
  situation.nodes[kFirstHost + 1].targeted = true;
  EXPECT_EQ(bound(Scope::cluster), "acde");
  EXPECT_EQ(bound(Scope::site), "acd");
}

TEST_F(Hosts, OfASiteWithOneRunningServerAreBoundThroughOtherSites) {
  stop({0, 1});
  EXPECT_EQ(bound(Scope::cluster), "abcde");
  EXPECT_THAT(bound(Scope::region), testing::StartsWith("ab"));
  EXPECT_EQ(bound(Scope::site), "bcd");
}

TEST_F(Hosts, OfACutOffSiteAreBoundInItsOwnScope) {
  cut("a", "bcde");
  EXPECT_EQ(bound(Scope::cluster), "bcde");
  EXPECT_THAT(bound(Scope::region), testing::StartsWith("b"));
  EXPECT_EQ(bound(Scope::site), "abcd");
  EXPECT_EQ(bound(Scope::site, /*by_cluster=*/true), "bcd");
}

TEST_F(Hosts, OfACutOffRegionAreBoundInItWhileTwoThirdsOfItsVotesRun) {
  cut("ab", "cde");
  stop({0, 3});
  EXPECT_EQ(bound(Scope::cluster), "");
  EXPECT_EQ(bound(Scope::region), "ab");
  stop({4});
  EXPECT_EQ(bound(Scope::region), "");
}

TEST_F(Hosts, HalfOfAScopesServersNeedOneFromOutside) {
  cut("b", "acde");
  stop({3});
  EXPECT_EQ(bound(Scope::site), "abcd");
  stop({4});
  EXPECT_EQ(bound(Scope::site), "acd");
}

TEST_F(Hosts, AnEvenSplitBindsNobodyInTheClustersScope) {
  situation.nodes[10].member = false;
  cut("a", "bc");
  stop({3, 7});
  EXPECT_EQ(bound(Scope::cluster), "");
  EXPECT_EQ(bound(Scope::site), "abc");
}

TEST_F(Hosts, ARouteMayPassThroughASiteThatCanBeBelieved) {
  cut("a", "bd");
  EXPECT_EQ(bound(Scope::cluster), "abcde");
  stop({7, 8});
  EXPECT_EQ(bound(Scope::cluster), "bcde");
}

TEST_F(Hosts, OneServerInReachIsNotEnough) {
  for (const NodeId id : {NodeId{0}, kFirstHost}) situation.nodes[id].isolated = 1;
  situation.nodes[kFirstHost].deaf = 1;
  EXPECT_EQ(bound(Scope::cluster), "bcde");
  situation.nodes[1].isolated = 1;
  EXPECT_EQ(bound(Scope::cluster), "abcde");
}

TEST_F(Hosts, OfTwoSitesThatShareOnlyAVoterNeitherIsSureToBeSteered) {
  scenario.sites[3].only_votes = true;
  for (const NodeId id : {6, 7, 8, 9}) situation.nodes[id].member = false;
  EXPECT_EQ(bound(Scope::cluster), "abcde");
  cut("a", "b");
  EXPECT_EQ(bound(Scope::cluster), "");
  cut("b", "d");
  EXPECT_EQ(bound(Scope::cluster), "acde");
}

}  // namespace
}  // namespace sc::lab
