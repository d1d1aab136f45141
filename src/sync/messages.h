#pragma once

// What a host and a server say to each other. See docs/formats/host-messages.md.

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/roster.h"
#include "cluster/status.h"
#include "time/exchange.h"
#include "wire/keys.h"

namespace sc {

// Requests are padded to these sizes, and no reply is larger than its request.
inline constexpr size_t kTimePacket = 180;
inline constexpr size_t kDirectoryPacket = 512;

inline constexpr size_t kListedServers = 6;
inline constexpr size_t kListedContacts = 8;

// The slowest rate that a server can ask of a host: a second of age adds 0.35 ms.
inline constexpr Duration kSlowestPace = 1s;

// Whose servers a directory should list.
enum class Listing : uint8_t { none, hosts_site, servers_site };

struct HostRequest {
  uint64_t nonce = 0;
  uint64_t host = 0;  // differs between hosts
  SiteId site = 0;
  Listing listing = Listing::none;
  uint64_t draw = 0;  // chooses which servers a directory lists
  Era era;            // id 0: the host holds no span
  Span span;
  ClusterTime basis;
  // An earlier reply of this server (oscillator 0: none), and the host's upper edge as it came.
  Instant echo_replied;
  ClusterTime echo_latest;
  Hearsay heard;

  void fields(auto& visit) {
    visit(nonce, host, site, listing, draw, era, span, basis, echo_replied, echo_latest, heard);
  }
  bool valid() const { return listing <= Listing::servers_site; }
  size_t packet_size() const { return listing == Listing::none ? kTimePacket : kDirectoryPacket; }
};

struct ListedServer {
  ServerId id = 0;
  Address address;

  void fields(auto& visit) { visit(id, address); }
};

struct Directory {
  SiteId site = 0;
  uint16_t site_servers = 0;  // how many it has in all
  Duration floor{};           // between the host's site and this one
  Duration host_poll{};
  std::vector<ListedServer> servers;
  std::vector<Address> contacts;  // servers of every site but the host's, taking turns

  void fields(auto& visit) { visit(site, site_servers, floor, host_poll, servers, contacts); }
  bool valid() const {
    return servers.size() <= kListedServers && servers.size() <= site_servers &&
           contacts.size() <= kListedContacts && floor >= 0ns && floor <= 1min && host_poll > 0ns &&
           host_poll <= 24h;
  }
};

// WidthParts in 32-bit nanoseconds, which saturate at two seconds.
struct PackedParts {
  std::array<int32_t, 5> nanoseconds{};

  static PackedParts of(const WidthParts& parts);
  WidthParts unpacked() const;
  void fields(auto& visit) { visit(nanoseconds); }
};

enum class Offer : uint8_t { time, no_time, not_member };

struct HostReply {
  uint64_t nonce = 0;
  ServerId server = 0;
  uint64_t roster_version = 0;
  ChangeCount changes;
  Offer offer = Offer::no_time;
  uint32_t pace_us = 0;    // if not 0, the server is busy and asks for this long between rounds
  Instant replied;         // no later than the reply left
  uint32_t queued_ns = 0;  // at least this long before that, the request arrived
  Era era;                 // these three only with Offer::time
  Answer answer;
  PackedParts parts;
  std::optional<Directory> directory;

  void fields(auto& visit) {
    visit(nonce, server, roster_version, changes, offer, pace_us, replied, queued_ns, era, answer,
          parts, directory);
  }
  bool valid() const {
    return offer <= Offer::not_member && (offer != Offer::time || era.id != 0) &&
           plausible(answer.earliest_at_reply) && plausible(answer.latest_at_receipt);
  }
  // Sums and differences of such times can't overflow.
  static bool plausible(ClusterTime time) {
    return time >= ClusterTime{-24h} && time <= ClusterTime{kLargestDuration / 8 * 7};
  }
};

// Signed with the ring's first key. A default request with any nonce is valid, as a load
// generator needs.
Bytes seal_request(const HostRequest& request, const HostKeys& keys);
// Nothing, unless the packet is an authentic reply to a holder of `keys`.
std::optional<HostReply> open_reply(ByteView packet, const HostKeys& keys);

}  // namespace sc
