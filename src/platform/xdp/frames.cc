#include "platform/xdp/frames.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <bit>

#include "common/wire/codec.h"
#include "platform/os/socket_address.h"
#include "platform/xdp/redirect.h"

namespace sc {
namespace {

static_assert(sizeof(Arrival) == sizeof(ether_header));

template <class T>
T take(ByteView& bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return value;
}

template <class T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}

uint32_t ipv4_of(const Address& address) {
  ByteView tail = ByteView{address.ip}.subspan(kIpv4Offset);
  return take<uint32_t>(tail);
}

uint16_t checksum(uint64_t sum) {
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return ~sum;
}

// These two append an IP header, and return the sum of its addresses.
uint64_t append_ipv4(Room& room, const Flow& flow, size_t udp_size) {
  iphdr header{.ihl = sizeof(iphdr) / 4,
               .version = 4,
               .tot_len = htons(sizeof(iphdr) + udp_size),
               .frag_off = htons(IP_DF),
               .ttl = kHopLimit,
               .protocol = IPPROTO_UDP,
               .saddr = ipv4_of(flow.from),
               .daddr = ipv4_of(flow.to)};
  header.check = checksum(sum_for_checksum(bytes_of(header)));
  append(room, bytes_of(header));
  return uint64_t{header.saddr} + header.daddr;
}

uint64_t append_ipv6(Room& room, const Flow& flow, size_t udp_size) {
  ip6_hdr header{.ip6_src = std::bit_cast<in6_addr>(flow.from.ip),
                 .ip6_dst = std::bit_cast<in6_addr>(flow.to.ip)};
  header.ip6_flow = htonl(6U << 28);
  header.ip6_plen = htons(udp_size);
  header.ip6_nxt = IPPROTO_UDP;
  header.ip6_hlim = kHopLimit;
  append(room, bytes_of(header));
  return sum_for_checksum(flow.from.ip) + sum_for_checksum(flow.to.ip);
}

}  // namespace

uint64_t sum_for_checksum(ByteView bytes) {
  uint64_t sum = 0;
  while (bytes.size() >= sizeof(uint32_t)) sum += take<uint32_t>(bytes);
  for (size_t n = 0; n < bytes.size(); ++n) sum += uint64_t{bytes[n]} << (8 * n);
  return sum;
}

Redirected read_frame(ByteView frame) {
  check(frame.size() >= sizeof(Arrival) + sizeof(ip6_hdr) + sizeof(udphdr),
        "the kernel's program redirects no short frame");
  const auto arrival = take<Arrival>(frame);
  Redirected out{{.from_link = std::to_array(arrival.sender)},
                 Duration{static_cast<int64_t>(arrival.monotonic_ns)}};
  if (frame.front() >> 4 == 4) {
    const auto header = take<iphdr>(frame);
    out.flow.from = Address::v4(ntohl(header.saddr), 0);
    out.flow.to = Address::v4(ntohl(header.daddr), 0);
  } else {
    const auto header = take<ip6_hdr>(frame);
    out.flow.from.ip = std::bit_cast<Ip>(header.ip6_src);
    out.flow.to.ip = std::bit_cast<Ip>(header.ip6_dst);
  }
  const auto udp = take<udphdr>(frame);
  out.flow.from.port = ntohs(udp.source);
  out.flow.to.port = ntohs(udp.dest);
  const size_t size = ntohs(udp.len) - sizeof(udp);  // huge if the length is too small
  if (size <= std::min(frame.size(), kLargestReceived)) out.payload = frame.first(size);
  return out;
}

size_t write_frame(const Flow& flow, ByteView payload, std::span<uint8_t> memory) {
  const bool v4 = flow.to.is_v4();
  const size_t udp_size = sizeof(udphdr) + payload.size();
  Room room{memory};
  EncoderTo{room}(flow.to_link, flow.from_link, htons(v4 ? ETHERTYPE_IP : ETHERTYPE_IPV6));
  const uint64_t addresses =
      v4 ? append_ipv4(room, flow, udp_size) : append_ipv6(room, flow, udp_size);
  udphdr udp{};
  udp.source = htons(flow.from.port);
  udp.dest = htons(flow.to.port);
  udp.len = htons(udp_size);
  udp.check = checksum(addresses + htons(IPPROTO_UDP) + udp.len + sum_for_checksum(bytes_of(udp)) +
                       sum_for_checksum(payload));
  if (udp.check == 0) udp.check = UINT16_MAX;  // zero means that there is none
  append(room, bytes_of(udp));
  append(room, payload);
  return room.used;
}

}  // namespace sc
