#include "programs/server_daemon/handoff.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace sc::test {
namespace {

constexpr int kValues = 20'000;

TEST(Latest, TheReaderSeesWholeValuesThatNeverGoBack) {
  Latest<std::vector<int>> latest;
  latest.put(std::vector(16, 0));
  std::thread writer([&] {
    for (int n = 1; n <= kValues; ++n) latest.put(std::vector(16, n));
  });
  for (int seen = 0; seen < kValues; std::this_thread::yield()) {
    const auto& value = latest.get();
    EXPECT_GE(value.front(), seen);
    seen = value.front();
    EXPECT_EQ(value, std::vector(16, seen));
  }
  writer.join();
}

TEST(BoundedQueue, KeepsOrderAndRefusesWhatDoesNotFit) {
  BoundedQueue<int, 256> queue;
  std::thread writer([&] {
    for (int n = 0; n < kValues; ++n) {
      while (!queue.push(n)) std::this_thread::yield();
    }
  });
  for (int next = 0; next < kValues;) {
    if (const auto value = queue.pop()) {
      EXPECT_EQ(*value, next++);
    }
  }
  writer.join();
  for (int n = 0; n < 256; ++n) EXPECT_TRUE(queue.push(n));
  EXPECT_FALSE(queue.push(0));
}

}  // namespace
}  // namespace sc::test
