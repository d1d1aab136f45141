// Rounds in which a liar is the only one to report, or the only one left to ask.

#include "rounds.h"

namespace sc::test {
namespace {

using LoneLiar = Rounds;

TEST_F(LoneLiar, InheritsNoRowsHoweverManyThereAre) {
  Frame frame = next(empty, reports({1, 2, 3}, 0s), around(0s)).value();
  // Server 3 goes through oscillators, and loses a millisecond with each.
  OscillatorId liar = 3;
  for (int n = 1; n <= 40; ++n) {
    Report alone = report(liar + 10, 0s);
    for (const Row& row : frame.timelines.front().rows) link(alone, row.at.oscillator, n * 1ms);
    liar += 10;
    const auto limit = Proofs(frame.timelines.front(), {frame, {alone}, topology}, 0).allowed();
    if (!limit) break;  // the rows count as lost, and it has no span
    const auto [low, high] = std::minmax(limit->highest_earliest, limit->lowest_latest);
    if (const auto made = next({frame}, {alone}, Span{low, high})) frame = *made;
  }
  // Its counter jumps, and it gets a pin an hour ahead.
  if (const auto made = next({frame}, {report(liar, 1h)}, around(1h, 200ms))) frame = *made;
  // One second after its pin, server 1 can't be told that an hour has passed.
  Report sound = report(1, 1s);
  for (const Row& row : frame.timelines.front().rows) link(sound, row.at.oscillator, 1h);
  EXPECT_FALSE(next({frame}, {sound}, around(1h, 2s)));
}

TEST_F(LoneLiar, DoesNotEndTheRowsOfAnotherSite) {
  Frame frame = next(empty, reports({1, 2, 3, 4, 5, 6}, 0s), around(0s)).value();
  auto round = reports({1, 2, 3, 4, 5, 6}, 1s);
  for (Report& one : round) know(one, around(1s, 1ms), frame.horizon);
  frame = next({frame}, round, around(1s)).value();

  Report liar = report(3, 1h);
  know(liar, around(1h, 2s), frame.horizon);
  if (const auto made = next({frame}, {liar}, around(1h, 2s))) frame = *made;
  EXPECT_TRUE(frame.has_row_on(4));
  EXPECT_LT(frame.not_before, kPinned + 2s);
}

TEST_F(LoneLiar, DoesNotLetAnEraBeginBelowTheReadsBeforeIt) {
  empty.not_before = kPinned;
  const auto first = next(empty, {report(3, 1h)}, around(0s));
  ASSERT_TRUE(first);
  // The liar's counter then goes back by a minute.
  Report sound = report(1, 1s);
  link(sound, 3, 59min);
  EXPECT_FALSE(next({*first}, {sound}, Span{kPinned - 1min, kPinned - 58s}));
}

TEST_F(LoneLiar, IsNotBelievedOnceItWasRemovedFromItsSite) {
  // Server 3 is pinned with the others. Then its counter gains a minute, and the others lose no
  // time in removing it, and server 2.
  const Frame frame = next(empty, reports({1, 2, 3}, 0s), around(0s)).value();
  roster.members.erase(roster.members.begin() + 1, roster.members.begin() + 3);
  topology = Topology(roster);
  Report sound = report(4, 1s);
  link(sound, 3, 1min);
  const History lost{frame, kPinned + 1ms};
  EXPECT_FALSE(next(lost, {sound}, Span{kPinned + 1min, kPinned + 62s}));
}

// Server 3's counter loses a minute. It is caught, and goes on with another oscillator. Then frames
// are lost, and so are servers 1 and 2.
class CaughtAndLeftAlone : public Rounds {
 protected:
  // What the frame allows a pin of server 4.
  std::optional<Limit> limit_after(const Frame& frame, const std::optional<Span>& own) {
    declare_the_liar_alone();
    Report sound = report(4, 100s);
    for (const OscillatorId peer : {1, 2, 13}) link(sound, peer);
    link(sound, 3, -1min);
    if (own) know(sound, *own, frame.horizon);
    const Frame last = opened({frame, kPinned + 101s});
    return Proofs(last.timelines.front(), {last, {sound}, topology}, 0).allowed();
  }
  void declare_the_liar_alone() {
    roster.members.erase(roster.members.begin(), roster.members.begin() + 2);
    roster.settings.unmasked_sites = {"a"};
    topology = Topology(roster);
  }

  Frame first = next(empty, reports({1, 2, 3}, 0s), around(0s)).value();
};

TEST_F(CaughtAndLeftAlone, ItIsNotBelievedForTheOscillatorThatItGaveUp) {
  Report fresh = report(13, 1s);
  for (const OscillatorId peer : {1, 2, 3}) link(fresh, peer);
  const Frame second = next({first}, {fresh}, around(1s, 1ms)).value();
  // Servers 1 and 2 have no rows left, as if they had been retired.
  Frame frame = second;
  std::erase_if(frame.timelines.front().rows, [](const Row& row) { return row.at.oscillator < 3; });
  EXPECT_FALSE(limit_after(frame, std::nullopt));
}

TEST_F(CaughtAndLeftAlone, ItsRowIsNotBelievedAgainstTheReportsOwnSpan) {
  const Span own = around(100s, 25ms);
  EXPECT_GE(limit_after(first, own).value().lowest_latest, own.latest);
}

// Its peers died before it had the site's time again, so it has only the cluster's.
TEST_F(CaughtAndLeftAlone, ItsRowIsNotBelievedAgainstTheClustersTime) {
  auto round = reports({1, 2, 3}, 1s);
  for (Report& one : round) know(one, around(1s, 1ms), first.horizon);
  const Frame frame = next({first}, round, around(1s)).value();
  declare_the_liar_alone();
  for (const Duration lead : {0ms, -160ms, 160ms}) {
    Report fresh = report(13, 5s);
    permit(fresh, 2ms);
    link(fresh, 3, lead);
    const Frame last = opened({frame, kPinned + 6s});
    const Evidence evidence(last, {fresh}, topology);
    const auto limit = Proofs(last.timelines.front(), evidence, 0).allowed();
    EXPECT_LE(limit.value().highest_earliest, kPinned + 5s - 2ms);
    EXPECT_GE(limit.value().lowest_latest, kPinned + 5s + 2ms);
  }
}

}  // namespace
}  // namespace sc::test
