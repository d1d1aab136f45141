#pragma once

// What a busy reply thread shares with the kernel's program, so that the program can answer
// requests by itself for a moment. This is C as well.
//
// A prepared reply is the one that the Responder would give to any host at one instant. The program
// adds how long ago that was, and signs it; sync/kernel_form.h has the format. The program's only
// clocks are slewed ones, so it allows for the hardest slew that Linux permits. That costs a
// quarter of its age in half-width, so it is renewed long before it runs out.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)

enum {
  // On CLOCK_BOOTTIME, which also counts a suspend.
  kPreparedNs = 1000000,
  kSlewParts = 4,   // a slew is at most one part in so many
  kKernelKeys = 2,  // as many as a rotation has

  // Sizes and places in a packet, in 64-bit words.
  kPacketWords = 44,
  kMacWord = 42,
  kPassWord = 40,
  kPassCoversWords = 4,
  kMacCoversWords = 5,
  kDigestWords = 4,
  kFrameWords = 52,  // with the headers of Ethernet, IPv6 and UDP

  kKeptFrames = 64,
};

struct KernelKey {
  __u64 generation;  // above 2^32 - 1: there is none
  __u64 secret[2];
};

struct Prepared {
  __u64 serial;  // 0 while it is being written
  // The reply's instant lies between these two, outside any time namespace.
  __u64 before_ns;
  __u64 after_ns;
  // The first request from this age on goes to the reply thread, and so wakes it.
  __u64 renew_after_ns;
  struct KernelKey masters[kKernelKeys];
  __u64 reply[kPacketWords];
  __u64 digest[kDigestWords];
  __u64 sum;  // of the reply's 32-bit words from kMacCoversWords on, for the UDP checksum
};

// The program's counts for one queue.
struct __attribute__((aligned(64))) PreparedUse {
  __u64 replies;
  __u64 busy_ns;
  __u64 last_ns;         // when it last answered
  __u64 kept;            // frames
  __u64 renewing;        // the serial of the last prepared reply whose renewal it asked for
  __u64 destination[3];  // the last one that was the server's
};

// One for each queue. The program uses one prepared reply while the other is being written.
struct Preparations {
  __u64 serial;  // of the newest, whose place is `serial % 2`
  __u64 taken;   // of the kept frames
  struct Prepared both[2];
  struct PreparedUse use;
  // A ring of the requests with a card that the program has answered.
  __u64 kept[kKeptFrames][kFrameWords];
};

// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
