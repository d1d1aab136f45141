// Runs in the kernel for every frame that the interface receives. It stamps plain UDP datagrams for
// the hosts' port, and hands them to the server. It answers nothing itself.
//
// All else goes its usual way unchanged. That includes requests with a VLAN tag, IP options or
// fragments, which so reach the server's sockets.

#include "redirect.h"

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

enum { kFragmentBits = 0x3fff, kLargestFrame = ETH_FRAME_LEN };

// The server sizes both maps before it loads them.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __type(key, struct Destination);
  __type(value, __u8);
} destinations SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __type(key, __u32);
  __type(value, __u32);
} queues SEC(".maps");

// NOLINTBEGIN(clang-analyzer-security.insecureAPI.*): the kernel has no memcpy_s
SEC("xdp")
int spanclock(struct xdp_md* frame) {
  // NOLINTBEGIN(performance-no-int-to-ptr): the kernel turns these two fields into pointers
  struct ethhdr* ethernet = (void*)(long)frame->data;
  const void* end = (void*)(long)frame->data_end;
  // NOLINTEND(performance-no-int-to-ptr)
  const struct iphdr* v4 = (void*)(ethernet + 1);
  const struct ipv6hdr* v6 = (void*)(ethernet + 1);
  // A request is longer than the longer of the two sets of headers.
  if ((void*)(v6 + 1) + sizeof(struct udphdr) > end || (void*)ethernet + kLargestFrame < end) {
    return XDP_PASS;
  }

  struct Destination to = {};
  if (ethernet->h_proto == bpf_htons(ETH_P_IP) && v4->version == 4 && v4->ihl == sizeof(*v4) / 4 &&
      v4->protocol == IPPROTO_UDP && (v4->frag_off & bpf_htons(kFragmentBits)) == 0) {
    to.port = ((const struct udphdr*)(v4 + 1))->dest;
    to.ip[10] = to.ip[11] = 0xff;
    __builtin_memcpy(&to.ip[12], &v4->daddr, sizeof(v4->daddr));
  } else if (ethernet->h_proto == bpf_htons(ETH_P_IPV6) && v6->version == 6 &&
             v6->nexthdr == IPPROTO_UDP) {
    to.port = ((const struct udphdr*)(v6 + 1))->dest;
    __builtin_memcpy(to.ip, &v6->daddr, sizeof(to.ip));
  } else {
    return XDP_PASS;
  }
  __builtin_memcpy(to.link_address, ethernet->h_dest, ETH_ALEN);
  if (!bpf_map_lookup_elem(&destinations, &to) ||
      bpf_redirect_map(&queues, frame->rx_queue_index, XDP_PASS) != XDP_REDIRECT) {
    return XDP_PASS;
  }

  struct Arrival arrival = {.monotonic_ns = bpf_ktime_get_ns()};
  __builtin_memcpy(arrival.sender, ethernet->h_source, ETH_ALEN);
  __builtin_memcpy(ethernet, &arrival, sizeof(arrival));
  return XDP_REDIRECT;
}
// NOLINTEND(clang-analyzer-security.insecureAPI.*)
