#pragma once

#include "protocol/steering/messages.h"

namespace sc {

// Encodes a message in no more bytes than the quorum carries. Faults can lengthen a report beyond
// that. It then loses its last links, which are to former anchors. That costs only width.
Bytes body_of(const TimeMessage& message);

// A message's part in an exchange between a site's or a region's steerer and another server. The
// cluster's steerer finds its relays by its heartbeats.
enum class Part : uint8_t { none, question, answer };
Part part_of(const TimeMessage& message);

}  // namespace sc
