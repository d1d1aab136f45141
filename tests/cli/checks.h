#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "support/test_cluster.h"

namespace sc::test {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// Whether a program ended with `code`, and said `words` on either stream.
testing::AssertionResult ended(const Ran& ran, int code, std::string_view words = "");

// Waits until the host's agent has synced afresh, which an old page alone can't show.
void await_sync(const TestCluster& cluster, const std::string& host = "h1");

// Lays a server out, starts it, and waits until it is a member that gives time.
void add(TestCluster& cluster, const std::string& name);

// Reboots the cluster on disks that say what those of 0.4.0 would: that it is at feature level 2.
// Only the servers run then. They have no time, since a cluster that has leaves that level.
void lower_feature_level(TestCluster& cluster);

// Reads every host in turn until destroyed, and fails the test if a read is refused or two reads
// contradict their real order.
class OrderWatch {
 public:
  explicit OrderWatch(const TestCluster& cluster);
  OrderWatch(const OrderWatch&) = delete;
  OrderWatch& operator=(const OrderWatch&) = delete;
  ~OrderWatch();

 private:
  std::atomic<bool> stop_ = false;
  std::thread thread_;
};

}  // namespace sc::test
