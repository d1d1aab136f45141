#pragma once

// What the examples share of parsing and sockets. Each function throws if it fails.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <stdexcept>
#include <string>
#include <system_error>

namespace tcp {

inline int checked(ssize_t result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return static_cast<int>(result);
}

template <class Number>
Number number(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end())
    throw std::invalid_argument("not a number in range: " + std::string(text));
  return value;
}

inline sockaddr_in address(const std::string& ip, uint16_t port) {
  sockaddr_in out{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, ip.c_str(), &out.sin_addr) != 1)
    throw std::invalid_argument("not an IPv4 address: " + ip);
  return out;
}

inline void switch_on(int fd, int level, int option) {
  const int on = 1;
  setsockopt(fd, level, option, &on, sizeof on);
}

// `flags` are added to the socket's type.
inline int listen_at(const sockaddr_in& at, int flags = 0) {
  const int fd = checked(socket(AF_INET, SOCK_STREAM | flags, 0), "socket");
  switch_on(fd, SOL_SOCKET, SO_REUSEADDR);
  checked(bind(fd, reinterpret_cast<const sockaddr*>(&at), sizeof at), "bind");
  checked(listen(fd, SOMAXCONN), "listen");
  return fd;
}

}  // namespace tcp
