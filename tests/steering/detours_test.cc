#include "protocol/steering/detours.h"

#include <gtest/gtest.h>

#include <vector>

namespace sc {
namespace {

// All counters show real time, unless a test shifts one. Both ends report at 1 s.
const Rates kRates{100, 150};
constexpr LocalTime kReported{1s};
constexpr SiteId kOutside = 7;

// An exchange that ended just before the report, with `each_way` in both directions.
Detour detour(ServerId server, Duration each_way, Duration shift = 0ns) {
  const LocalTime there = kReported - each_way + shift;
  return {.site = kOutside,
          .server = server,
          .link = {100 + server, {kReported - 2 * each_way, there}, {there, kReported}}};
}

std::optional<Duration> gap(const std::vector<Detour>& from, const std::vector<Detour>& to) {
  return least_gap_by_detour({kReported, from}, {kReported, to}, kRates);
}

TEST(Detours, RelateTwoAnchorsByTheSecondBestChain) {
  const std::vector links{detour(1, 1ms), detour(2, 2ms), detour(3, 5ms)};
  const Duration least = gap(links, links).value();
  EXPECT_LE(least, -4ms);
  EXPECT_GT(least, -4ms - 10us);
}

TEST(Detours, OutvoteAServerWhoseCounterJumpedBetweenTheTwoLinks) {
  const std::vector from{detour(1, 1ms), detour(2, 1ms)};
  for (const Duration jump : {-50ms, 50ms}) {
    const std::vector to{detour(1, 1ms, jump), detour(2, 1ms)};
    EXPECT_LE(gap(from, to).value(), 0ns);
    EXPECT_LE(gap(to, from).value(), 0ns);
  }
}

TEST(Detours, TakeTwoServersOfOneSite) {
  EXPECT_FALSE(gap({detour(1, 1ms)}, {detour(1, 1ms)}));
  EXPECT_FALSE(gap({detour(1, 1ms), detour(1, 1ms)}, {detour(1, 1ms)}));
  std::vector two_sites{detour(1, 1ms), detour(2, 1ms)};
  two_sites.back().site = kOutside + 1;
  EXPECT_FALSE(gap(two_sites, two_sites));
}

TEST(Detours, TakeOneServerOnlyIfBothEndsHaveItsSiteUnmasked) {
  std::vector believed{detour(1, 1ms)};
  believed.front().believed = true;
  EXPECT_TRUE(gap(believed, believed));
  EXPECT_FALSE(gap(believed, {detour(1, 1ms)}));
  EXPECT_FALSE(gap({detour(1, 1ms)}, believed));
}

TEST(Detours, DoNotJoinTwoOscillatorsOfOneServer) {
  const std::vector from{detour(1, 1ms), detour(2, 1ms)};
  std::vector to = from;
  ++to.back().link.peer;
  EXPECT_FALSE(gap(from, to));
}

TEST(Detours, TakeTheFloorsOff) {
  std::vector links{detour(1, 3ms), detour(2, 3ms)};
  for (Detour& one : links) one.floor = 2ms;
  const Duration least = gap(links, links).value();
  EXPECT_LE(least, -2ms);
  EXPECT_GT(least, -2ms - 10us);
}

}  // namespace
}  // namespace sc
