#include "platform/xdp/interface.h"

#include <linux/ethtool.h>
#include <linux/genetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <map>

#include "common/wire/codec.h"
#include "platform/os/socket_address.h"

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
  return std::max(1U, channels.combined_count + std::min(channels.rx_count, channels.tx_count));
}

// Asks a family of generic netlink about the thing that one attribute names, and returns another
// attribute of it. `subject` is a whole number of 32-bit words.
template <class T>
std::optional<T> ask_netlink(uint16_t family, uint8_t command, uint16_t subject_type,
                             ByteView subject, uint16_t wanted_type) {
  constexpr size_t kHeaders = sizeof(nlmsghdr) + sizeof(genlmsghdr);
  const uint16_t attribute_size = sizeof(nlattr) + subject.size();
  Bytes message;
  Encoder{message}(static_cast<uint32_t>(kHeaders + attribute_size), family,
                   uint16_t{NLM_F_REQUEST}, uint64_t{0}, uint32_t{command}, attribute_size,
                   subject_type);
  append(message, subject);
  const Fd kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_GENERIC));
  if (!kernel) return std::nullopt;
  send(kernel.get(), message.data(), message.size(), 0);
  message.resize(8192);
  message.resize(
      std::max<ssize_t>(recv(kernel.get(), message.data(), message.size(), MSG_DONTWAIT), 0));
  uint32_t size = 0;
  uint16_t type = 0;
  Decoder{message}(size, type);
  if (type != family) return std::nullopt;  // an error
  uint16_t length = 0;
  for (size_t at = kHeaders; at < message.size(); at += std::max(NLA_ALIGN(length), NLA_HDRLEN)) {
    // NOLINTNEXTLINE(misc-const-correctness): it is called through a template
    Decoder attribute(ByteView{message}.subspan(at));
    T value{};
    attribute(length, type, value);
    if (attribute.ok() && type == wanted_type) return value;
  }
  return std::nullopt;
}

}  // namespace

Result<Interface> Interface::find(const std::string& name) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return fail("can't list the interfaces: {}", last_error());
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  return find_in(list, name);
}

Result<Interface> Interface::find_in(const ifaddrs* list, const std::string& name) {
  Interface found{name};
  bool is_listed = false;
  std::map<std::string, LinkAddress> links;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    // An IPv4 address may have a label, such as eth0:1.
    const bool own = std::string(entry->ifa_name, strcspn(entry->ifa_name, ":")) == name;
    is_listed |= own;
    const int family = entry->ifa_addr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (own && (family == AF_INET || family == AF_INET6)) {
      SocketAddress address;
      std::memcpy(address.raw(), entry->ifa_addr,
                  family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
      found.ips.push_back(address.address().ip);
    }
    const auto* link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    if (family != AF_PACKET || link->sll_hatype != ARPHRD_ETHER) continue;
    std::copy_n(link->sll_addr, sizeof(LinkAddress), links[entry->ifa_name].begin());
    if (!own) continue;
    if ((entry->ifa_flags & IFF_MASTER) != 0) return fail("it is a bond");
    found.index = link->sll_ifindex;
  }
  if (!is_listed) return fail("there is no such interface");
  if (found.index == 0) return fail("it is not an Ethernet interface");
  found.link_address = links.extract(name).mapped();
  const auto twin =
      std::ranges::find(links, found.link_address, &decltype(links)::value_type::second);
  if (twin != links.end()) return fail("it shares its Ethernet address with {}", twin->first);
  found.queues = count_queues(name);
  return found;
}

bool Interface::sends_xdp_frames() const {
  // From linux/netdev.h, which Debian 12 lacks, as its libbpf lacks this query.
  constexpr uint8_t kGetDevice = 1;
  constexpr uint16_t kIndex = 1;
  constexpr uint16_t kXdpFeatures = 3;
  constexpr uint64_t kTransmits = 4;
  constexpr std::array<uint8_t, 8> kName{"netdev"};
  const auto family = ask_netlink<uint16_t>(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_NAME,
                                            kName, CTRL_ATTR_FAMILY_ID);
  if (!family) return false;
  const auto features =
      ask_netlink<uint64_t>(*family, kGetDevice, kIndex, encode(index), kXdpFeatures);
  return (features.value_or(0) & kTransmits) != 0;
}

}  // namespace sc
