#pragma once

// Where each node of a run lives on the loopback network.

#include <cstdint>
#include <optional>

#include "common/wire/address.h"

namespace sc::lab {

inline uint32_t v4_of(const decltype(Address::ip)& ip) {
  return uint32_t{ip[12]} << 24 | uint32_t{ip[13]} << 16 | uint32_t{ip[14]} << 8 | ip[15];
}

// Node n has two IP addresses: 127.64.0.1 + n inside its site, and 127.128.0.1 + n at the relay.
// Runs share these addresses, and keep apart by a block of four ports each.
class Addresses {
 public:
  static constexpr uint32_t kLanBase = 0x7f400001;
  static constexpr uint32_t kWanBase = 0x7f800001;
  // A sender that is no node, such as the admin client, is known to servers as this plus its port.
  static constexpr uint32_t kGuestBase = 0x7fc00000;
  static constexpr uint32_t kMostNodes = 1 << 21;
  static constexpr uint16_t kPorts = 4;

  explicit Addresses(uint16_t first_port) : first_port_(first_port) {}

  static uint32_t lan_ip(uint32_t node) { return kLanBase + node; }
  static uint32_t wan_ip(uint32_t node) { return kWanBase + node; }
  static std::optional<uint32_t> node_at_lan(uint32_t ip) { return node_at(ip - kLanBase); }
  static std::optional<uint32_t> node_at_wan(uint32_t ip) { return node_at(ip - kWanBase); }

  // Each is a server's port for hosts. The next one up is its control port.
  uint16_t wan_port() const { return first_port_; }
  uint16_t lan_port() const { return first_port_ + 2; }

  Address lan(uint32_t server) const { return Address::v4(lan_ip(server), lan_port()); }
  Address wan(uint32_t server) const { return Address::v4(wan_ip(server), wan_port()); }

 private:
  static std::optional<uint32_t> node_at(uint32_t offset) {
    return offset < kMostNodes ? std::optional{offset} : std::nullopt;
  }

  uint16_t first_port_;
};

}  // namespace sc::lab
