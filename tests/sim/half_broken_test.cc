// A fault within one site or on its links costs the other sites no more than that site's death.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <sstream>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Faults last from 5 to 25 s.
constexpr size_t kBegins = 5;
constexpr size_t kEnds = 25;
// The hosts of this network have 4.4 ms, also with a site dead. A fault takes a moment to show.
constexpr double kCalmMs = 4.5;
constexpr double kBystanderMs = 4.6;

struct Route {
  char from, to;
  double there_ms, back_ms;
};
// Harrowgate's.
constexpr std::array<Route, 6> kRoutes{{{'a', 'b', 0.55, 0.45},
                                        {'a', 'c', 3.2, 2.8},
                                        {'a', 'd', 7.8, 7.2},
                                        {'b', 'c', 2.9, 3.1},
                                        {'b', 'd', 7.3, 7.7},
                                        {'c', 'd', 8.3, 7.7}}};

struct Outcome {
  Report report;
  std::string trace;

  double widest_ms(std::string_view sites, size_t from = kBegins, size_t until = kEnds) const {
    double widest = 0;
    for (const char site : sites) {
      for (size_t second = from; second < until; ++second)
        widest = std::max(widest, report.sites.at(site - 'a').series.at(second).max_of_all);
    }
    EXPECT_GT(widest, 0);
    return widest;
  }
  double after_the_heal_ms(std::string_view sites) const {
    return widest_ms(sites, kEnds + 3, kEnds + 5);
  }
  // The times of the trace's lines with that text, from the first fault on.
  std::vector<double> times_of(std::string_view text) const {
    std::vector<double> times;
    std::istringstream lines(trace.substr(trace.find("FAULT")));
    for (std::string line; std::getline(lines, line);) {
      if (line.find(text) != std::string::npos) times.push_back(std::stod(line));
    }
    return times;
  }
};

Outcome play_on(const std::string& network, const std::string& faults, int seed = 1) {
  const auto scenario = parse_scenario(fmt::format(R"(duration_s = 30
    seed = {}
    clocks = {{drift_ppm = 20, wall_error_ms = 50}}
    {}
    fault = [{}])",
                                                   seed, network, faults),
                                       "half-broken.toml");
  EXPECT_TRUE(scenario) << scenario.error();
  std::ostringstream trace;
  Outcome outcome{simulate(scenario.value(), {.trace = &trace})};
  outcome.trace = trace.str();
  EXPECT_THAT(outcome.report.failures, IsEmpty());
  return outcome;
}

Outcome play(const std::string& faults, int servers = 3, int seed = 1) {
  std::string sites;
  for (const char name : std::string_view("abcd")) {
    sites += fmt::format(
        "{{name = '{}', servers = {}, hosts = 3, lan_delay_ms = 0.15, lan_jitter_ms = 0.15}},",
        name, servers);
  }
  std::string links;
  for (const auto& [from, to, there, back] : kRoutes) {
    links += fmt::format("{{between = ['{}', '{}'], delay_ms = [{}, {}], jitter_ms = 0.1}},", from,
                         to, there, back);
  }
  return play_on(fmt::format("site = [{}]\nlink = [{}]", sites, links), faults, seed);
}

// For a width that varies by the seed about as much as it lies below its limit.
double median_over_seeds(const std::string& faults, const auto& width_of) {
  std::array<double, 5> widths{};
  for (int seed = 1; double& width : widths) {
    SCOPED_TRACE(fmt::format("seed {} of {}", seed, faults));
    width = width_of(play(faults, 3, seed++));
  }
  std::ranges::sort(widths);
  return widths[widths.size() / 2];
}

std::string fault(std::string_view keys) {
  return fmt::format("{{at_s = {}, for_s = {}, {}}},", kBegins, kEnds - kBegins, keys);
}

constexpr char kEverySite = '*';

std::string slower(char site, double out_ms, double in_ms, double jitter_ms = 0.1,
                   int loss_percent = 0) {
  std::string faults;
  for (const auto& [from, to, there, back] : kRoutes) {
    if (from != site && to != site && site != kEverySite) continue;
    faults +=
        fault(fmt::format("do = 'link', between = ['{}', '{}'], delay_ms = [{}, {}], jitter_ms = "
                          "{}, loss_percent = {}",
                          from, to, there + (from == site ? out_ms : in_ms),
                          back + (from == site ? in_ms : out_ms), jitter_ms, loss_percent));
  }
  return faults;
}

std::string cut(char one, char other) {
  return fault(fmt::format("do = 'cut', between = ['{}', '{}']", one, other));
}

std::string lose_other_sites(std::string_view servers_of_d) {
  std::string faults;
  for (const char site : std::string_view("abc")) {
    faults += fault(
        fmt::format("do = 'sever', target = 'nodes:{}', peers = 'site:{}'", servers_of_d, site));
  }
  return faults;
}

