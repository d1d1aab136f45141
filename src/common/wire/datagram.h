#pragma once

#include <cstddef>

#include "common/base/bytes.h"
#include "common/time/units.h"
#include "common/wire/address.h"

namespace sc {

// Nothing that is sent needs more of a path than this, headers included.
inline constexpr size_t kSmallestMtu = 1000;
// What that leaves after the headers of IPv6 and UDP.
inline constexpr size_t kLargestDatagram = kSmallestMtu - 48;
// Release 0.6.0 sends up to this below feature level 3, and so does the library of 0.4.0.
inline constexpr size_t kLargestReceived = 1232;

// Routers choose among parallel paths by a hash of the ports, so a server sends from this many.
// Path 0 is its control port.
inline constexpr size_t kPaths = 16;
using PathNumber = uint8_t;

struct Incoming {
  Address from;
  ByteView bytes;
  LocalTime received;  // on the present oscillator, and never before the true arrival
};

struct Outgoing {
  Address to;
  Bytes bytes;
  uint64_t tag = 0;  // if not 0, the sender would like a Departure for this datagram
  PathNumber path = 0;
};

// The kernel's transmit stamp. It may never come.
struct Departure {
  uint64_t tag = 0;
  LocalTime sent;  // on the present oscillator, and never after the true departure
};

}  // namespace sc
