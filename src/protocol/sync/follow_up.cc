#include "protocol/sync/follow_up.h"

#include <algorithm>

namespace sc {

Mac mac_in(ByteView packet) {
  Mac mac;
  std::ranges::copy(packet.last(kMacSize), mac.begin());
  return mac;
}

bool is_follow_up(ByteView packet) {
  const auto header = peek(packet);
  return header && header->channel == Channel::follow_up;
}

Bytes seal_follow_up(const FollowUp& follow_up, const Header& reply, const ServerKeys& keys) {
  const auto master = std::ranges::find(keys.host_master, reply.generation, &Key::generation);
  if (master == keys.host_master.end()) return {};
  return seal(Channel::follow_up, reply.cluster, derive_host_key(*master, reply.host_key),
              encode(follow_up), reply.host_key);
}

std::optional<HostReply> open_reply(ByteView packet, const HostKeys& keys,
                                    std::span<const ByteView> follow_ups) {
  auto reply = open_reply(packet, keys);
  if (!reply) return reply;
  for (const ByteView candidate : follow_ups) {
    const auto opened = open_sealed(candidate, Channel::follow_up, keys.cluster, keys.ring);
    const auto follow_up = opened ? decode<FollowUp>(opened->body) : std::nullopt;
    if (!follow_up || follow_up->reply != mac_in(packet)) continue;
    reply->postpone(0ns, Duration{follow_up->lag_ns});
    break;
  }
  return reply;
}

}  // namespace sc
