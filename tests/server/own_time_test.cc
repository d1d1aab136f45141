#include "server/own_time.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

// The network delivers a pin from before the scope began anew. Its lower edge is above the new
// time.
TEST(OwnTime, TakesNoPinOfAScopesFormerLife) {
  const Era era{1, 100, 150, 250ms};
  const ClusterTime start{1'800'000'000s};
  const LocalTime now{2000s};
  const Span anew{start + 1999s, start + 1999s + 50us};
  OwnTime time(Scope::site, 7, era);
  ASSERT_TRUE(time.learn(Provenance::home, {now, anew, anew.latest}, {}));

  const Pin late{Scope::site, 7, era, {1, LocalTime{}}, {start, start}, 500ms, start + 1s};
  EXPECT_TRUE(time.pin(late, now, 50ms));
  EXPECT_EQ(time.served(now).value_or(Estimate{}).span, anew);
}

}  // namespace
}  // namespace sc
