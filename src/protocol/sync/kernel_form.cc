#include "protocol/sync/kernel_form.h"

#include <sodium.h>

namespace sc {
namespace {

constexpr size_t kNonceSize = sizeof(HostReply::nonce);
constexpr size_t kCommonSize = kTimePacket - kCommonAt - kMacSize;
static_assert(kCommonAt == kReplyAgeAt + sizeof(ReplyAge) && kKernelMacCovers >= kCommonAt);

// As if the request had come at the greatest age, and the reply had left at the least.
HostReply aged(HostReply reply, const ReplyAge& age) {
  reply.aim_ns = std::exchange(reply.queued_ns, 0);
  reply.postpone(Duration{age.most_ns}, Duration{age.least_ns});
  return reply;
}

}  // namespace

// Flattened for the same reason as the Responder's encoder.
[[gnu::flatten]] std::optional<TimePacket> blank_kernel_reply(ClusterId cluster, HostReply common) {
  common.queued_ns = static_cast<int32_t>(std::exchange(common.aim_ns, 0));
  common.trails = {};
  // The age takes as much room as the nonce that the common part is encoded with.
  static_assert(sizeof(ReplyAge) == kNonceSize);
  std::array<uint8_t, kDirectoryPacket> memory;
  Room room{memory};
  EncoderTo{room}(Header{.channel = Channel::kernel_reply, .cluster = cluster}, uint64_t{0},
                  common);
  if (room.used > kCommonAt + kCommonSize) return std::nullopt;
  TimePacket packet{};
  std::ranges::copy(room.filled(), packet.begin());
  return packet;
}

ByteView common_part(ByteView reply) { return reply.subspan(kCommonAt, kCommonSize); }

CommonDigest digest_of_common(ByteView reply) {
  const ByteView common = common_part(reply);
  CommonDigest digest;
  crypto_generichash(digest.data(), digest.size(), common.data(), common.size(), nullptr, 0);
  return digest;
}

bool has_kernel_mac(ByteView reply, const CommonDigest& digest, const Secret& secret) {
  std::array<uint8_t, kKernelMacCovers + sizeof(CommonDigest) + kMacSize> memory;
  Room room{memory};
  for (const ByteView part :
       {reply.first(kKernelMacCovers), ByteView{digest}, reply.last(kMacSize)})
    append(room, part);
  return verify(memory, secret).has_value();
}

std::optional<HostReply> open_kernel_reply(ByteView packet, const HostKeys& keys) {
  const auto header = peek(packet);
  if (packet.size() != kTimePacket || !header || header->channel != Channel::kernel_reply ||
      header->cluster != keys.cluster) {
    return std::nullopt;
  }
  const auto key = std::ranges::find(keys.ring, header->generation, &Key::generation);
  if (key == keys.ring.end() || !has_kernel_mac(packet, digest_of_common(packet), key->secret)) {
    return std::nullopt;
  }
  const auto age = decode<ReplyAge>(packet.subspan(kReplyAgeAt, sizeof(ReplyAge)));
  HostReply reply;
  Decoder decoder(packet.subspan(kCommonAt - kNonceSize, kNonceSize + kCommonSize));
  decoder(reply);
  if (!age || !decoder.ok()) return std::nullopt;
  Decoder{packet.subspan(kHeaderSize)}(reply.nonce);
  return aged(std::move(reply), *age);
}

}  // namespace sc
