// Runs at the askers' end of a cable. It copies each reply for a judge, and sends the same frame
// back with the next request in it.

#include "reflect.h"

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct Reflection);
} reflection SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, __u32);
  __type(value, struct Copies);
} copies SEC(".maps");

SEC("xdp")
int reflect(struct xdp_md* frame) {
  const __u32 first = 0;
  const __u32 queue = frame->rx_queue_index;
  const struct Reflection* all = bpf_map_lookup_elem(&reflection, &first);
  struct Copies* own = bpf_map_lookup_elem(&copies, &queue);
  // NOLINTBEGIN(performance-no-int-to-ptr): the kernel turns these two fields into pointers
  const struct ethhdr* ethernet = (void*)(long)frame->data;
  const void* end = (void*)(long)frame->data_end;
  // NOLINTEND(performance-no-int-to-ptr)
  const struct iphdr* ip = (void*)(ethernet + 1);
  if (!all || !own || (void*)(ip + 1) > end || ethernet->h_proto != bpf_htons(ETH_P_IP) ||
      ip->daddr != all->own_ip) {
    return XDP_PASS;
  }

  const __u64 written = own->written.value;
  const __u64 unread = written - own->read.value;
  struct FrameCopy* copy = &own->frames[written % kCopies];
  const __u64 size = bpf_xdp_get_buff_len(frame);
  if (unread >= kCopies || size < 1 || size > kRequestFrame) return XDP_DROP;
  bpf_xdp_load_bytes(frame, 0, copy->bytes, size);
  copy->size = size;
  __sync_fetch_and_add(&own->written.value, 1);

  // If the judge falls behind, the requests stop, so that it misses no reply. A short frame has no
  // room for a request.
  const __u32 requests = all->requests;
  if (requests == 0 || size < kRequestFrame || unread >= kCopies / 2) {
    ++own->retired.value;
    return XDP_DROP;
  }
  const __u32 next = own->reflected.value++ % requests;
  bpf_xdp_store_bytes(frame, 0, (void*)all->frames[next % kMostRequests].bytes, kRequestFrame);
  return XDP_TX;
}
