#include "sync/wall_step.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

constexpr Span kOwn{ClusterTime{1000h}, ClusterTime{1000h + 1ms}};

Span ahead(Duration by) { return {kOwn.earliest + by, kOwn.latest + by}; }

TEST(WallStep, ExplainsOnlyALeadOfItsOwnSizeAndOnlyForAWhile) {
  WallStep step;
  step.observe(LocalTime{1s}, 5h);
  EXPECT_FALSE(step.unheard(LocalTime{1s})) << "only changes count";
  step.observe(LocalTime{2s}, 5h + 2s);
  EXPECT_TRUE(step.unheard(LocalTime{2100ms}));
  EXPECT_FALSE(step.unheard(LocalTime{2300ms}));
  EXPECT_TRUE(step.explains(kOwn, ahead(2s), LocalTime{3s}));
  EXPECT_FALSE(step.explains(kOwn, ahead(30ms), LocalTime{3s}));
  EXPECT_FALSE(step.explains(kOwn, ahead(2s), LocalTime{6s}));
}

TEST(WallStep, AFreezeIsFoundJustAfterAnOrdinaryStep) {
  WallStep step;
  step.observe(LocalTime{1s}, 0s);
  step.observe(LocalTime{2s}, 28s);
  step.observe(LocalTime{2400ms}, 28s + 750ms);
  EXPECT_TRUE(step.explains(kOwn, ahead(750ms), LocalTime{2500ms}));
}

}  // namespace
}  // namespace sc
