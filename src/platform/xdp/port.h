#pragma once

// A UDP port, taken from an interface before the kernel's network stack sees its datagrams.

#include "platform/xdp/preparer.h"
#include "platform/xdp/queue.h"

namespace sc {

struct XdpPort {
  std::vector<XdpQueue> queues;  // one for each of the interface's
  std::vector<Preparer>
      preparers;  // by queue; none if the interface can't send the program's replies
  // Keeps redirect.bpf.c on the interface. The kernel takes the program off when this closes, so
  // also when the process dies.
  Fd link;

  // A wildcard in `local` stands for the addresses that the interface has now.
  static Result<XdpPort> open(const std::string& interface, const Address& local);
};

}  // namespace sc