struct Case {
  std::string name;
  std::string bystanders;
  std::string faults;

  friend std::ostream& operator<<(std::ostream& out, const Case& one) { return out << one.name; }
};

using HalfBrokenSite = testing::TestWithParam<Case>;

TEST_P(HalfBrokenSite, PaysAloneAndIsBackInThreeSeconds) {
  const Outcome outcome = play(GetParam().faults);
  EXPECT_LT(outcome.widest_ms(GetParam().bystanders), kBystanderMs);
  EXPECT_LT(outcome.after_the_heal_ms("abcd"), kCalmMs);
}

INSTANTIATE_TEST_SUITE_P(
    With, HalfBrokenSite,
    testing::Values(
        Case{"Bufferbloat", "abc", slower('d', 80, 0, 5)},
        Case{"BufferbloatAtTheSteerer", "bcd", slower('a', 80, 0, 5)},
        Case{"DeepBufferbloat", "abc", slower('d', 700, 0, 20)},
        Case{"DeepBufferbloatAtTheSteerer", "bcd", slower('a', 150, 150, 20)},
        Case{"LongerRoutes", "abc", slower('d', 8, 8)},
        Case{"SlightlyLongerRoutes", "abc", slower('d', 1, 1)},
        Case{"LongerRoutesAndTakeovers", "abd",
             slower('c', 8, 8) + "{at_s = 9, do = 'transfer', target = 'servers:1', every_s = 4, "
                                 "until_s = 22}"},
        Case{"QueuesBeforeItsServers", "abc",
             fault("do = 'lag', target = 'servers:100%@d', delay_ms = 2, jitter_ms = 2")},
        Case{"OneServerOfEachOtherSiteInReach", "abc",
             fault("do = 'sever', target = 'site:d', peers = 'nodes:s1,s3,s4,s6,s7,s9'")},
        Case{"OnlyADetour", "abc", cut('a', 'd') + cut('b', 'd')},
        Case{"OnlyADetourThroughOneServer", "ac",
             cut('a', 'd') + cut('c', 'd') + fault("do = 'pause', target = 'others@b'")}),
    testing::PrintToStringParamName());

TEST(SiteWithTwoOfThreeAnchorsCutOff, PaysAloneAndIsBackInThreeSeconds) {
  constexpr double kWorstSeedMs = 4.573;  // the widest of 24 seeds at 297187fd
  const auto healed_ms = [&](const Outcome& outcome) {
    EXPECT_LT(outcome.widest_ms("abc"), kBystanderMs);
    const double width = outcome.after_the_heal_ms("abcd");
    EXPECT_LT(width, kWorstSeedMs);
    return width;
  };
  EXPECT_LT(median_over_seeds(lose_other_sites("s11,s12"), healed_ms), kCalmMs);
}

TEST(SlowRoutes, LeaveTheirSiteNarrowerThanACutWould) {
  const double cut_off = play(fault("do = 'isolate', target = 'site:d'")).widest_ms("d");
  const Outcome slow = play(slower('d', 8, 8));
  EXPECT_LT(slow.widest_ms("d"), cut_off - 2);
  EXPECT_THAT(slow.trace, HasSubstr("anchor s10 is slow_site"));
}

TEST(SlowRoutes, AreSharedOnceTheOperatorSetsTheAnchorSites) {
  const Outcome outcome = play(
      slower('d', 1, 1) + "{at_s = 12, for_s = 0.2, do = 'anchor-sites', sites = ['a', 'c', 'd']}");
  EXPECT_GT(outcome.widest_ms("d", 10, 12), outcome.widest_ms("c", 10, 12) + 0.7);
  EXPECT_NEAR(outcome.widest_ms("d", 22), outcome.widest_ms("c", 22), 0.2);
}

// Returns the other sites' widest read once the steering has left site a.
double expect_to_leave_once(const Outcome& outcome) {
  constexpr double kWorstSeedMs = 4.614;  // the widest of 24 seeds at 297187fd
  EXPECT_EQ(outcome.times_of("its links are slow or lose packets").size(), 1U);
  EXPECT_LT(outcome.widest_ms("bcd"), 5);
  EXPECT_LT(outcome.after_the_heal_ms("abcd"), kCalmMs);
  const double width = outcome.widest_ms("bcd", kBegins + 3);
  EXPECT_LT(width, kWorstSeedMs);
  return width;
}

TEST(Steering, LeavesBadLinksOnce) {
  for (const std::string& faults :
       {slower('a', 0, 0, 0.1, 60),
        fault("do = 'lag', target = 'nodes:s1', delay_ms = 100, jitter_ms = 10")}) {
    SCOPED_TRACE(faults);
    EXPECT_LT(expect_to_leave_once(play(faults)), kBystanderMs);
  }
}

