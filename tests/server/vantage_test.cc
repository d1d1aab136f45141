#include "protocol/server/vantage.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

using enum Vantage::Reply::From;

constexpr ServerId kFarAnchor = 7;

struct Figures {
  Duration local_trip = 1ms;
  Duration at_home{};
  std::optional<Duration> elsewhere = 0ns;
};

ServerId after(int rounds, const Figures& figures, Vantage& vantage) {
  for (int n = 0; n < rounds; ++n) {
    Vantage::Round round;
    vantage.add(round, {neighbour, 2, figures.local_trip, figures.at_home});
    vantage.add(round, {other_site, kFarAnchor, figures.local_trip + 10ms, figures.elsewhere});
  }
  return vantage.better_steerer();
}

TEST(Vantage, OneStallIsNoReasonToMoveButLastingLatenessIs) {
  Vantage vantage;
  EXPECT_EQ(after(2, {.at_home = 3s}, vantage), 0U);
  EXPECT_EQ(after(100, {}, vantage), 0U);
  EXPECT_EQ(after(20, {.at_home = 80ms}, vantage), kFarAnchor);
}

TEST(Vantage, TheOtherPlaceMustBeKnownToBeMuchBetter) {
  Vantage vantage;
  EXPECT_EQ(after(100, {.at_home = 300ms, .elsewhere = 100ms}, vantage), 0U);
  EXPECT_EQ(after(100, {.at_home = 300ms, .elsewhere = std::nullopt}, vantage), 0U);
}

TEST(Vantage, ADelayThatCameWithTheOfficeIsNoReasonToMove) {
  Vantage vantage;
  EXPECT_EQ(after(100, {.local_trip = 100ms}, vantage), 0U);
  EXPECT_EQ(after(20, {.local_trip = 200ms}, vantage), kFarAnchor);
}

TEST(Lateness, IsThatOfTheLastSiteThatAMajorityNeeds) {
  const Roster roster{.members = {{"s1", "a"}, {"s2", "b"}, {"s3", "c"}, {"s4", "d"}}};
  EXPECT_EQ(lateness_of_majority({{id_of("d"), 3s}}, roster), 0ns);
  EXPECT_EQ(lateness_of_majority({{id_of("c"), 1s}, {id_of("d"), 3s}}, roster), 1s);
}

}  // namespace
}  // namespace sc
