#pragma once

// A network interface of this machine, as it is now.

#include <ifaddrs.h>

#include <string>
#include <vector>

#include "common/base/result.h"
#include "platform/os/udp.h"

namespace sc {

using LinkAddress = std::array<uint8_t, 6>;

struct Interface {
  std::string name;
  int index = 0;
  LinkAddress link_address{};
  std::vector<Ip> ips;
  unsigned queues = 1;  // that both receive and send, as a reply leaves on its request's

  // Fails unless it is an Ethernet interface, and the frames for its Ethernet address are its own.
  // A bond's are its members', and a VLAN's reach the card's program with their tags stripped.
  static Result<Interface> find(const std::string& name);
  // The same, from what getifaddrs(3) gave.
  static Result<Interface> find_in(const ifaddrs* list, const std::string& name);

  // Whether the driver says that it can send what an XDP program makes. Many say so only once they
  // have a program, and a veth only if its peer polls for frames. False before Linux 6.3.
  bool sends_xdp_frames() const;
};

}  // namespace sc
