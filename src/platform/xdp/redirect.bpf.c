// Runs in the kernel for every frame that the interface receives, and takes the plain UDP datagrams
// for the hosts' port. From a prepared reply it answers those that it can. It stamps the others,
// and hands them to the server.
//
// All else goes its usual way unchanged. That includes requests with a VLAN tag, IP options or
// fragments, or on a queue that the server didn't take, which so reach its sockets.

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

#include "kernel_reply.h"

enum {
  kFragmentBits = 0x3fff,
  kDontFragment = 0x4000,
  kLargestFrame = ETH_FRAME_LEN,
  kDatagramSize = sizeof(struct udphdr) + sizeof(__u64) * kPacketWords,
  // Requests that follow each other more closely than this keep a core busy all the time between.
  kBusyGapNs = 2000,
};

// The server sizes the maps before it loads them.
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

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, __u32);
  __type(value, struct Preparations);
} preparations SEC(".maps");

// NOLINTBEGIN(clang-analyzer-security.insecureAPI.*): the kernel has no memcpy_s

#define SC_SWAP(type, a, b)         \
  do {                              \
    const type first = *(type*)(a); \
    *(type*)(a) = *(type*)(b);      \
    *(type*)(b) = first;            \
  } while (0)

// The Internet checksum (RFC 1071) is the same in either byte order, and for words of any width.
SC_INLINE __u64 sum_of(const void* bytes, __u32 size) {
  __u64 sum = 0;
#pragma GCC unroll 32
  for (__u32 n = 0; n < size / 4; ++n) sum += ((const Packed32*)bytes)[n];
  return sum;
}

