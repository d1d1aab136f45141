#include "xdp/interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "os/socket_address.h"

namespace sc {
namespace {

// A driver that doesn't report its channels has one.
unsigned count_queues(const std::string& name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ioctl(any.get(), SIOCETHTOOL, &request);
  return std::max(1U, channels.rx_count + channels.combined_count);
}

}  // namespace

Result<Interface> Interface::find(const std::string& name) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return fail("can't list the interfaces: {}", last_error());
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  Interface found{name};
  bool exists = false;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name != name) continue;
    exists = true;
    const int family = entry->ifa_addr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family == AF_INET || family == AF_INET6) {
      SocketAddress address;
      std::memcpy(address.raw(), entry->ifa_addr,
                  family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
      found.ips.push_back(address.address().ip);
    } else if (family == AF_PACKET) {
      const auto* link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
      if (link->sll_hatype == ARPHRD_ETHER) found.index = link->sll_ifindex;
      std::copy_n(link->sll_addr, found.link_address.size(), found.link_address.begin());
    }
  }
  if (!exists) return fail("there is no such interface");
  if (found.index == 0) return fail("it is not an Ethernet interface");
  found.queues = count_queues(name);
  return found;
}

}  // namespace sc
