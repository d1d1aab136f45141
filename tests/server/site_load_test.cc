#include "protocol/server/site_load.h"

#include <gtest/gtest.h>

#include <vector>

namespace sc {
namespace {

constexpr LocalTime kStart{1h};
constexpr AnchorLoad kBusy{.requests_per_s = 10'000, .nearest = 1ms, .pin = 2ms};

SiteLoad site_of_twelve(size_t sites, bool narrowest_scope) {
  SiteLoad site(3, kStart);
  site.set_room(12, sites, narrowest_scope);
  return site;
}

size_t after(SiteLoad& site, const AnchorLoad& each, Duration since_start = 0s) {
  site.follow(std::vector(site.anchors(), each), kStart + since_start);
  return site.anchors();
}

TEST(SiteLoad, AWiderScopeSharesALimitAmongItsSites) {
  for (const auto& [sites, anchors] : {std::pair{4, 12}, {8, 6}, {12, 4}}) {
    SiteLoad site = site_of_twelve(sites, false);
    EXPECT_EQ(after(site, kBusy), anchors);
  }
}

TEST(SiteLoad, WidePinsAreAddedOnlyWhereHostsGoByThem) {
  AnchorLoad wide = kBusy;
  wide.pin = 50ms;
  SiteLoad wider = site_of_twelve(2, false);
  SiteLoad narrowest = site_of_twelve(2, true);
  EXPECT_EQ(after(wider, wide), 3);
  EXPECT_EQ(after(narrowest, wide), 12);
}

TEST(SiteLoad, AQuickLanGetsMoreAnchorsOnceItPacesAndKeepsThemForItsLoad) {
  SiteLoad site = site_of_twelve(1, true);
  AnchorLoad load{.requests_per_s = 5000, .nearest = 100us};
  EXPECT_EQ(after(site, load), 3);
  load.pace = 500ms;
  EXPECT_EQ(after(site, load), 12);
  load.pace = 0s;
  EXPECT_EQ(after(site, load, 1min), 12);
  load.requests_per_s = 100;
  EXPECT_EQ(after(site, load, 2min), 11);
}

}  // namespace
}  // namespace sc
