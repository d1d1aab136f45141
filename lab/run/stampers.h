#pragma once

// The applications on the hosts. They use nothing but libspanclock's public C interface.

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "run/host_clock.h"
#include "run/stamper.h"
#include "run/testbed.h"

namespace sc::lab {

class Stampers {
 public:
  // How many they need: one for each scope of each host.
  static size_t mappings(const Testbed& testbed);
  // Opens every host's page, which need not exist yet. `testbed` must outlive it.
  static Result<std::unique_ptr<Stampers>> open(const Testbed& testbed);
  Stampers(const Stampers&) = delete;
  Stampers& operator=(const Stampers&) = delete;
  ~Stampers();

  spanclock* clock_of(NodeId host) const { return clocks_[host - testbed_.first_host()].handle(); }
  // The first host that has never had a reading in each scope that it stamps in, if there is one.
  std::optional<NodeId> first_unready();

  // They stamp until the scenario's end. `origin` is the true time at which RunTime is zero.
  Result<> start(Judge& judge, Duration origin);
  Stamper::Counts stop();
  // Nothing reads on a machine that is powered off.
  void set(const Situation& situation);

 private:
  explicit Stampers(const Testbed& testbed);

  const Testbed& testbed_;
  std::vector<HostClock> clocks_;
  std::vector<std::atomic<bool>> powered_off_;  // by node
  NodeId unready_;
  std::vector<std::unique_ptr<Stamper>> stampers_;
  std::vector<Stamper::Counts> counts_;  // of each, once it has finished
  std::vector<std::jthread> threads_;
};

}  // namespace sc::lab
