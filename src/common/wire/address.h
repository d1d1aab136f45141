#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace sc {

// An IP address and UDP port. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  static Address v4(uint32_t ip, uint16_t port);
  // "192.0.2.1:7340" or "[2001:db8::1]:7340". Names are resolved in os/.
  static std::optional<Address> parse(std::string_view text);

  bool is_v4() const;
  bool is_loopback() const;
  std::string text() const;
  // A server answers hosts at its address, and servers and administrators one port higher.
  Address control() const { return {ip, static_cast<uint16_t>(port + 1)}; }

  // The IP address as one number, since comparing arrays calls memcmp.
  __uint128_t ip_bits() const { return std::bit_cast<__uint128_t>(ip); }

  bool operator==(const Address& other) const {
    return ip_bits() == other.ip_bits() && port == other.port;
  }
  auto operator<=>(const Address&) const = default;
  void fields(auto& visit) { visit(ip, port); }
};

}  // namespace sc
