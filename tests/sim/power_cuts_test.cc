// A site strays from the cluster's time in a cut, and loses power as the cut heals. Two of its
// hosts survive unheard, with the last spans that it gave. Its scope must resume in order with
// those. SPANCLOCK_SEEDS=FIRST-LAST plays other seeds.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

#include "sim/draft.h"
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
      fmt::arg("duration", std::ceil(dies + off) + (all_servers ? 18 : 16)), fmt::arg("seed", seed),
      fmt::arg("slew", slew), fmt::arg("far", far),
      fmt::arg("region", has_region ? "region = [{name = 'r', sites = ['a', 'b']}]" : ""),
      fmt::arg("cut_at", kCutAt), fmt::arg("cut", dies - kCutAt), fmt::arg("dies", dies),
      fmt::arg("off", off), fmt::arg("servers", all_servers ? "all-servers" : "servers:100%@a"),
      fmt::arg("disk", disk), fmt::arg("faults", faults));
}

// In these runs the cut outlasts the permit, so the survivors hold leased spans.
enum class Kind : uint8_t {
  plain,
  twice,     // the first survivors return with lapsed spans as a second power cut leaves others
  far_ahead  // at a slew of 1%, the site gains more than a resume has to spare
};

std::string drawn_with_leases(uint64_t seed, std::string_view disk, Kind kind) {
  Dice dice{Random(seed)};
  const bool far = kind == Kind::far_ahead;
  const bool twice = kind == Kind::twice;
  const double cut = [&]() -> double {
    if (far) return dice.one_of({400, 550, 700});
    return twice ? dice.one_of({40, 60}) : dice.one_of({5, 12, 20, 40});
  }();
  const double off = dice.one_of({0.1, 1.0, 4.0});
  const double dies = 2 + cut - dice.between(0, 0.4);
  const double again = dies + off + 16;
  const bool gains = far || seed % 2 == 0;
  std::vector<std::string> faults;
  const auto add = [&](double at, double lasts, const char* action, std::string_view target,
                       const std::string& keys = "") {
    faults.push_back(fault_text(at, lasts, action, aim(std::string(target)) + keys));
  };
  const auto lose_power = [&](double at, double lasts, const char* hosts) {
    add(at, lasts, "kill", fmt::format("nodes:s1,s2,s3,{}", hosts),
        fmt::format("reboot = true\ndisk = '{}'\n", disk));
  };
  // Each side leans toward its own wall clocks, and so they part.
  add(0.1, -1, "drift", "site:a", fmt::format("ppm = {}\n", gains ? 100 : -100));
  add(3.5, -1, "jump", gains ? "nodes:s4,s5,s6,s7" : "nodes:s1,s2,s3",
      fmt::format("clock = 'wall'\nby_ms = {}\n", far ? -20'000 : -200));
  add(2, cut, "isolate", "site:a");
  add(dies, twice ? again - dies : -1, "isolate", twice ? "nodes:h1,h2,h5" : "nodes:h1,h2");
  lose_power(dies, off, twice ? "h3,h4,h6" : "h3,h4");
  if (dice.chance(0.2)) add(1, cut, "slow-disk", "servers:2@a", "fsync_ms = 200\n");
  if (dice.chance(0.2)) add(dies - 1, 1, "bad-disk", "servers:2@a");
  if (dice.chance(0.2)) add(1 + cut / 2, 0.5, "kill", "steerer@a");
  if (dice.chance(0.2)) {
    add(1 + cut / 2, -1, "jump", "liar@a", "clock = 'all'\nby_ms = 3\n");
  } else if (dice.chance(0.25)) {
    add(dies, -1, "kill", "nodes:s3");
  }
  if (twice) {
    add(again, -1, "isolate", "nodes:h3,h4");
    lose_power(again, 0.1, "h6");
  }
  return fmt::format(R"(duration_s = {}
    seed = {}
    settings = {{slew_ppm = {}}}
    site = [{{name = "a", servers = 3, hosts = {}}}, {{name = "b", servers = 4}}]
    link = [{{between = ["a", "b"], delay_ms = [0.02, 0.3]}}]
    load = {{stamps_per_s = 100, scopes = true}}
    {})",
                     std::ceil(twice ? again + 17 : again + (far ? 20 : 1)), seed,
                     far ? 10'000 : 150, twice ? 6 : 4, fmt::join(faults, ""));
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
std::pair<uint64_t, uint64_t> seeds(const std::string& disk, uint64_t each) {
  const uint64_t before = each * (std::ranges::find(kDisks, disk) - kDisks.begin());
  const char* range = secure_getenv("SPANCLOCK_SEEDS");
  if (range == nullptr) return {before + 1, before + each};
  const std::string text = range;
  return {std::stoull(text), std::stoull(text.substr(text.find('-') + 1))};
}

class PowerCuts : public testing::TestWithParam<std::string> {};

TEST_P(PowerCuts, LeaveAScopeInOrderWithUnheardHosts) {
  const auto [first, last] = seeds(GetParam(), 8);
  for (uint64_t seed = first; seed <= last; ++seed) {
    const std::string text = drawn(seed, GetParam());
    const auto scenario = parse_scenario(text, "drawn.toml");
    ASSERT_TRUE(scenario) << scenario.error();
    const Report report = simulate(*scenario);
    EXPECT_THAT(report.failures, testing::IsEmpty()) << text;
    EXPECT_TRUE(has_resumed(report)) << text;
  }
}

void expect_order_past_leases(const std::string& disk, Kind kind, uint64_t each) {
  const auto [first, last] = seeds(disk, each);
  for (uint64_t seed = first; seed <= last; ++seed) {
    const std::string text = drawn_with_leases(seed, disk, kind);
    const auto scenario = parse_scenario(text, "drawn.toml");
    ASSERT_TRUE(scenario) << scenario.error();
    const Report report = simulate(*scenario);
    EXPECT_EQ(report.order_violations, 0U) << "seed " << seed;
    EXPECT_THAT(report.failures, testing::IsEmpty()) << text;
    // The last power cut leaves no healthy host but those that it rebooted, or that had lapsed
    // spans.
    EXPECT_LT(report.scopes.back().sites.front().series.back().max, 250) << text;
  }
}

class PowerCutsInACut : public testing::TestWithParam<std::string> {};

TEST_P(PowerCutsInACut, LeaveAScopeInOrderWithLeasedSpans) {
  expect_order_past_leases(GetParam(), Kind::plain, 4);
}

TEST_P(PowerCutsInACut, LeaveNoWayBackToLapsedSpans) {
  expect_order_past_leases(GetParam(), Kind::twice, 1);
}

TEST_P(PowerCutsInACut, WaitForAllThatTheScopeMayHaveGained) {
  expect_order_past_leases(GetParam(), Kind::far_ahead, 1);
}

INSTANTIATE_TEST_SUITE_P(Disks, PowerCutsInACut, testing::Values("kept", "old", "empty"),
                         [](const auto& disk) { return disk.param; });
INSTANTIATE_TEST_SUITE_P(Disks, PowerCuts, testing::ValuesIn(kDisks),
                         [](const auto& disk) { return disk.param; });

}  // namespace
}  // namespace sc::lab
