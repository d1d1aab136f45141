#include "protocol/cluster/roster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <numbers>

namespace sc {
namespace {

Duration floor_between(const Place& a, const Place& b, uint32_t level = kFoundingLevel) {
  return Settings{.places = {a, b}, .feature_level = level}.floor(id_of(a.site), id_of(b.site));
}

TEST(Floor, IsTheStraightLineInARosterFromBelowLevelThree) {
  // The equatorial diameter is 12,756,274 m, and the polar one 12,713,504.6 m.
  EXPECT_EQ(floor_between({"a", 0, 0, 0}, {"b", 0, 180'000'000, 0}, 2), 42'550'346ns);
  EXPECT_EQ(floor_between({"a", 90'000'000, 0, 0}, {"b", -90'000'000, 0, 0}, 2), 42'407'683ns);
}

// Tunnels 13 km under sea level, along the equator and from pole to pole. Each degree of a curve is
// shorter by a degree's arc of its depth.
TEST(Floor, IsJustUnderTheLightTimeThroughTheDeepestTunnel) {
  const auto expect_just_under = [](Duration floor, double surface_m, double degrees) {
    const double tunnel_ns = (surface_m - 13'000 * degrees * std::numbers::pi / 180) / 0.299792458;
    EXPECT_LT(floor.count(), tunnel_ns) << degrees;
    EXPECT_GT(floor.count(), 0.995 * tunnel_ns) << degrees;
  };
  for (int degrees = 20; degrees <= 170; degrees += 10) {
    expect_just_under(floor_between({"a", 0, 0, 0}, {"b", 0, degrees * 1'000'000, 0}),
                      111'319.49 * degrees, degrees);
  }
  const Place pole{"a", 90'000'000, 0, 0};
  expect_just_under(floor_between(pole, {"b", 0, 0, 0}), 10'001'966, 90);
  expect_just_under(floor_between(pole, {"b", -90'000'000, 0, 0}), 20'003'931, 180);
  // Across the pole, where the surface is nearest to the centre.
  expect_just_under(floor_between({"a", 70'000'000, 0, 0}, {"b", 70'000'000, 180'000'000, 0}),
                    4'465'970, 40);
}

TEST(Floor, NeverFallsWithTheFeatureLevel) {
  for (int32_t apart = 1000; apart < 180'000'000; apart *= 2) {
    const Place a{"a", 40'000'000, 0};
    const Place b{"b", 40'000'000, apart};
    EXPECT_GE(floor_between(a, b, 3), floor_between(a, b, 2)) << apart;
  }
}

TEST(Floor, OfALargeSiteHoldsForItsNearestMachine) {
  // On the equator, 8.99 degrees are a chord of 999.7 km.
  const Place far{"b", 0, 120'000'000, 0};
  EXPECT_LE(floor_between({"a", 0, 0, 1'000'000}, far), floor_between({"a", 0, 8'990'000, 0}, far));
}

TEST(Floor, LeavesOutBothRadii) {
  // A hundredth of a degree on the equator is 1,113 m.
  EXPECT_EQ(floor_between({"a", 0, 0, 500}, {"b", 0, 10'000, 312}), 1001ns);
  EXPECT_EQ(floor_between({"a", 0, 0, 1000}, {"b", 0, 10'000, 1000}), 0ns);
}

TEST(Floor, ThatIsDeclaredOverridesCoordinatesBothWays) {
  const Settings settings{.places = {{"a", 0, 0}, {"b", 0, 90'000'000}, {"c", 0, 1'000'000}},
                          .floors = {{"b", "a", 3ms}}};
  EXPECT_EQ(settings.floor(id_of("a"), id_of("b")), 3ms);
  EXPECT_EQ(settings.floor(id_of("b"), id_of("a")), 3ms);
  EXPECT_GT(settings.floor(id_of("b"), id_of("c")), 20ms);
  EXPECT_EQ(settings.floor(id_of("a"), id_of("a")), 0ns);
  EXPECT_EQ(settings.floor(id_of("a"), id_of("unplaced")), 0ns);
}

Roster roster_of(uint32_t servers, uint32_t sites) {
  Roster roster;
  for (uint32_t n = 0; n < servers; ++n) {
    const Address address = Address::v4(0x0a000001 + n, 7340);
    roster.members.push_back(
        {fmt::format("s{}", n), fmt::format("x{}", n % sites), address, address});
  }
  return roster;
}

TEST(Validate, AcceptsTheLimitsAndPrivateAddressesThatSitesShare) {
  Roster roster = roster_of(kMostServers, kMostSites);
  roster.members[0].name.resize(kLongestName, 'n');
  roster.members[1].address = roster.members[2].address;
  const auto verdict = validate(roster);
  EXPECT_TRUE(verdict) << verdict.error();
}

// The site x0 has two servers, and x1 has one.
Roster at_level(uint32_t level) {
  Roster roster = roster_of(3, 2);
  roster.settings.feature_level = level;
  return roster;
}

std::string objection(const Roster& before, const std::function<void(Roster&)>& change) {
  Roster after = before;
  change(after);
  const auto verdict = validate_change(before, after);
  return verdict ? "" : verdict.error();
}

void remove_first(Roster& roster) { roster.members.erase(roster.members.begin()); }

TEST(Unmasked, RaisingTheLevelWritesDownWhatItImpliedAndNoOtherChangeDoes) {
  const Roster old = at_level(1);
  EXPECT_THAT(old.with(old.settings).settings.unmasked_sites, testing::IsEmpty());
  EXPECT_THAT(old.with({}).settings.unmasked_sites, testing::ElementsAre("x1"));
  EXPECT_THAT(old.with({.unmasked_sites = {"x1", "x0"}}).settings.unmasked_sites,
              testing::ElementsAre("x1", "x0"));
  EXPECT_FALSE(at_level(2).with({}).gives_time(id_of("x1")));
}

TEST(Unmasked, NoSiteBecomesSoBelowTheLevel) {
  const auto raise = testing::HasSubstr("--feature-level 3");
  const Roster old = at_level(1);
  EXPECT_THAT(objection(old, remove_first), raise);
  EXPECT_THAT(objection(old, [](Roster& r) { r.members.push_back(roster_of(4, 4).members[3]); }),
              raise);
  EXPECT_THAT(objection(old, [](Roster& r) { r.settings.unmasked_sites = {"x1"}; }), raise);
  EXPECT_THAT(objection(old, [](Roster& r) { r.members = roster_of(4, 2).members; }), raise);
}

TEST(Unmasked, OnlyARosterThatGivesNoTimeMayChangeIntoAnotherSuch) {
  Roster roster = at_level(2);
  EXPECT_THAT(objection(roster, remove_first), testing::HasSubstr("no site would give time"));
  roster.settings.unmasked_sites = {"x1"};
  EXPECT_EQ(objection(roster, remove_first), "");
  EXPECT_EQ(objection(roster_of(3, 3), remove_first), "");
}

TEST(Validate, LetsAChangeKeepAConflictOfAddressesButAddNone) {
  Roster before{1};
  for (const char* name : {"s1", "s2", "s3", "s4"})
    before.members.push_back({name, "a", Address::v4(1, 7340), Address::v4(1, 7340)});
  Roster after = before;
  after.members.pop_back();
  EXPECT_TRUE(validate_change(before, after));
  after.members.insert(after.members.begin(), before.members.back());
  after.members.front().name = "s5";
  EXPECT_FALSE(validate_change(before, after));
}

TEST(Validate, NamesTheFault) {
  const std::vector<std::pair<std::function<void(Roster&)>, std::string>> cases{
      {[](Roster& r) { r.settings.unmasked_sites.assign(2, "x0"); }, "names 'x0' twice"},
      {[](Roster& r) { r.members.clear(); }, "at least one server"},
      {[](Roster& r) { r = roster_of(kMostServers + 1, 1); }, "257 servers are too many"},
      {[](Roster& r) { r = roster_of(40, kMostSites + 1); }, "33 sites are too many"},
      {[](Roster& r) { r.members[1].name = "s0"; }, "two servers are named 's0'"},
      {[](Roster& r) { r.members[1].name.resize(64, 'n'); }, "name has 64 bytes"},
      {[](Roster& r) { r.members[1].site = "a\n"; }, "control character"},
      {[](Roster& r) { r.members[1].address.port = 65535; }, "use 1 to 65534"},
      {[](Roster& r) { r.members[1].wan_address = Address::v4(0, 1); }, "wildcard"},
      {[](Roster& r) { r.members[1].address = r.members[0].address.control(); }, "both use"},
      {[](Roster& r) { r.settings.anchors_per_site = 2; }, "anchors_per_site is 2; use 3 to 16"},
      {[](Roster& r) { r.settings.anchors_per_site = 17; }, "anchors_per_site is 17"},
      {[](Roster& r) { r.settings.regions = {{"site", {"x0"}}}; }, "can't be named 'site'"},
      {[](Roster& r) { r.settings.regions = {{"cluster", {"x0"}}}; }, "can't be named 'cluster'"},
      {[](Roster& r) { r.settings.regions = {{"r"}}; }, "region 'r' has no site"},
      {[](Roster& r) { r.settings.regions = {{"", {"x0"}}}; }, "a region name has 0 bytes"},
      {[](Roster& r) { r.settings.regions = {{"r", {"x0", "x0"}}}; }, "names 'x0' twice"},
      {[](Roster& r) { r.settings.regions = {{"r", {"x0"}}, {"r", {"y"}}}; }, "two regions"},
      {[](Roster& r) { r.settings.regions = {{"r", {"x0"}}, {"q", {"x0"}}}; }, "'r' and 'q'"},
      {[](Roster& r) { r.settings.oscillator_ppm = 0; }, "oscillator_ppm is 0"},
      {[](Roster& r) { r.settings.slew_ppm = 100; }, "more than oscillator_ppm"},
      {[](Roster& r) { r.settings.takeover_after = 1ms; }, "use 20 to"},
      {[](Roster& r) { r.settings.places = {{"x0", 91'000'000}}; }, "off the globe"},
      {[](Roster& r) { r.settings.places = {{"x0"}, {"x0"}}; }, "coordinates twice"},
      {[](Roster& r) { r.settings.floors = {{"a", "a", 1ms}}; }, "to itself"},
      {[](Roster& r) { r.settings.floors = {{"a", "b", -1ms}}; }, "is -1 ms"},
      {[](Roster& r) { r.settings.floors = {{"a", "b"}, {"b", "a"}}; }, "given twice"},
      {[](Roster& r) { r.settings.anchor_sites = {"x9"}; }, "'x9', which would have no server"},
  };
  for (const auto& [spoil, cause] : cases) {
    Roster roster = roster_of(3, 1);
    spoil(roster);
    const auto verdict = validate(roster);
    ASSERT_FALSE(verdict) << cause;
    EXPECT_THAT(verdict.error(), testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace sc
