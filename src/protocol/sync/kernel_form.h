#pragma once

// The form of an exchange that a server's kernel can complete by itself (see xdp/prepared.h).
// Hashing is slow there, so neither of its two MACs runs over a whole packet.
//
// A request that any current reply would satisfy has a *pass* in its padding: the MAC of its header
// and nonce. The kernel checks that, and that no agent of 0.4.0 is asking. If the byte before the
// pass is 1, the request has a card, and the kernel keeps a copy for the server.
//
// The kernel's reply has kTimePacket bytes:
//
//   header, nonce  as in the request, but for the channel
//   ReplyAge       how much later this reply is than the common one
//   common part    the server's HostReply of that earlier instant, after the nonce; then zeros.
//                  For want of room, `aim_ns` lies in `queued_ns`, which the age takes the place of
//   MAC            of the first 40 bytes, followed by the BLAKE2b-256 of the common part

#include "protocol/sync/messages.h"

namespace sc {

inline constexpr size_t kPassCovers = 32;
inline constexpr size_t kPassAt = kTimePacket - 2 * kMacSize;
inline constexpr size_t kCardMarkAt = kPassAt - 1;
inline constexpr size_t kReplyAgeAt = kHeaderSize + sizeof(HostReply::nonce);
inline constexpr size_t kCommonAt = 38;
inline constexpr size_t kKernelMacCovers = 40;

// Bounds on the server's counter since the common reply, at a moment after the request came and
// before this reply left.
struct ReplyAge {
  uint32_t least_ns = 0;
  uint32_t most_ns = 0;

  void fields(auto& visit) { visit(least_ns, most_ns); }
  bool valid() const { return least_ns <= most_ns && most_ns <= Duration{1s}.count(); }
};

using TimePacket = std::array<uint8_t, kTimePacket>;
using CommonDigest = std::array<uint8_t, 32>;

// The kernel's reply with only its cluster and common part filled in. Nothing if that doesn't fit.
std::optional<TimePacket> blank_kernel_reply(ClusterId cluster, HostReply common);

// These take a packet of kTimePacket bytes.
ByteView common_part(ByteView reply);
CommonDigest digest_of_common(ByteView reply);
bool has_kernel_mac(ByteView reply, const CommonDigest& digest, const Secret& secret);

// As `open_reply`, which calls it. The edges are moved on by the reply's age.
std::optional<HostReply> open_kernel_reply(ByteView packet, const HostKeys& keys);

}  // namespace sc
