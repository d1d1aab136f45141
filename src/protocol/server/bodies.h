#pragma once

#include "protocol/steering/messages.h"

namespace sc {

// Encodes a message in no more bytes than the quorum carries. Faults can lengthen a report beyond
// that. It then loses its last links, which are to former anchors. That costs only width.
Bytes body_of(const TimeMessage& message);

}  // namespace sc
