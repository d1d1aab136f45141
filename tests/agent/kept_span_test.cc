#include "protocol/agent/kept_span.h"

#include <gtest/gtest.h>

namespace sc::test {
namespace {

// A server that reboots soon after an outage would only be made wider by the old span.
TEST(KeptSpans, OneFromBeforeAnOutageIsHandedBackForOnlyASecondAfterIt) {
  constexpr ClusterTime kStart{1'800'000'000s};
  const Rates rates{100, 150};
  KeptSpan kept;
  LocalTime needed;
  const auto sync = [&](Duration at) {
    kept.follow_outage(/*away=*/false, LocalTime{at}, needed, rates);
    kept.held = Estimate{LocalTime{at}, Span{kStart + at, kStart + at}.padded(20us), kStart + at};
  };
  const auto age_handed_back = [&] {
    return kept.held.value().as_of -
           kept.vote(/*home=*/true, /*reads_cluster=*/true, Era{}).value().as_of;
  };
  sync(0s);
  for (Duration at = 3s; at <= 4s; at += 100ms) {
    sync(at);
    EXPECT_EQ(age_handed_back(), at);
  }
  sync(4100ms);
  EXPECT_EQ(age_handed_back(), 0ns);
}

}  // namespace
}  // namespace sc::test
