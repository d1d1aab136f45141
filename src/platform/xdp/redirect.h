#pragma once

// What the kernel's program (redirect.bpf.c) and the server agree on.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays): this is C as well

enum { kHopLimit = 64 };  // of replies. NOLINT(performance-enum-size)

// Where the server is asked. A key of the map `destinations`.
struct Destination {
  __u8 link_address[6];
  __u16 port;   // in network order
  __u8 ip[16];  // IPv4 in its mapped form
};

// The program writes this over the Ethernet header of each frame that it redirects. XDP has a
// place for metadata, but not with every driver.
struct __attribute__((packed)) Arrival {
  __u8 sender[6];      // the frame's source
  __u64 monotonic_ns;  // CLOCK_MONOTONIC outside any time namespace, after the frame came
};

// NOLINTEND(modernize-avoid-c-arrays)
