#pragma once

// Lines of text over TCP.

#include <poll.h>

#include <array>
#include <functional>
#include <string>

#include "../tcp.h"

namespace shards {

using tcp::checked;
using tcp::number;

// From "IP:PORT".
inline sockaddr_in address(const std::string& text) {
  const size_t colon = text.find(':');
  if (colon == std::string::npos) throw std::invalid_argument("not IP:PORT: " + text);
  return tcp::address(text.substr(0, colon), number<uint16_t>(text.substr(colon + 1)));
}

class Lines {
 public:
  // A lost region closes no connection, so the kernel probes an idle one and breaks it after 3 s of
  // silence. Otherwise each transfer to that region would keep its local account locked.
  explicit Lines(int fd) : fd_(fd) {
    constexpr int kSilenceMs = 3000;
    tcp::switch_on(fd_, IPPROTO_TCP, TCP_NODELAY);
    tcp::switch_on(fd_, SOL_SOCKET, SO_KEEPALIVE);
    tcp::switch_on(fd_, IPPROTO_TCP, TCP_KEEPIDLE);  // 1 s, as is the next
    tcp::switch_on(fd_, IPPROTO_TCP, TCP_KEEPINTVL);
    setsockopt(fd_, IPPROTO_TCP, TCP_USER_TIMEOUT, &kSilenceMs, sizeof kSilenceMs);
  }
  explicit Lines(const sockaddr_in& to)
      : Lines(checked(socket(AF_INET, SOCK_STREAM, 0), "socket")) {
    checked(connect(fd_, reinterpret_cast<const sockaddr*>(&to), sizeof to), "connect");
  }
  Lines(const Lines&) = delete;
  Lines& operator=(const Lines&) = delete;
  ~Lines() { close(fd_); }

  void send(std::string line) const {
    for (line += '\n'; !line.empty();)
      line.erase(0, checked(::send(fd_, line.data(), line.size(), MSG_NOSIGNAL), "send"));
  }

  void throw_if_closed() const {
    if (has(POLLRDHUP, 0)) throw std::runtime_error("the other end has closed");
  }

  // It throws once the other end has closed. It calls `each_second` while it waits.
  std::string receive(const std::function<void()>& each_second = [] {}) {
    std::array<char, 4096> some{};
    while (unread_.find('\n') == std::string::npos) {
      if (unread_.size() > some.size()) throw std::runtime_error("a line is too long");
      while (!has(POLLIN, 1000)) each_second();
      const int size = checked(read(fd_, some.data(), some.size()), "read");
      if (size == 0) throw std::runtime_error("the other end has closed");
      unread_.append(some.data(), size);
    }
    std::string line = unread_.substr(0, unread_.find('\n'));
    unread_.erase(0, line.size() + 1);
    return line;
  }

 private:
  bool has(int16_t event, int timeout_ms) const {
    pollfd entry{.fd = fd_, .events = event};
    return poll(&entry, 1, timeout_ms) > 0;
  }

  int fd_;
  std::string unread_;
};

}  // namespace shards
