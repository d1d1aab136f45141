// After the rise from feature level 4, the number of a site's own era never becomes the cluster's.

#include <gtest/gtest.h>

#include "protocol/server/time_state.h"

namespace sc {
namespace {

class AfterLevel4 : public testing::Test {
 protected:
  static constexpr Era kClusters{5, 100, 150, 250ms};
  static constexpr Era kSites{9, 100, 150, 250ms};
  static constexpr Era kNext{10, 100, 150, 250ms};

  AfterLevel4() {
    state.frames.cluster().era = kClusters;
    state.own_numbers.any = true;
    state.enter(Scope::cluster, kClusters);
  }
  void learn(Scope scope) {
    const ClusterTime time{1000h};
    state.times[scope].learn(Provenance::hosts, {LocalTime{}, {time, time}}, {});
  }

  TimeState state;
};

TEST_F(AfterLevel4, NewsOfASiteInItsOwnEraMovesThatScopeAlone) {
  learn(Scope::cluster);
  EXPECT_TRUE(state.enter(Scope::site, kSites));
  EXPECT_EQ(state.era(), kClusters);
  EXPECT_EQ(state.era(Scope::region), kClusters);
  EXPECT_TRUE(state.readable(Scope::cluster, LocalTime{}));
}

TEST_F(AfterLevel4, ALatePacketDoesNotTakeASiteBackToItsOwnEra) {
  state.enter(Scope::site, kSites);
  EXPECT_TRUE(state.enter(Scope::site, kClusters));
  learn(Scope::site);
  state.own_numbers = {.highest = kSites.id};
  EXPECT_FALSE(state.enter(Scope::site, kSites));
  EXPECT_EQ(state.era(Scope::site), kClusters);
}

TEST_F(AfterLevel4, AnEraAboveAllOwnNumbersIsTheClusters) {
  state.own_numbers = {.highest = kSites.id};
  EXPECT_TRUE(state.enter(Scope::site, kNext));
  EXPECT_EQ(state.era(), kNext);
}

TEST_F(AfterLevel4, ANotedEraIsTheClustersOnlyIfItHasASpan) {
  state.enter(Scope::cluster, kSites);
  const TimeState with_span = state;
  state.doubt_noted_era();
  EXPECT_EQ(state.era(), kClusters);
  EXPECT_EQ(state.era(Scope::site), kSites);
  state = with_span;
  learn(Scope::cluster);
  state.doubt_noted_era();
  EXPECT_EQ(state.era(), kSites);
}

}  // namespace
}  // namespace sc
