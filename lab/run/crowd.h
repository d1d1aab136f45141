#pragma once

// Hosts by the million, for which no machine has the sockets, mappings or files. They run inside
// the lab, and their requests reach the servers as any host's do.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/xdp/port.h"
#include "run/costs.h"
#include "run/crowd_thread.h"

namespace sc::lab {

class Crowd {
 public:
  // What a crowd can't do that the scenario needs, if anything.
  static std::optional<std::string> obstacle(const Scenario& scenario);
  // Before any server starts. `testbed` must outlive it.
  static Result<std::unique_ptr<Crowd>> open(const Testbed& testbed, const Addresses& addresses);
  Crowd(const Crowd&) = delete;
  Crowd& operator=(const Crowd&) = delete;
  ~Crowd();

  // Starts the hosts, as fast as they get their readings.
  Result<> start();
  // How many have never had a reading.
  size_t unready() const;
  // Once none is unready. They stamp until the scenario's end, and `origin` is its true start.
  void begin(Judge& judge, Duration origin);
  void stop(Usage& usage);

 private:
  // What one thread will have.
  struct Share {
    NodeId first = 0;
    NodeId hosts = 0;
    CrowdPort port;
  };

  explicit Crowd(const Testbed& testbed);
  Result<> lay_cable(NodeId server, const Address& address);

  const Testbed& testbed_;
  Duration watch_period_;
  std::vector<XdpPort> xdp_ports_;  // without their queues
  std::vector<Share> shares_;       // until the start
  std::vector<std::unique_ptr<CrowdThread>> threads_;
};

}  // namespace sc::lab
