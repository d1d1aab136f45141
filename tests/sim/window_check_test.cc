#include "sim/window_check.h"

#include <gtest/gtest.h>

namespace sc::lab {
namespace {

Span around(Duration center, Duration half_width = 1ms) {
  return Span{ClusterTime{center}, ClusterTime{center}}.padded(half_width);
}

class AWrongRead : public testing::Test {
 protected:
  AWrongRead() { check.on_exposed_read(around(1050ms), around(1s)); }

  WindowCheck check;
};

TEST_F(AWrongRead, FailsWithoutAWindow) { EXPECT_EQ(check.conclude(), 48ms); }

TEST_F(AWrongRead, PassesInAWindow) {
  check.on_window(around(1s, 50ms));
  EXPECT_FALSE(check.conclude());
}

TEST_F(AWrongRead, FailsIfItsWindowClosesTooEarly) {
  check.on_window({ClusterTime{900ms}, ClusterTime{1h}});
  check.on_window({ClusterTime{900ms}, ClusterTime{1s}});
  EXPECT_TRUE(check.conclude());
}

TEST_F(AWrongRead, PassesIfDriftCouldExplainItByTheNextSync) {
  check.on_exposed_read(around(100s, 30ms), around(100s));
  EXPECT_FALSE(check.conclude());
}

}  // namespace
}  // namespace sc::lab
