#pragma once

// A reply is signed before it is sent, so its way through the server's kernel counts as width. A
// server with time to spare sends a *follow-up* after it, which says how long that way took.
//
// Replies say whether their server offers that. A host then pads its next request for both packets.

#include "protocol/sync/messages.h"

namespace sc {

// Over a longer round trip, the few microseconds that a follow-up gains aren't worth a packet.
inline constexpr Duration kFollowUpsPayWithin = 250us;

struct FollowUp {
  Mac reply{};          // names one reply, as the nonce of a repeated request wouldn't
  uint32_t lag_ns = 0;  // it left at least so many ticks after its `replied`

  static constexpr Duration kLongestLag = 150ms;
  void fields(auto& visit) { visit(reply, lag_ns); }
  bool valid() const { return Duration{lag_ns} <= kLongestLag; }
};

// Of a sealed packet.
Mac mac_in(ByteView packet);
// Whether it claims to be one.
bool is_follow_up(ByteView packet);

// Under the key that its reply's header names. Empty if that key has gone.
Bytes seal_follow_up(const FollowUp& follow_up, const Header& reply, const ServerKeys& keys);
// The reply is moved on to its departure, if one of `follow_ups` is its own and is authentic.
std::optional<HostReply> open_reply(ByteView packet, const HostKeys& keys,
                                    std::span<const ByteView> follow_ups);

}  // namespace sc
