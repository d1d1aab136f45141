// A site strays from the cluster's time in a cut, and loses power as the cut heals. Two of its
// hosts survive unheard, with the last spans that it gave. Its scope must resume in order with
// those. SPANCLOCK_SEEDS=FIRST-LAST plays other seeds.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

#include "sim/dice.h"
#include "sim/simulation.h"

namespace sc::lab {
namespace {

constexpr double kCutAt = 1.5;

// The two sides' oscillators and wall clocks pull them apart as fast as the limits allow.
std::string parting(Dice& dice) {
  const bool gains = dice.chance(0.5);
  const std::string walls = gains ? "at_s = 0.2, target = 'all-servers'"
                                  : fmt::format("at_s = {}, target = 'site:a'", kCutAt + 0.7);
  return fmt::format(R"(
      {{at_s = 0.1, do = "drift", target = "site:a", ppm = {0}}},
      {{at_s = 0.1, do = "drift", target = "site:b", ppm = {1}}},
      {{at_s = 0.1, do = "drift", target = "site:c", ppm = {1}}},
      {{do = "jump", clock = "wall", by_ms = -1000, {2}}},)",
                     gains ? 100 : -100, gains ? -100 : 100, walls);
}

std::string mishap(Dice& dice, double dies, double returns) {
  const double in_the_cut = dice.between(kCutAt, dies);
  switch (dice.from(0, 5)) {
    case 0:
      return "{at_s = 1, do = 'slow-disk', target = 'servers:2@a', fsync_ms = 200, for_s = 3}";
    case 1:
      return fmt::format("{{at_s = {}, do = 'jump', target = 'liar@a', clock = 'all', by_ms = {}}}",
                         in_the_cut, dice.either_sign(3));
    case 2:
      return fmt::format("{{at_s = {}, do = 'kill', target = 'steerer@a', for_s = 0.5}}",
                         in_the_cut);
    case 3:
      return fmt::format("{{at_s = {}, do = 'kill', target = 'steerer', for_s = 0.5}}",
                         returns + dice.between(0, 2));
    default:
      return "";
  }
}

std::string drawn(uint64_t seed, std::string_view disk) {
  Dice dice{Random(seed)};
  const int slew = dice.one_of({101, 150, 150, 2000, 10000});
  const double far = dice.one_of({0.02, 0.02, 0.3, 4.0});
  const bool has_region = dice.chance(0.5);
  const double dies = kCutAt + dice.one_of({0.3, 1.0, 2.0, 4.0});
  const double off = dice.one_of({0.05, 0.05, 1.0});
  // The cluster then has a gap too. With every disk empty there would be no cluster.
  const bool all_servers = dice.chance(0.4) && disk != "empty";
  std::string faults = parting(dice);
  faults += mishap(dice, dies, dies + off);
  return fmt::format(
      R"(duration_s = {duration}
    seed = {seed}
    settings = {{slew_ppm = {slew}}}
    site = [{{name = "a", servers = 3, hosts = 3, lan_delay_ms = 0.01}},
            {{name = "b", servers = 2, hosts = 3, lan_delay_ms = 0.01}},
            {{name = "c", servers = 2, hosts = 0, lan_delay_ms = 0.01}}]
    link = [{{between = ["a", "b"], delay_ms = 0.02}}, {{between = ["a", "c"], delay_ms = {far}}},
            {{between = ["b", "c"], delay_ms = {far}}}]
    {region}
    load = {{scopes = true}}
    fault = [
      {{at_s = {cut_at}, do = "isolate", target = "site:a", for_s = {cut}}},
      {{at_s = {dies}, do = "isolate", target = "nodes:h1,h2"}},
      {{at_s = {dies}, do = "kill", target = "nodes:h3", reboot = true, for_s = {off}}},
      {{at_s = {dies}, do = "kill", target = "{servers}", reboot = true, disk = "{disk}", for_s = {off}}},
      {faults}])",
      fmt::arg("duration", std::ceil(dies + off) + (all_servers ? 6 : 4)), fmt::arg("seed", seed),
      fmt::arg("slew", slew), fmt::arg("far", far),
      fmt::arg("region", has_region ? "region = [{name = 'r', sites = ['a', 'b']}]" : ""),
      fmt::arg("cut_at", kCutAt), fmt::arg("cut", dies - kCutAt), fmt::arg("dies", dies),
      fmt::arg("off", off), fmt::arg("servers", all_servers ? "all-servers" : "servers:100%@a"),
      fmt::arg("disk", disk), fmt::arg("faults", faults));
}

// Whether all of site a's hosts read in each of its scopes in the last second. h3 has no other way
// to that than a resume.
bool has_resumed(const Report& report) {
  const auto reads = [](const ScopeReport& scope) {
    return scope.sites.empty() || std::isfinite(scope.sites.front().series.back().max_of_all);
  };
  return std::ranges::all_of(report.scopes, reads);
}

const std::vector<std::string> kDisks{"kept", "old", "empty", "init"};

// By default each kind of disk gets seeds of its own.
std::pair<uint64_t, uint64_t> seeds(const std::string& disk) {
  constexpr uint64_t kEach = 8;
  const uint64_t before = kEach * (std::ranges::find(kDisks, disk) - kDisks.begin());
  const char* range = secure_getenv("SPANCLOCK_SEEDS");
  if (range == nullptr) return {before + 1, before + kEach};
  const std::string text = range;
  return {std::stoull(text), std::stoull(text.substr(text.find('-') + 1))};
}

class PowerCuts : public testing::TestWithParam<std::string> {};

TEST_P(PowerCuts, LeaveAScopeInOrderWithUnheardHosts) {
  const auto [first, last] = seeds(GetParam());
  for (uint64_t seed = first; seed <= last; ++seed) {
    const std::string text = drawn(seed, GetParam());
    const auto scenario = parse_scenario(text, "drawn.toml");
    ASSERT_TRUE(scenario) << scenario.error();
    const Report report = simulate(*scenario);
    EXPECT_THAT(report.failures, testing::IsEmpty()) << text;
    EXPECT_TRUE(has_resumed(report)) << text;
  }
}

INSTANTIATE_TEST_SUITE_P(Disks, PowerCuts, testing::ValuesIn(kDisks),
                         [](const auto& disk) { return disk.param; });

}  // namespace
}  // namespace sc::lab
