// Site a runs on in a cut while slow wall clocks begin an era, so it leads that by a minute. It
// then loses power, and each seed draws what is left of its voters' disks. The swarm can't draw
// this, because the scope rightly refuses reads for as long as it led.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/dice.h"
#include "sim/simulation.h"

namespace sc::lab {
namespace {

constexpr double kHealsAt = 190;

std::string losses_around_the_heal(int servers, Dice& dice) {
  const double at = kHealsAt + dice.one_of({-1.5, -0.1, 0.02, 0.3});
  const auto reboot = [](std::string_view nodes, double from, double lasts, std::string_view disk) {
    return fmt::format(
        R"({{at_s = {}, do = "kill", target = "nodes:{}", reboot = true, for_s = {}, disk = "{}"}},)",
        from, nodes, lasts, disk);
  };
  std::string faults = reboot("h1,h2", at, 2, "kept");
  // One that is off from the start has kept its disk, but knows nothing of the cut.
  const bool has_stale = servers >= 3 && dice.chance(0.5);
  if (has_stale) faults += reboot("s1", 2, at - 1, "kept");
  for (int server = has_stale ? 2 : 1; server <= servers; ++server) {
    const double lasts = dice.one_of({1.0, 1.0, 3.0, 25.0});
    faults +=
        reboot(fmt::format("s{}", server), at, lasts, dice.one_of({"kept", "empty", "empty"}));
  }
  return faults;
}

class LostFloors : public testing::TestWithParam<uint64_t> {};

TEST_P(LostFloors, AScopeThatLedAnEraReturnsAboveItsStamps) {
  Dice dice{Random(GetParam())};
  const int servers = dice.one_of({2, 3, 3});
  const bool shares_region = dice.chance(0.3);
  const std::string text = fmt::format(
      R"(
    seed = {0}
    duration_s = 330
    settings = {{refuse_ms = 4, frame_ms = 400, poll_ms = 500}}
    site = [{{name = "a", servers = {1}, hosts = 2}}, {{name = "b", servers = 5, hosts = 1}}]
    link = [{{between = ["a", "b"], delay_ms = 0.2}}]
    region = [{{name = "r", sites = ["a"{2}]}}]
    load = {{stamps_per_s = 1, scopes = true}}
    limit = [{{scope = "site", sites = ["a"], from_s = 327, ms = 4}},
             {{scope = "region", sites = ["a"], from_s = 327, ms = 4}}]
    fault = [
      {{at_s = 3, do = "isolate", target = "site:a", for_s = {3}}},
      {{at_s = 4, do = "suspend", target = "site:b", for_s = 90}},
      {{at_s = 94.01, do = "jump", target = "site:b", clock = "wall", by_ms = -300000}},
      {4}
      {{at_s = 230, do = "recover", scope = "site:a", not_before = true}},
      {{at_s = 235, do = "recover", scope = "region:r", not_before = true}},
    ])",
      GetParam(), servers, shares_region ? R"(, "b")" : "", kHealsAt - 3,
      losses_around_the_heal(servers, dice));
  EXPECT_THAT(simulate(parse_scenario(text, "drawn.toml").value()).failures, testing::IsEmpty())
      << text;
}

INSTANTIATE_TEST_SUITE_P(Drawn, LostFloors, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace sc::lab
