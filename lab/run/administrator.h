#pragma once

// Does what an operator would, through the admin client: watches the cluster, and changes it.

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "judge/judge.h"
#include "run/testbed.h"
#include "tools/admin/client.h"

namespace sc::lab {

class Administrator {
 public:
  // `testbed` and `judge` must outlive it.
  Administrator(const Testbed& testbed, const Addresses& addresses, Judge& judge);

  Result<> found();
  void start();
  std::optional<NodeId> anchor(SiteIndex site);  // as of a moment ago
  // Asks until the cluster acknowledges, or until the next call for that server.
  void set_member(NodeId server, bool member);
  void ask(Goal goal);
  // The members that a `recover` left, once for each that is done.
  std::optional<std::vector<NodeId>> take_recovered();  // until it is done or refused
  // Stops all that, and asks the steerer who the members are, if any change was asked for.
  std::optional<std::vector<NodeId>> final_members();

 private:
  struct Task {
    uint64_t number = 0;
    Goal goal;
    std::optional<NodeId> server;  // whose membership it changes
  };

  AdminResult run(const Goal& goal, Duration timeout);
  void watch(const std::stop_token& stop);
  void work(const std::stop_token& stop);
  std::optional<std::vector<NodeId>> ask_for_members();  // by the steerer's own roster
  void enqueue(Goal goal, std::optional<NodeId> server);

  const Testbed& testbed_;
  Addresses addresses_;
  Judge& judge_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  ClusterView view_;
  std::deque<Task> tasks_;
  uint64_t last_task_ = 0;
  std::optional<std::vector<NodeId>> recovered_;
  bool membership_touched_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sc::lab
