#pragma once

// UDP datagrams in Ethernet frames. Pure.

#include <span>

#include "platform/xdp/interface.h"

namespace sc {

// The two ends of a datagram.
struct Flow {
  LinkAddress from_link{};
  LinkAddress to_link{};
  Address from;
  Address to;

  Flow reversed() const { return {to_link, from_link, to, from}; }
};

struct Redirected {
  Flow flow;             // without `to_link`
  Duration monotonic{};  // as in Arrival
  ByteView payload;      // empty if the lengths are false, or it is longer than kLargestReceived
};

// Reads a frame from redirect.bpf.c. Checksums are not verified: a virtual interface may never have
// filled them in, and a request has a MAC.
Redirected read_frame(ByteView frame);

// The Internet checksum (RFC 1071) is the same in either byte order, and for words of any width.
uint64_t sum_for_checksum(ByteView bytes);

// Writes a whole frame with its checksums, and returns its size.
size_t write_frame(const Flow& flow, ByteView payload, std::span<uint8_t> memory);

}  // namespace sc
