#pragma once

// The kinds of key, and the header and MAC around every packet.
//
// The MAC covers the whole packet, with its channel and cluster, so none can be forged, altered or
// taken for another kind. It hides nothing, and stops no replay: each protocol sees to that.

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/bytes.h"

namespace sc {

using ClusterId = uint64_t;
using Secret = std::array<uint8_t, 32>;

struct Key {
  uint32_t generation = 0;  // counts rotations
  Secret secret{};

  bool operator==(const Key&) const = default;
};

// A node sends with the first key of a ring and accepts them all, so keys rotate with no outage.
// A reply uses the key of its request.
using KeyRing = std::vector<Key>;

// How far through a rotation a ring is.
struct KeyStage {
  uint32_t sends_with = 0;
  uint32_t oldest = 0;  // that it accepts
  uint32_t newest = 0;  // likewise

  static KeyStage of(const KeyRing& ring);
  bool operator==(const KeyStage&) const = default;
  void fields(auto& visit) { visit(sends_with, oldest, newest); }
};

struct ServerKeys {
  ClusterId cluster = 0;
  KeyRing server;
  KeyRing admin;
  KeyRing host_master;  // host keys derive from these, so servers store none
};

struct HostKeys {
  ClusterId cluster = 0;
  uint64_t id = 0;
  KeyRing ring;
};

struct AdminKeys {
  ClusterId cluster = 0;
  KeyRing ring;
  bool read_only = false;  // the ring is from `derive_read_only_key`
};

Key derive_host_key(const Key& master, uint64_t id);

// A read-only key derives from an administrator's, so servers store none, and it rotates with that.
// Packets tell the two apart by this bit of the generation, which is flipped.
inline constexpr uint32_t kReadOnlyFlip = 1U << 31;
Key derive_read_only_key(const Key& admin);
// All that a server accepts from commands.
KeyRing command_keys(const ServerKeys& keys);
// For the generation of one of those.
bool is_read_only(uint32_t generation, const ServerKeys& keys);
inline constexpr const char* kKeyIsReadOnly =
    "this key is read-only, so nothing was changed; give --config the administrators' admin.toml";

enum class Channel : uint8_t {
  host_request = 1,
  host_reply,
  server,
  admin_request,
  admin_reply,
  fleet_request,
  fleet_reply,
  kernel_reply,  // to a host; see sync/kernel_form.h
  retired,       // release 0.5.0 sent follow-ups on it
  pass,          // to a command; see return_address.h
};

// Releases that only add later fields and messages keep it.
inline constexpr uint8_t kWireVersion = 3;

struct Header {
  uint8_t version = kWireVersion;
  Channel channel{};
  ClusterId cluster = 0;
  uint32_t generation = 0;
  uint64_t host_key = 0;  // HostKeys::id on the host channels; see also Hallmark

  void fields(auto& visit) { visit(version, channel, cluster, generation, host_key); }
  bool valid() const { return version == kWireVersion; }
};

inline constexpr size_t kHeaderSize = 22;
inline constexpr size_t kMacSize = 16;

using Mac = std::array<uint8_t, kMacSize>;
Mac mac_of(ByteView bytes, const Secret& secret);

// Ends the header of each datagram to a control port, so that the kernel can tell those from the
// flood of someone who knows only the cluster's id. Never 0, which releases before 0.6.0 send.
using Hallmark = uint16_t;
Hallmark hallmark_of(const Key& key);

// The header as it claims to be, which says what key to try.
std::optional<Header> peek(ByteView packet);
// Appends the MAC to an encoded header and body.
void sign(Bytes& packet, const Secret& secret);
// The body, if the MAC is right.
std::optional<ByteView> verify(ByteView packet, const Secret& secret);

Bytes seal(Channel channel, ClusterId cluster, const Key& key, ByteView body,
           uint64_t host_key = 0);

struct Opened {
  ByteView body;
  const Key* key = nullptr;
};
std::optional<Opened> open_sealed(ByteView packet, Channel channel, ClusterId cluster,
                                  const KeyRing& ring);

}  // namespace sc
