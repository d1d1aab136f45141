#include "tools/monitor/shared_reply.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>
#include <vector>

#include "support/basics.h"

namespace sc::test {
namespace {

// Checks that all but a few of a crowd get `status` while a reply is being made.
void expect_crowd_to_get(SharedReply& shared, int status) {
  constexpr int kCrowd = SharedReply::kMostWaiting + 20;
  std::promise<void> go_on;
  const auto slowly = [released = go_on.get_future().share()] {
    released.wait();
    return HttpReply{};
  };
  std::atomic<int> served = 0;
  std::vector<std::jthread> crowd(kCrowd);
  for (std::jthread& client : crowd)
    client = std::jthread([&] { served += shared.get(slowly).status == status ? 1 : 0; });
  EXPECT_TRUE(eventually([&] { return served >= kCrowd - SharedReply::kMostWaiting; }));
  go_on.set_value();
}

TEST(SharedReply, ThoseWhoCannotWaitGetTheLastReply) {
  SharedReply shared(0s, 1h);
  shared.get([] { return HttpReply{201}; });
  expect_crowd_to_get(shared, 201);
}

TEST(SharedReply, AnOldReplyIsNotPassedOffAsNew) {
  SharedReply shared(0s, 0s);
  shared.get([] { return HttpReply{201}; });
  expect_crowd_to_get(shared, 503);
}

}  // namespace
}  // namespace sc::test
