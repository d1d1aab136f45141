#pragma once

// The network of a run. Every server's `wan_address` leads here, and so does its `address` in a
// site whose own network is slower than loopback.

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/os/udp.h"
#include "run/addresses.h"
#include "run/placement.h"
#include "scenario/situation.h"

namespace sc::lab {

// How much longer than their drawn delays packets were held.
struct Excess {
  Duration median{};
  Duration p99{};
};

struct RelayCounts {
  uint64_t control_packets = 0;  // between servers, and of administration
  uint64_t host_packets = 0;
  uint64_t dropped = 0;
  Excess control_excess;
  Excess host_excess;  // of the thread that did worst
};

// A packet from node A to B's WAN address waits out its path's delay, and then reaches B from A's
// WAN address, so that the reply comes back the same way. None ever leaves early.
class Relay {
 public:
  // Takes a block of ports that no other run holds. `placement` must outlive the relay.
  static Result<std::unique_ptr<Relay>> open(const Situation& situation, uint64_t seed,
                                             const Placement& placement);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  const Addresses& addresses() const { return addresses_; }
  // Holds for every packet that arrives after it returns.
  void set(const Situation& situation);
  RelayCounts counts() const;
  // Leaves the packets so far out of `Excess`.
  void forget_excess();

 private:
  class Lane;

  Relay(const Addresses& addresses, const Situation& situation);
  void start(std::vector<UdpSocket> sockets, uint64_t seed, const Placement& placement);

  Addresses addresses_;
  std::vector<std::atomic<uint16_t>> host_ports_;  // from which each host last sent
  std::mutex mutex_;
  std::shared_ptr<const Situation> situation_;
  std::atomic<uint64_t> version_ = 1;  // of the situation
  Waker stopping_;
  std::vector<std::unique_ptr<Lane>> lanes_;  // the first one carries control traffic alone
  std::vector<std::jthread> threads_;
};

}  // namespace sc::lab