TEST(Steering, LeavesSlowAndLossyLinksOnce) {
  EXPECT_LT(median_over_seeds(slower('a', 40, 40, 20, 40), expect_to_leave_once), kBystanderMs);
}

TEST(Steering, StaysWhereNoPlaceIsBetter) {
  for (const std::string& faults : {slower(kEverySite, 0, 0, 0.1, 40),
                                    slower(kEverySite, 80, 80, 10), slower('d', 0, 0, 0.1, 60)})
    EXPECT_THAT(play(faults).report.takeovers, IsEmpty()) << faults;
}

TEST(SteppedSite, DragsNoOtherAlong) {
  const Outcome outcome =
      play("{at_s = 5, do = 'jump', target = 'site:d', clock = 'wall', by_ms = 20}");
  EXPECT_GT(outcome.widest_ms("d"), 10);
  EXPECT_LT(outcome.widest_ms("abc"), kCalmMs);
}

TEST(CutLink, IsSharedByItsTwoEnds) {
  const Outcome outcome = play(cut('c', 'd'));
  EXPECT_LT(outcome.widest_ms("cd"), 5.8);
  EXPECT_LT(outcome.after_the_heal_ms("abcd"), kCalmMs);
}

TEST(CutLink, LeavesOneSiteNarrowWhereThereIsNoDetour) {
  const Outcome outcome = play_on(R"(settings = {unmasked_sites = []}
    site = [{name = 'a', servers = 3, hosts = 2}, {name = 'b', servers = 3, hosts = 2},
            {name = 'c', servers = 1}]
    link = [{between = ['a', 'b'], delay_ms = 8}, {between = ['a', 'c'], delay_ms = 3},
            {between = ['b', 'c'], delay_ms = 8}])",
                                  cut('a', 'b'));
  EXPECT_LT(std::min(outcome.widest_ms("a"), outcome.widest_ms("b")), kCalmMs);
  EXPECT_LT(outcome.after_the_heal_ms("ab"), kCalmMs);
}

// One site gives way, but every host still reaches two servers of the other.
TEST(CutLink, BetweenTwoPairsLeavesEveryHostBound) {
  const Outcome outcome = play_on(R"(expect = {leeway = true, network_limit = true}
    site = [{name = 'a', servers = 2, hosts = 3}, {name = 'b', servers = 2, hosts = 3}]
    link = [{between = ['a', 'b'], delay_ms = 1}])",
                                  fault("do = 'sever', target = 'nodes:s1', peers = 'nodes:s3'"));
  for (const SiteReport& site : outcome.report.sites) {
    const Moment& late = site.series.at(kEnds - 1);
    EXPECT_EQ(late.max, late.max_of_all) << site.name;
  }
}

// Either of the two may be the one that gives way first.
TEST(CutLink, InsideASiteCostsTheServerThatHostsCannotReach) {
  for (const char* keys : {"target = 'nodes:s2', peers = 'nodes:s3,h1'",
                           "target = 'nodes:s3', peers = 'nodes:s2,h1'"}) {
    const Outcome outcome = play_on("site = [{name = 'a', servers = 3, hosts = 1}]",
                                    fault(fmt::format("do = 'sever', {}", keys)));
    EXPECT_LT(outcome.widest_ms("a", 15), 0.5) << keys;
  }
}

TEST(HalfConnectedAnchors, GiveWayToSparesWithinASecond) {
  const std::string calm = play("", 5).trace;
  std::vector<std::string> lost;
  for (int server = 16; server <= 20; ++server) {
    if (calm.find(fmt::format("s{} is now an anchor", server)) == std::string::npos) continue;
    lost.push_back(fmt::format("s{}", server));
    const std::string anchors = fmt::to_string(fmt::join(lost, ","));
    const Outcome outcome = play(lose_other_sites(anchors), 5);
    const std::vector<double> times = outcome.times_of("is now an anchor of d");
    ASSERT_EQ(times.size(), std::min<size_t>(lost.size(), 2)) << anchors;
    EXPECT_LT(times.back(), kBegins + 1) << anchors;
    EXPECT_LT(outcome.widest_ms("abcd"), kBystanderMs) << anchors;
  }
  EXPECT_EQ(lost.size(), 3U);
}

TEST(SitesInALine, AreAllSteeredFromTheMiddle) {
  const Outcome outcome = play(cut('a', 'c') + cut('a', 'd') + cut('b', 'd'));
  EXPECT_EQ(outcome.report.takeovers.size(), 1U);
  // With no pins, the far end would pass 10 ms.
  EXPECT_LT(outcome.widest_ms("abcd"), 9);
}

}  // namespace
}  // namespace sc::lab
