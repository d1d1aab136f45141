#include "platform/os/seeds.h"

#include <gtest/gtest.h>

namespace sc {
namespace {

// Whether a look-up ends within `patience`.
bool looked_up(SeedList& seeds, Duration patience = 30s) {
  for (; patience > 0ns; patience -= 1ms) {
    if (seeds.collect()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

TEST(Seeds, AreLookedUpEverMoreRarelyUntilTheNodeIsFound) {
  SeedList seeds = SeedList::of({"localhost:1", "localhost:3"}).value();
  ASSERT_TRUE(looked_up(seeds));
  for (const Duration now : {0ms, 200ms, 400ms, 60'000ms, 65'000ms}) {
    seeds.look_up_while(true, now);
    EXPECT_TRUE(looked_up(seeds));
  }
  seeds.look_up_while(true, 69s);
  seeds.look_up_while(false, 69s);
  EXPECT_FALSE(looked_up(seeds, 200ms));
  seeds.look_up_while(true, 69s);
  EXPECT_TRUE(looked_up(seeds));
  EXPECT_EQ(seeds.addresses().front().port, 1);
  EXPECT_EQ(seeds.addresses().back().port, 3);
}

}  // namespace
}  // namespace sc
