// For how long a server asks its hosts for the time.

#include "protocol/server/time_search.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

// A new oscillator, whose span is readable but far wider than its site's pins.
class Searching : public testing::Test {
 protected:
  static constexpr Era kEra{1, 100, 150, 250ms};

  Searching() {
    state.frames.cluster() = {.era = kEra, .horizon = around(0ms).latest + 1h};
    state.enter(Scope::cluster, kEra);
    state.move_to(Scope::cluster, kClusterScope);
    state.times.cluster().learn(Provenance::away, {now, around(20ms)}, {});
  }
  Span around(Duration half_width) const {
    const ClusterTime time{1000h + now.time_since_epoch()};
    return Span{time, time}.padded(half_width);
  }
  bool asks_after(Duration length, bool awaits_pin) {
    for (const LocalTime end = now + length; now < end; now += 50ms)
      EXPECT_TRUE(search.count_votes(state, {}, {}, awaits_pin, now));
    return search.wants_handback(state, now);
  }

  LocalTime now{1s};
  TimeState state;
  TimeSearch search{now, /*parted=*/false};
};

TEST_F(Searching, GoesOnWhileAnAnchorHasNeitherAPinNorAVote) {
  EXPECT_TRUE(asks_after(1min, /*awaits_pin=*/true));
  EXPECT_FALSE(asks_after(6s, /*awaits_pin=*/false));
}

TEST_F(Searching, EndsSoonAfterAVoteThoughNoPinComes) {
  ASSERT_TRUE(asks_after(1s, /*awaits_pin=*/true));
  const Span span = around(10ms);
  for (uint32_t ip = 1; ip <= 3; ++ip) {
    search.add({.from = Address::v4(ip, 1000),
                .era = kEra,
                .times = {{HandedTime{kClusterScope, span, span.latest, span.latest}}},
                .received = {7, now},
                .echo_replied = Instant{7, now}},
               state, {7, now});
  }
  EXPECT_FALSE(asks_after(6s, /*awaits_pin=*/true));
}

TEST_F(Searching, ADisputeThatOnlyTheSitesScopeShowsIsSettledThere) {
  constexpr ScopeId kSite = 5;
  for (const Duration error : {0ms, 3ms}) {
    search = {now, /*parted=*/false};
    now += 200ms;
    state.move_to(Scope::site, kSite);
    const Span span = around(1ms);
    state.times[Scope::site].learn(Provenance::home,
                                   {now, {span.earliest + error, span.latest + error}}, {});
    const HandedTime wide{kClusterScope, around(20ms), span.latest, around(20ms).latest};
    search.add({.from = Address::v4(1, 1000),
                .era = kEra,
                .times = {{wide, {}, HandedTime{kSite, span, span.latest, span.latest}}},
                .received = {7, now},
                .echo_replied = Instant{7, now}},
               state, {7, now});
    now += 800ms;
    Peers::Peer& rival =
        state.peers.add(2, state.site, {9, {now, now}, {now, now}}, 0ns, state.rates);
    rival.times.cluster() = {now, around(20ms)};
    rival.crosses = true;
    EXPECT_EQ(search.count_votes(state, {}, {}, /*awaits_pin=*/false, now), error == 0ms);
  }
}

}  // namespace
}  // namespace sc
