#include "protocol/cluster/witnesses.h"

#include <gtest/gtest.h>

#include <functional>

#include "common/base/random.h"

namespace sc {
namespace {

constexpr SiteId kEast = 1;
constexpr SiteId kWest = 2;
constexpr SiteId kUnmasked = 3;

struct Sites {
  static size_t sources_needed(SiteId site) { return site == kUnmasked ? 1 : 2; }
};
constexpr Sites kSites;

TEST(Witnesses, OfDifferentSitesDoNotAddUp) {
  Witnesses witnesses;
  witnesses.add(kEast, 10, kSites);
  witnesses.add(kWest, 20, kSites);
  EXPECT_FALSE(witnesses.enough());
  witnesses.add(kWest, 21, kSites);
  EXPECT_TRUE(witnesses.enough());
  EXPECT_TRUE(witnesses.enough_in(kWest));
  EXPECT_FALSE(witnesses.enough_in(kEast));
  EXPECT_EQ(witnesses.count_where_enough(), 2);
}

TEST(Witnesses, CountOnceHoweverOftenTheySpeak) {
  Witnesses witnesses;
  witnesses.add(kEast, 10, kSites);
  witnesses.add(kEast, 10, kSites);
  EXPECT_FALSE(witnesses.enough());
  EXPECT_EQ(witnesses.count_in(kEast), 1);
}

TEST(Witnesses, OneIsEnoughInAnUnmaskedSite) {
  Witnesses witnesses;
  witnesses.add(kUnmasked, 30, kSites);
  EXPECT_TRUE(witnesses.enough());
}

// By the definition: the highest bound that, in some site, as many as it needs have reached.
std::optional<uint64_t> highest_by_counting(const std::vector<Testimony<uint64_t>>& all) {
  std::optional<uint64_t> highest;
  for (const auto& one : all) {
    size_t reached = 0;
    for (const auto& other : all)
      reached += other.site == one.site && other.bound >= one.bound ? 1 : 0;
    if (reached >= Sites::sources_needed(one.site))
      highest = std::max(highest.value_or(0), one.bound);
  }
  return highest;
}

TEST(Witnesses, BearOutTheBoundThatCountingGives) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Testimony<uint64_t>> all;
    for (ServerId server = random.below(8); server > 0; --server)
      all.push_back({static_cast<SiteId>(1 + random.below(4)), server, random.below(6)});
    ASSERT_EQ(strongest_borne_out(all, std::greater{}, kSites), highest_by_counting(all));
  }
}

}  // namespace
}  // namespace sc
