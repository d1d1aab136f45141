#pragma once

// A network interface of this machine, as it is now.

#include <string>
#include <vector>

#include "base/result.h"
#include "os/udp.h"

namespace sc {

using LinkAddress = std::array<uint8_t, 6>;

struct Interface {
  std::string name;
  int index = 0;
  LinkAddress link_address{};
  std::vector<Ip> ips;
  unsigned queues = 1;  // that receive

  // Fails unless it is an Ethernet interface.
  static Result<Interface> find(const std::string& name);
};

}  // namespace sc
