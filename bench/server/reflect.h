#pragma once

// What the askers' XDP program (reflect.bpf.c) shares with a Reflector. This is C as well.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)

enum {
  kRequestFrame = 394,  // a kTimePacket in UDP, IPv4 and Ethernet. No reply is longer
  kMostRequests = 32768,
  kCopies = 8192,
};

struct __attribute__((aligned(64))) FrameCopy {
  __u32 size;
  __u8 bytes[kRequestFrame];
};

struct __attribute__((aligned(64))) Counter {
  __u64 value;
};

struct Reflection {
  __u32 own_ip;    // in network order
  __u32 requests;  // 0: replies are only copied
  struct FrameCopy frames[kMostRequests];
};

// One for each queue: a ring of the replies that it received.
struct Copies {
  struct Counter written;
  struct Counter read;
  struct Counter reflected;
  struct Counter retired;  // copied and not reflected
  struct FrameCopy frames[kCopies];
};

// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
