#include "server/handbacks.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr Era kEra{3, 100, 150, 250ms};
constexpr Instant kNow{9, LocalTime{10s}};
constexpr ClusterTime kTrue{1000h};

// A host whose span is 1 ms to each side of the true time, plus `error`.
Handback from_host(uint64_t host, Duration error = 0ns) {
  const Span span{kTrue + error - 1ms, kTrue + error + 1ms};
  return {host, 1, kEra, span, kTrue - 1s, kNow, Handback::Echo{kNow, span.latest}};
}

TEST(Handbacks, AMinorityOfWrongHostsIsOutvoted) {
  Handbacks handbacks;
  for (uint64_t host = 0; host < 15; ++host) {
    handbacks.add(from_host(host, host < 7 ? 1h : 0h), kNow, {});
  }
  const auto agreed = handbacks.take(kNow.ticks, false).value_or(Handbacks::Agreed{});
  EXPECT_EQ(agreed.era, kEra);
  EXPECT_EQ(agreed.estimate.span, (Span{kTrue - 1ms, kTrue + 1ms}));
}

TEST(Handbacks, OneHostCountsOnceAndOnlyAsALastResort) {
  Handbacks handbacks;
  for (int n = 0; n < 20; ++n) handbacks.add(from_host(1), kNow, {});
  EXPECT_FALSE(handbacks.take(kNow.ticks + 500ms, true));
  EXPECT_FALSE(handbacks.take(kNow.ticks + 2s, false));
  EXPECT_TRUE(handbacks.take(kNow.ticks + 2s, true));
}

TEST(Handbacks, AnEchoOfAnotherOscillatorOrFromBeforeAJumpProvesNothing) {
  Handbacks handbacks;
  Handback stale = from_host(1);
  stale.echo = {{8, kNow.ticks}, kTrue};
  handbacks.add(stale, kNow, {});
  handbacks.add(from_host(2), kNow, kNow.ticks + 1ns);
  EXPECT_FALSE(handbacks.take(kNow.ticks + 2s, true));
}

}  // namespace
}  // namespace sc
