#include <gtest/gtest.h>

#include <map>

#include "protocol/steering/rule.h"

namespace sc {
namespace {

// Every counter reads real time. Servers 1 to 3 are in site a, 4 to 6 in b, and 7 to 9 in c.
class Check : public testing::Test {
 protected:
  static constexpr ClusterTime kPinned{1h};

  Check() {
    for (size_t server = 1; server <= 9; ++server)
      roster.members.push_back({std::to_string(server), std::string(1, "abc"[(server - 1) / 3])});
    topology = Topology(roster);
  }

  Report report(size_t server, Duration at) const {
    const Member& member = roster.members[server - 1];
    return {member.site_id(), member.id(), {server, LocalTime{at}}};
  }
  static void link(Report& from, OscillatorId to, Duration one_way) {
    const LocalTime now = from.at.ticks;
    from.links.push_back({to, {now - 2 * one_way, now - one_way}, {now - one_way, now}});
  }
  // Servers 1 and 4, a millisecond apart each way.
  std::vector<Report> two_sites(Duration at) const {
    std::vector<Report> reports{report(1, at), report(4, at)};
    link(reports[0], 4, 1ms);
    return reports;
  }
  Result<Frame> next(const History& history, std::vector<Report> reports,
                     std::vector<Choice> choices) const {
    const Frame last = opened(history);
    return next_frame(last, {last, std::move(reports), topology}, {std::move(choices)});
  }

  Roster roster;
  Topology topology;
  History empty{{.era = {1, 100, 150, 250ms}}};
};

TEST_F(Check, RefusesPinsThatMayNotOverlap) {
  const auto pins = [](Duration half) {
    const Span pin{kPinned - half, kPinned + half};
    return std::vector<Choice>{{0, pin}, {1, pin}};
  };
  EXPECT_TRUE(next(empty, two_sites(0s), pins(501us)));
  EXPECT_FALSE(next(empty, two_sites(0s), pins(499us)));
}

TEST_F(Check, RefusesAPinThatSlewsTooFast) {
  const auto first = next(empty, two_sites(0s), {{0, {kPinned, kPinned}}});
  ASSERT_TRUE(first);
  for (const auto& [slew, allowed] :
       std::map<Duration, bool>{{149us, true}, {151us, false}, {-149us, true}, {-151us, false}}) {
    const ClusterTime time = kPinned + 1s + slew;
    EXPECT_EQ(next({*first}, two_sites(1s), {{0, {time, time}}}).has_value(), allowed)
        << slew.count();
  }
}

TEST_F(Check, RefusesAFirstPinAmongTheReadsOfAnEarlierEra) {
  empty.not_before = kPinned;
  EXPECT_TRUE(next(empty, two_sites(0s), {{0, {kPinned, kPinned + 1ms}}}));
  EXPECT_FALSE(next(empty, two_sites(0s), {{0, {kPinned - 1ns, kPinned + 1ms}}}));
}

TEST_F(Check, RefusesAMessageThatArrivedBeforeItLeft) {
  std::vector<Report> reports = two_sites(0s);
  const Span pin{kPinned - 5ms, kPinned + 5ms};
  EXPECT_TRUE(next(empty, reports, {{0, pin}, {1, pin}}));
  reports[0].floors = {2ms};
  EXPECT_FALSE(next(empty, reports, {{0, pin}, {1, pin}}));
}

TEST_F(Check, AChainThroughASiteCountsAsItsSecondBest) {
  std::vector<Report> reports{report(1, 1s), report(4, 1s)};
  const auto least_with = [&](size_t stop, Duration one_way) {
    reports.push_back(report(stop, 1s));
    link(reports.back(), 1, one_way);
    link(reports.back(), 4, one_way);
    const auto least = Evidence(empty.frame, reports, topology).between(0, 1).least;
    return least ? std::chrono::round<std::chrono::milliseconds>(*least).count() : 999;
  };
  EXPECT_EQ(least_with(7, 1ms), 999);
  EXPECT_EQ(least_with(8, 3ms), -6);
  EXPECT_EQ(least_with(9, 2ms), -4);
}

TEST_F(Check, ARowWaitsUntilTwoOfItsSiteCanInheritIt) {
  const auto round = [&](const History& history, Duration at, const std::vector<size_t>& servers) {
    std::vector<Report> reports;
    std::vector<Choice> choices;
    for (const size_t server : servers) {
      choices.push_back({reports.size(), Span{kPinned + at, kPinned + at}.padded(1ms)});
      reports.push_back(report(server, at));
      for (const OscillatorId peer : {1, 2, 3}) link(reports.back(), peer, 10us);
    }
    return History{next(history, reports, choices).value()};
  };
  const History alone = round(round(empty, 0s, {1, 2, 3}), 1s, {1});
  EXPECT_EQ(alone.frame.timelines.front().rows.size(), 3);
  const History two = round(alone, 2s, {1, 2});
  ASSERT_EQ(two.frame.timelines.front().rows.size(), 2);
  for (const Row& heir : two.frame.timelines.front().rows) EXPECT_TRUE(heir.legacy);
}

}  // namespace
}  // namespace sc
