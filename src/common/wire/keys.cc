#include "common/wire/keys.h"

#include <sodium.h>

#include <algorithm>

#include "common/wire/codec.h"

namespace sc {

// Nothing calls sodium_init, which a library shouldn't do for its host. It sets up randomness and
// picks code by CPU, and SipHash, comparison and hex use neither.
static_assert(crypto_shorthash_siphashx24_BYTES == kMacSize);
static_assert(crypto_shorthash_siphashx24_KEYBYTES <= sizeof(Secret));

KeyStage KeyStage::of(const KeyRing& ring) {
  if (ring.empty()) return {};
  const auto [oldest, newest] = std::ranges::minmax(ring, {}, &Key::generation);
  return {ring.front().generation, oldest.generation, newest.generation};
}

Mac mac_of(ByteView bytes, const Secret& secret) {
  Mac mac;
  crypto_shorthash_siphashx24(mac.data(), bytes.data(), bytes.size(), secret.data());
  return mac;
}

// A server derives a key for every request, so this is the MAC's own keyed function, which takes a
// ninth of the time of libsodium's KDF. A master key signs nothing else. The MAC takes 128 bits of
// a secret, so the rest stays zero.
Key derive_host_key(const Key& master, uint64_t id) {
  Key key{master.generation};
  std::ranges::copy(mac_of(std::bit_cast<std::array<uint8_t, sizeof id>>(id), master.secret),
                    key.secret.begin());
  return key;
}

// No packet is as short as these two bytes, and a hallmark is the MAC of one.
Key derive_read_only_key(const Key& admin) {
  Key key{admin.generation ^ kReadOnlyFlip};
  std::ranges::copy(mac_of(std::array<uint8_t, 2>{}, admin.secret), key.secret.begin());
  return key;
}

// The administrators' come first, and so win a clash of generations.
KeyRing command_keys(const ServerKeys& keys) {
  KeyRing ring = keys.admin;
  for (const Key& key : keys.admin) ring.push_back(derive_read_only_key(key));
  return ring;
}

bool is_read_only(uint32_t generation, const ServerKeys& keys) {
  return std::ranges::count(keys.admin, generation, &Key::generation) == 0;
}

// No packet is as short, so this is the MAC of none.
Hallmark hallmark_of(const Key& key) {
  const Mac mac = mac_of(std::array<uint8_t, 1>{}, key.secret);
  return std::max<Hallmark>(mac[0] << 8 | mac[1], 1);
}

std::optional<Header> peek(ByteView packet) {
  if (packet.size() < kHeaderSize + kMacSize) return std::nullopt;
  return decode<Header>(packet.first(kHeaderSize));
}

void sign(Bytes& packet, const Secret& secret) {
  const Mac mac = mac_of(packet, secret);
  packet.insert(packet.end(), mac.begin(), mac.end());
}

std::optional<ByteView> verify(ByteView packet, const Secret& secret) {
  if (packet.size() < kHeaderSize + kMacSize) return std::nullopt;
  const ByteView covered = packet.first(packet.size() - kMacSize);
  if (crypto_verify_16(mac_of(covered, secret).data(), packet.last(kMacSize).data()) != 0) {
    return std::nullopt;
  }
  return covered.subspan(kHeaderSize);
}

Bytes seal(Channel channel, ClusterId cluster, const Key& key, ByteView body, uint64_t host_key) {
  Bytes packet;
  packet.reserve(kHeaderSize + body.size() + kMacSize);
  Encoder{packet}(Header{
      .channel = channel, .cluster = cluster, .generation = key.generation, .host_key = host_key});
  packet.insert(packet.end(), body.begin(), body.end());
  sign(packet, key.secret);
  return packet;
}

std::optional<Opened> open_sealed(ByteView packet, Channel channel, ClusterId cluster,
                                  const KeyRing& ring) {
  const auto header = peek(packet);
  if (!header || header->channel != channel || header->cluster != cluster) return std::nullopt;
  const auto key = std::ranges::find(ring, header->generation, &Key::generation);
  if (key == ring.end()) return std::nullopt;
  const auto body = verify(packet, key->secret);
  if (!body) return std::nullopt;
  return Opened{*body, &*key};
}

}  // namespace sc
