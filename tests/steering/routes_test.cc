#include "protocol/steering/routes.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

// A steerer takes over while two sites have no link, and reach each other through a third.
TEST(UsualTrip, IsLearntOnceAMissingLinkIsMeasured) {
  UsualTrip usual;
  ClusterTime now{1h};
  const auto pass = [&](Duration trip, bool fits) {
    for (int frame = 0; frame < 100; ++frame) usual.add(trip, fits, now += 50ms);
  };
  pass(kLargestDuration, true);
  pass(1ms, true);
  EXPECT_FALSE(usual.is_longer());
  pass(8ms, false);
  EXPECT_TRUE(usual.is_longer());
}

}  // namespace
}  // namespace sc
