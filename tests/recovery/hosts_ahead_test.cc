#include "protocol/recovery/hosts_ahead.h"

#include <gmock/gmock.h>

namespace sc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Era kEra{3, 100, 150, 250ms};
constexpr Instant kNow{9, LocalTime{10s}};

Span span_at(Duration lead, Duration half_width = 100us) {
  const ClusterTime time{1000h + lead};
  return Span{time, time}.padded(half_width);
}

class AfterACoveredStep : public testing::Test {
 protected:
  // `lead` is over the server's counter.
  Handback next_host(Duration lead, Duration half_width = 100us) {
    const Span span = span_at(lead, half_width);
    return {.era = kEra,
            .times = {{HandedTime{kClusterScope, span, {}, span.latest}}},
            .received = kNow,
            .echo_replied = kNow,
            .clock = ++last_host};
  }
  void add_hosts(int count, Duration lead, Duration half_width = 100us) {
    for (int n = 0; n < count; ++n) hosts.add(next_host(lead, half_width), kNow, began);
  }
  void add_peer(Duration lead) {
    hosts.add_peer(Scope::cluster, kEra, {kNow.ticks, span_at(lead)}, /*near=*/true);
  }
  std::vector<OscillatorId> challenged(Duration lead, Duration after = 1s) const {
    const Challenge challenge = hosts.challenges(kNow.ticks + after).cluster();
    return challenge.ceiling.is_below({.span = span_at(lead + after)}, kNow.ticks + after)
               ? challenge.hosts
               : std::vector<OscillatorId>{};
  }

  const PerScope<Ceiling> uncovered{{Ceiling{kClusterScope, kEra, {kNow.ticks, span_at(0ns)}}}};
  HostsAhead hosts{{.uncovered = uncovered}};
  LocalTime began = kNow.ticks;
  OscillatorId last_host = 0;
};

TEST_F(AfterACoveredStep, TwoHostsThatAreAheadAreChallengedEvenIfNoneKeptStep) {
  add_hosts(2, 2ms);
  add_hosts(1, 2ms, 3ms);
  add_peer(0ms);
  EXPECT_THAT(challenged(2ms), IsEmpty()) << "other servers may have heard a third";
  EXPECT_THAT(challenged(2ms, 2s), ElementsAre(1, 2));
}

TEST_F(AfterACoveredStep, AServerThatHearsNoPeerOfItsSiteChallengesNobody) {
  hosts = HostsAhead({.uncovered = uncovered, .alone_in_site = false});
  add_hosts(1, 2ms);
  EXPECT_THAT(challenged(2ms, 2s), IsEmpty());
  add_peer(0ms);
  EXPECT_THAT(challenged(2ms, 2s), ElementsAre(1));
}

TEST_F(AfterACoveredStep, OnlyALeadThatAnotherSiteDoesNotShowIsChallenged) {
  constexpr ServerId kFar = 7;
  const auto poll = [](LocalTime sent, Duration slower) {
    return Link{.out = {sent, sent + 1h + slower}};
  };
  hosts = HostsAhead({.uncovered = uncovered, .far_links = {{kFar, poll(kNow.ticks - 1s, 0ns)}}});
  add_hosts(1, 8ms);
  EXPECT_THAT(challenged(8ms, 1s), IsEmpty()) << "it may yet answer";
  EXPECT_THAT(challenged(8ms, 2s), ElementsAre(1)) << "its silence shows no freeze";
  hosts.add_exchange(kFar, poll(kNow.ticks, -1h), kEra.rates());
  EXPECT_THAT(challenged(8ms, 2s), ElementsAre(1)) << "nor does a new counter";
  hosts.add_exchange(kFar, poll(kNow.ticks, 8ms), kEra.rates());
  EXPECT_THAT(challenged(8ms, 2s), IsEmpty()) << "the server was frozen";
  hosts.add_exchange(kFar, poll(kNow.ticks, 0ms), kEra.rates());
  EXPECT_THAT(challenged(8ms, 2s), ElementsAre(1)) << "that poll was only late";
}

TEST_F(AfterACoveredStep, AServerWithNoLinksLeavesItToTheAnchorsWhileAnotherSiteAnswers) {
  add_hosts(1, 8ms);
  EXPECT_THAT(challenged(8ms, 2s), ElementsAre(1));
  hosts.add_peer(Scope::cluster, kEra, {kNow.ticks, span_at(0ms, 30ms)}, /*near=*/false);
  EXPECT_THAT(challenged(8ms, 2s), IsEmpty());
}

TEST_F(AfterACoveredStep, OneHostThatKeptStepChallengesTwoThatAreAheadWithAPeer) {
  add_hosts(2, 2ms);
  add_peer(2ms);
  EXPECT_THAT(challenged(2ms, 2s), IsEmpty()) << "the server was frozen";
  add_hosts(1, 0ns);
  EXPECT_THAT(challenged(2ms), ElementsAre(1, 2));
}

TEST_F(AfterACoveredStep, HostsThatCanWinAVoteKeepTheirSpans) {
  add_hosts(3, 2ms);
  add_hosts(2, 0ns);
  EXPECT_THAT(challenged(2ms), IsEmpty());
  add_hosts(1, 0ns);
  EXPECT_THAT(challenged(2ms), SizeIs(3));
}

TEST_F(AfterACoveredStep, WhoAsksFirstDoesNotDecide) {
  add_hosts(1, 2ms);
  add_hosts(1, 0ns);
  EXPECT_THAT(challenged(2ms, 700ms), IsEmpty());
  began -= 1s;
  add_hosts(1, 2ms);
  EXPECT_THAT(challenged(2ms, 2s), IsEmpty()) << "hosts that come late may be followed by more";
  add_hosts(2, 0ns);
  EXPECT_THAT(challenged(2ms, 2s), IsEmpty()) << "a bare majority may not last";
  add_hosts(1, 0ns);
  EXPECT_THAT(challenged(2ms, 50ms), IsEmpty());
  EXPECT_THAT(challenged(2ms, 200ms), SizeIs(2));
}

TEST_F(AfterACoveredStep, AReplayTakesNoHostOutOfTheCount) {
  add_hosts(1, 0ns);
  add_hosts(3, 2ms);
  --last_host;
  Handback replay = next_host(-1s);
  replay.echo_replied.reset();
  hosts.add(replay, kNow, began);
  EXPECT_THAT(challenged(2ms), IsEmpty());
}

TEST_F(AfterACoveredStep, AWideHostALateRequestAndAHostThatIsBehindChallengeNobody) {
  add_hosts(1, 2ms);
  add_hosts(1, 0ns, 2ms);
  add_hosts(1, -5ms);
  Handback undated = next_host(0ns);
  undated.echo_replied.reset();
  hosts.add(undated, kNow, began);
  EXPECT_THAT(challenged(2ms), IsEmpty());
}

}  // namespace
}  // namespace sc
