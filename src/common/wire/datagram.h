#pragma once

#include <cstddef>

#include "common/base/bytes.h"
#include "common/time/units.h"
#include "common/wire/address.h"

namespace sc {

// What fits the smallest IPv6 MTU unfragmented.
inline constexpr size_t kLargestDatagram = 1232;

struct Incoming {
  Address from;
  ByteView bytes;
  LocalTime received;  // on the present oscillator, and never before the true arrival
};

struct Outgoing {
  Address to;
  Bytes bytes;
  uint64_t tag = 0;  // if not 0, the sender would like a Departure for this datagram
};

// The kernel's transmit stamp. It may never come.
struct Departure {
  uint64_t tag = 0;
  LocalTime sent;  // on the present oscillator, and never after the true departure
};

}  // namespace sc