SC_INLINE __u16 checksum(__u64 sum) {
#pragma GCC unroll 4
  for (int fold = 0; fold < 4; ++fold) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

// These make a request's headers those of its reply, which is just as long. The two for IP return
// the sum of its addresses.
SC_INLINE __u64 turn_ipv4(struct iphdr* ip) {
  SC_SWAP(Packed32, &ip->saddr, &ip->daddr);
  ip->tos = ip->id = ip->check = 0;
  ip->tot_len = bpf_htons(sizeof(*ip) + kDatagramSize);
  ip->frag_off = bpf_htons(kDontFragment);
  ip->ttl = kHopLimit;
  ip->check = checksum(sum_of(ip, sizeof(*ip)));
  return sum_of(&ip->saddr, 2 * sizeof(ip->saddr));
}

SC_INLINE __u64 turn_ipv6(struct ipv6hdr* ip) {
  SC_SWAP(Packed64, &ip->saddr, &ip->daddr);
  SC_SWAP(Packed64, &ip->saddr.s6_addr[8], &ip->daddr.s6_addr[8]);
  *(Packed32*)ip = bpf_htonl(6U << 28);
  ip->payload_len = bpf_htons(kDatagramSize);
  ip->hop_limit = kHopLimit;
  return sum_of(&ip->saddr, 2 * sizeof(ip->saddr));
}

SC_INLINE void turn_around(struct ethhdr* ethernet, int is_v4, struct udphdr* udp, __u64 common) {
  SC_SWAP(Packed32, ethernet->h_dest, ethernet->h_source);
  SC_SWAP(Packed16, &ethernet->h_dest[4], &ethernet->h_source[4]);
  const __u64 addresses =
      is_v4 ? turn_ipv4((void*)(ethernet + 1)) : turn_ipv6((void*)(ethernet + 1));
  SC_SWAP(Packed16, &udp->source, &udp->dest);
  udp->check = 0;
  const __u16 check =
      checksum(addresses + bpf_htons(IPPROTO_UDP) + udp->len +
               sum_of(udp, sizeof(*udp) + sizeof(__u64) * kMacCoversWords) + common +
               sum_of((Packed64*)(udp + 1) + kMacWord, sizeof(struct Tag)));
  udp->check = check == 0 ? 0xffff : check;  // zero means that there is none
}

SC_INLINE void count_reply(struct PreparedUse* use, __u64 now_ns) {
  const __u64 gap = now_ns - use->last_ns;
  use->busy_ns += gap < kBusyGapNs ? gap : kBusyGapNs;
  use->last_ns = now_ns;
  ++use->replies;
}

// Nearly all requests have one destination, so remembering the last saves hashing it. The map never
// changes, and no server has port 0, as `last` does at first.
SC_INLINE int is_servers(const struct Destination* to, __u64* last) {
  _Static_assert(sizeof(*to) == 3 * sizeof(*last), "a destination has three words");
  const Packed64* words = (const Packed64*)to;
  if (to->port != 0 && words[0] == last[0] && words[1] == last[1] && words[2] == last[2]) return 1;
  if (!bpf_map_lookup_elem(&destinations, to)) return 0;
  for (int n = 0; n < 3; ++n) last[n] = words[n];
  return 1;
}

// Copies the frame to the next place in the ring, and returns whether there was one.
SC_INLINE int keep(struct Preparations* own, const void* frame, int is_v4) {
  enum { kV4Size = sizeof(struct ethhdr) + sizeof(struct iphdr) + kDatagramSize };
  enum { kV6Size = sizeof(struct ethhdr) + sizeof(struct ipv6hdr) + kDatagramSize };
  const __u64 kept = own->use.kept;
  if (kept - *(volatile __u64*)&own->taken >= kKeptFrames) return 0;
  __u8* place = (__u8*)own->kept[kept % kKeptFrames];
  const int size = is_v4 ? kV4Size : kV6Size;
  for (int at = 0; at + 8 <= size; at += 8)
    *(Packed64*)(place + at) = *(const Packed64*)(frame + at);
  *(Packed64*)(place + size - 8) = *(const Packed64*)(frame + size - 8);
  return 1;
}

// Returns XDP_PASS, with the frame unchanged, unless it has answered.
//
// Replies are prepared only on x86-64, where loads stay in order, and so do stores, unless the
// compiler moves them.
SC_INLINE int answer(struct Preparations* own, struct ethhdr* ethernet, const __u8* end,
                     int is_v4) {
  struct udphdr* udp =
      (void*)(ethernet + 1) + (is_v4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr));
  if ((__u8*)udp + kDatagramSize > end || udp->len != bpf_htons(kDatagramSize)) {
    return XDP_PASS;
  }
  const __u64 serial = *(volatile __u64*)&own->serial;
  const struct Prepared* prepared = serial % 2 == 0 ? &own->both[0] : &own->both[1];
  const __u64 now_ns = bpf_ktime_get_boot_ns();
  if (!is_fresh(prepared, now_ns)) return XDP_PASS;
  if (now_ns - prepared->before_ns > prepared->renew_after_ns && own->use.renewing != serial) {
    own->use.renewing = serial;
    return XDP_PASS;
  }
  __u8* packet = (__u8*)(udp + 1);
  if (is_of_old_agent(packet, end)) return XDP_PASS;
  const int has_card = packet[8 * kPassWord - 1] != 0;
  if ((has_card && !keep(own, ethernet, is_v4)) || !reply_under(prepared, now_ns, packet))
    return XDP_PASS;
  turn_around(ethernet, is_v4, udp, prepared->sum);
  asm volatile("" ::: "memory");
  if (prepared->serial != serial) return XDP_DROP;  // it was being rewritten
  own->use.kept += has_card;
  count_reply(&own->use, now_ns);
  return XDP_TX;
}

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

  // A request's pass lies five cache lines on. This overlaps the wait for it with that for the
  // headers.
  const __u8* pass =
      (const __u8*)(v4 + 1) + sizeof(struct udphdr) + sizeof(__u64) * (kPassWord + 1);
  if ((void*)(pass + 1) <= end) (void)*(const volatile __u8*)pass;

  struct Destination to __attribute__((aligned(8))) = {};
  const int is_v4 = ethernet->h_proto == bpf_htons(ETH_P_IP);
  if (is_v4 && v4->version == 4 && v4->ihl == sizeof(*v4) / 4 && v4->protocol == IPPROTO_UDP &&
      (v4->frag_off & bpf_htons(kFragmentBits)) == 0) {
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
  const __u32 queue = frame->rx_queue_index;
  struct Preparations* own = bpf_map_lookup_elem(&preparations, &queue);
  if (!own || !is_servers(&to, own->use.destination)) return XDP_PASS;

  const int verdict = answer(own, ethernet, end, is_v4);
  if (verdict != XDP_PASS) return verdict;

  if (bpf_redirect_map(&queues, queue, XDP_PASS) != XDP_REDIRECT) return XDP_PASS;
  struct Arrival arrival = {.monotonic_ns = bpf_ktime_get_ns()};
  __builtin_memcpy(arrival.sender, ethernet->h_source, ETH_ALEN);
  __builtin_memcpy(ethernet, &arrival, sizeof(arrival));
  return XDP_REDIRECT;
}
// NOLINTEND(clang-analyzer-security.insecureAPI.*)
