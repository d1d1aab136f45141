#include "sync/messages.h"

#include <algorithm>
#include <limits>

#include "wire/codec.h"

namespace sc {

PackedParts PackedParts::of(const WidthParts& parts) {
  const auto packed = [](Duration part) {
    return static_cast<int32_t>(std::clamp<int64_t>(
        part.count(), std::numeric_limits<int32_t>::min(), std::numeric_limits<int32_t>::max()));
  };
  return {{packed(parts.geography), packed(parts.frame_age), packed(parts.takeover),
           packed(parts.hop), packed(parts.poll_age), packed(parts.recovery)}};
}

WidthParts PackedParts::unpacked() const {
  const auto& [geography, frame_age, takeover, hop, poll_age, recovery] = nanoseconds;
  return {Duration{geography}, Duration{frame_age}, Duration{takeover},
          Duration{hop},       Duration{poll_age},  Duration{recovery}};
}

Bytes seal_request(const HostRequest& request, const HostKeys& keys) {
  check(!keys.ring.empty(), "a host has a key");
  std::array<uint8_t, kDirectoryPacket> body{};
  Room room{body};
  EncoderTo{room}(request);
  const size_t size = std::max(room.used, request.least_size() - kHeaderSize - kMacSize);
  return seal(Channel::host_request, keys.cluster, keys.ring.front(), ByteView{body}.first(size),
              keys.id);
}

std::optional<HostReply> open_reply(ByteView packet, const HostKeys& keys) {
  const auto opened = open_sealed(packet, Channel::host_reply, keys.cluster, keys.ring);
  if (!opened) return std::nullopt;
  return decode<HostReply>(opened->body);
}

}  // namespace sc
