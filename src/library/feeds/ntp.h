#pragma once

// The server's side of NTP's client mode, as RFC 5905 has it.

#include <array>
#include <optional>

#include "common/base/bytes.h"
#include "common/time/span.h"

namespace sc {

using NtpPacket = std::array<uint8_t, 48>;

// `span` was read after `request` arrived. Its centre is the time, and its half-width the root
// dispersion. Nothing if the request is not a client's, of version 3 or 4.
std::optional<NtpPacket> ntp_reply(ByteView request, const Span& span);

}  // namespace sc
