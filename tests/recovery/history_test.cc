// What an operator's `--down-for` says of the frames before a gap.

#include "protocol/recovery/history.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr Era kEra{1, 100, 150, 250ms};
constexpr ClusterTime kKnown{1h};
constexpr ClusterTime kNow = kKnown + 100s;

// Two servers of a site, whose upper edges are at `kNow`. Pins hold for half a second.
class ByWord : public testing::Test {
 protected:
  ByWord() {
    for (const char* name : {"s1", "s2"}) {
      const Member& member = roster.members.emplace_back(Member{name, "site"});
      Report report{member.site_id(), member.id()};
      report.times.cluster() = {kClusterScope, {{{}, {kNow - 70ms, kNow}, kKnown}}};
      replies.push_back({.era = kEra, .report = report});
    }
  }

  Result<std::optional<ClusterTime>> horizon(const History& history, Duration down_for) const {
    return horizon_by_word(history, replies, roster, down_for);
  }
  // Before frames resume, and after.
  static std::vector<History> histories(ClusterTime shown) {
    const ClusterTime end = kNow - 5s;
    return {
        {.frame = {kEra, kKnown}, .lost_until = kNow + 1s, .shown = shown},
        {.frame = {.era = kEra, .horizon = kNow, .gap = {{kKnown, shown, end, end}}}},
        {.frame = {.era = kEra, .horizon = kNow, .gap = {{kKnown, {}, end, end}}}, .shown = shown}};
  }

  Roster roster;
  std::vector<ProbeReply> replies;
};

TEST_F(ByWord, IsRefusedIfAnEarlierProcessHeldAFrameFromWithinIt) {
  for (const History& history : histories(kKnown)) {
    EXPECT_TRUE(horizon_by_word(history, replies, roster, kNow - kKnown + 1s, kKnown));
    EXPECT_FALSE(horizon_by_word(history, replies, roster, kNow - kKnown + 5s, kKnown));
  }
}

// In 40 s, cluster time may have run 10 ms less.
TEST_F(ByWord, CreditRunsFromTheLaterOfItsStartAndTheLastFrame) {
  for (const History& history : histories(kKnown)) {
    const ClusterTime start = horizon(history, 40s).value().value();
    EXPECT_GE(start, kNow - 39s + 9999us);
    EXPECT_LT(start, kNow - 39s + 10001us);
    EXPECT_EQ(horizon(history, 1000h).value(), kKnown);
  }
}

TEST_F(ByWord, AFrameThatTheServersLackRefutesItOnlyFromWithinItsTime) {
  for (const History& history : histories(kKnown + 50s)) {
    EXPECT_TRUE(horizon(history, 50s));
    EXPECT_FALSE(horizon(history, 52s));
  }
}

TEST_F(ByWord, OneServerCannotDateIt) {
  replies.pop_back();
  for (const History& history : histories(kKnown))
    EXPECT_EQ(horizon(history, 40s).value(), std::nullopt);
}

TEST_F(ByWord, ALiarCannotDateItEarlier) {
  const auto honest = horizon(histories(kKnown).front(), 40s).value();
  replies.back().report.times.cluster().estimates.front().span = {kKnown, kKnown};
  EXPECT_EQ(horizon(histories(kKnown).front(), 40s).value(), honest);
}

using LostFrames = ByWord;

TEST_F(LostFrames, OfAScopeWithNoSpanMayHoldPastAllThatItsWiderTimeAllows) {
  for (ProbeReply& reply : replies) {
    reply.report.times = {};
    reply.report.near_wider = {kNow - 70ms, kNow};
  }
  EXPECT_GE(with_lost_frames({.era = kEra}, replies, roster).lost_until, kNow + 500ms);
}

}  // namespace
}  // namespace sc
