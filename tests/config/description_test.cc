#include "platform/config/description.h"

#include <gmock/gmock.h>

#include "support/basics.h"

namespace sc::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Ten lines.
constexpr const char* kServers = R"([[server]]
name = "s1"
site = "east"
address = "192.0.2.1"

[[server]]
name = "s2"
site = "west"
address = "[2001:db8::2]:9000"
wan_address = "localhost:9100"
)";

Result<Description> load(const std::string& more) {
  const TempFolder folder;
  return load_description(folder.write("c.toml", kServers + more));
}

TEST(Description, ReadsServersSitesFloorsAndSettings) {
  const auto [roster, sites, host_names, zones] = load(R"(
      [settings]
      oscillator_ppm = 20
      slew_ppm = 40
      refuse_ms = 100
      frame_ms = 25
      takeover_ms = 300
      poll_ms = 62.5
      anchor_sites = ["east"]
      anchors_per_site = 5
      [[region]]
      name = "coast"
      sites = ["east", "office"]
      [[site]]
      name = "east"
      latitude = 40.5826
      longitude = -74.2438
      radius_m = 200
      [[site]]
      name = "office"
      [[floor]]
      between = ["east", "west"]
      floor_ms = 3.8)")
                                                      .value();
  EXPECT_THAT(sites, ElementsAre("east", "west", "office"));
  ASSERT_EQ(roster.members.size(), 2);
  EXPECT_EQ(roster.members[0].wan_address.text(), "192.0.2.1:7340");
  EXPECT_EQ(roster.members[1].address.text(), "[2001:db8::2]:9000");
  EXPECT_EQ(roster.members[1].wan_address.port, 9100);
  EXPECT_EQ(host_names.text(roster.members[1], roster.members[1].wan_address), "localhost:9100");
  EXPECT_EQ(roster.settings, (Settings{.oscillator_ppm = 20,
                                       .slew_ppm = 40,
                                       .refuse = 100ms,
                                       .frame_period = 25ms,
                                       .takeover_after = 300ms,
                                       .host_poll = 62500us,
                                       .anchor_sites = {"east"},
                                       .places = {{"east", 40'582'600, -74'243'800, 200}},
                                       .floors = {{"east", "west", 3800us}},
                                       .regions = {{"coast", {"east", "office"}}},
                                       .anchors_per_site = 5,
                                       .host_sites = {"office"}}));
}

TEST(Description, TheSlewFollowsTheOscillatorsUnlessItIsGiven) {
  EXPECT_EQ(load("").value().roster.settings, Settings{});
  EXPECT_EQ(load("[settings]\noscillator_ppm = 200").value().roster.settings.slew_ppm, 300);
}

TEST(Description, WhatIsImpossibleNamesItsLineAndRemedy) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[settings]\nslew_ppm = 100", "c.toml:12: `slew_ppm` must be more than oscillator_ppm"},
      {"[settings]\nrefuse_ms = 251", "c.toml:12: `refuse_ms` must be a number from 1 to 250"},
      {"[settings]\nframe_sm = 5", "c.toml:12: unknown key `frame_sm` in [settings]; did you"},
      {"[settings]\nanchor_sites = ['eats']", "c.toml:12: `anchor_sites` names the unknown site"},
      {"[[site]]\nname = 'x'\n[settings]\nanchor_sites = ['x']", "c.toml:13: anchor_sites names"},
      {"[settings]\nanchors_per_site = 2", "c.toml:12: `anchors_per_site` must be a whole number"},
      {"[[region]]\nname = 'r'\nsites = ['wset']", "c.toml:13: `sites` names the unknown site"},
      {"[[region]]\nname = 'site'\nsites = ['east']", "c.toml:11: a region can't be named"},
      {"[[region]]\nname = 'r'", "c.toml:11: [[region]] lacks `sites`"},
      {"[[site]]\nname = 'east'\nlatitude = 1", "c.toml:11: [[site]] lacks `longitude`"},
      {"[[site]]\nname = 'East '", "c.toml:12: `name` is \"East \", but an earlier entry has"},
      {"[[floor]]\nbetween = ['east']\nfloor_ms = 1", "c.toml:12: `between` must name two"},
      {"[[floor]]\nbetween = ['east', 'wset']\nfloor_ms = 1", "did you mean `west`?"},
      {"[[server]]\nname = 's1'\nsite = 'a'\naddress = '::1'", "c.toml:11: two servers are named"},
      {"[[server]]\nname = 's3'\nsite = 'a'\naddress = '192.0.2.1:7341'", "c.toml:11: servers"},
      {"[[server]]\nname = 's3'\nsite = 'a'\naddress = '1.2.3'",
       "c.toml:14: `address` is unusable"},
      {"[[server]]\nname = 's3'\nsite = 'a'\nadress = '::1'", "c.toml:14: unknown key `adress`"}};
  for (const auto& [more, message] : cases) EXPECT_THAT(error_of(load(more)), HasSubstr(message));
}

TEST(Description, AnEmptyFileAsksForServers) {
  const TempFolder folder;
  EXPECT_THAT(error_of(load_description(folder.write("c.toml", ""))), HasSubstr("lacks `server`"));
}

}  // namespace
}  // namespace sc::test
