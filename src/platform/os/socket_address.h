#pragma once

// Between Address and the kernel's forms of it.

#include <netinet/in.h>

#include <cstring>

#include "common/wire/address.h"

namespace sc {

inline constexpr size_t kIpv4Offset = 12;  // within a mapped address

// Big enough for both families. An IPv4 address lies at its start as a sockaddr_in.
struct SocketAddress {
  sockaddr_in6 storage{};
  socklen_t size = sizeof(storage);

  SocketAddress() = default;
  SocketAddress(const Address& address, bool ipv6) {
    if (ipv6) {
      storage = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
      std::memcpy(&storage.sin6_addr, address.ip.data(), address.ip.size());
      return;
    }
    sockaddr_in v4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&v4.sin_addr, &address.ip[kIpv4Offset], sizeof(v4.sin_addr));
    std::memcpy(&storage, &v4, sizeof(v4));
    size = sizeof(v4);
  }

  sockaddr* raw() { return reinterpret_cast<sockaddr*>(&storage); }

  Address address() const {
    if (storage.sin6_family == AF_INET) {
      sockaddr_in v4{};
      std::memcpy(&v4, &storage, sizeof(v4));
      return Address::v4(ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port));
    }
    Address result{.port = ntohs(storage.sin6_port)};
    std::memcpy(result.ip.data(), &storage.sin6_addr, result.ip.size());
    return result;
  }
};

}  // namespace sc
