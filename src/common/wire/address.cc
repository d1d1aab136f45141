#include "common/wire/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/base/number.h"

namespace sc {
namespace {
constexpr size_t kMappedPrefix = 12;
}

Address Address::v4(uint32_t ip, uint16_t port) {
  Address address{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}, port};
  for (size_t n = 0; n < 4; ++n) {
    address.ip[kMappedPrefix + n] = static_cast<uint8_t>(ip >> (24 - 8 * n));
  }
  return address;
}

std::optional<Address> Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const auto port = parse_number<uint16_t>(text.substr(colon + 1));
  if (!port) return std::nullopt;
  Address address = v4(0, *port);
  const std::string host{text.substr(0, colon)};
  const int parsed =
      host.starts_with('[') && host.ends_with(']')
          ? inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data())
          : inet_pton(AF_INET, host.c_str(), &address.ip[kMappedPrefix]);
  return parsed == 1 ? std::optional{address} : std::nullopt;
}

bool Address::is_v4() const {
  return std::equal(ip.begin(), ip.begin() + kMappedPrefix, v4(0, 0).ip.begin());
}

bool Address::is_loopback() const {
  constexpr std::array<uint8_t, 16> kV6{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  return is_v4() ? ip[12] == 127 : ip == kV6;
}

std::string Address::text() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (is_v4()) {
    inet_ntop(AF_INET, &ip[kMappedPrefix], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), port);
  }
  inet_ntop(AF_INET6, ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), port);
}

}  // namespace sc
