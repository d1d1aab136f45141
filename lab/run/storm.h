#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "platform/os/udp.h"
#include "run/testbed.h"

namespace sc::lab {

// Extra valid sync requests to servers, from outside every site.
class Storm {
 public:
  struct Counts {
    uint64_t asked = 0;  // by the scenario; the machine may not keep up
    uint64_t sent = 0;
    uint64_t answered = 0;
  };

  // `testbed` must outlive it.
  Storm(const Testbed& testbed, const Addresses& addresses);

  Result<> set_rate(NodeId server, double requests_per_s);
  Counts stop();

 private:
  Result<> start();
  void blow(const std::stop_token& stop, const UdpSocket& socket, double share);

  const Testbed& testbed_;
  Addresses addresses_;
  std::vector<std::atomic<double>> rates_;
  std::atomic<double> asked_ = 0;
  std::atomic<uint64_t> sent_ = 0;
  std::atomic<uint64_t> answered_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace sc::lab
