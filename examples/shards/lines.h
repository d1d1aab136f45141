#pragma once

// Lines of text over TCP.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <stdexcept>
#include <string>
#include <system_error>

namespace shards {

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

// From "IP:PORT".
inline sockaddr_in address(const std::string& text) {
  const size_t colon = text.find(':');
  sockaddr_in out{.sin_family = AF_INET};
  if (colon == std::string::npos ||
      inet_pton(AF_INET, text.substr(0, colon).c_str(), &out.sin_addr) != 1)
    throw std::invalid_argument("not IP:PORT: " + text);
  out.sin_port = htons(number<uint16_t>(text.substr(colon + 1)));
  return out;
}

inline int listen_at(const sockaddr_in& at) {
  const int fd = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int on = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  checked(bind(fd, reinterpret_cast<const sockaddr*>(&at), sizeof at), "bind");
  checked(listen(fd, SOMAXCONN), "listen");
  return fd;
}

class Lines {
 public:
  explicit Lines(int fd) : fd_(fd) {
    const int on = 1;
    setsockopt(fd_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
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

  // It throws once the other end has closed.
  std::string receive() {
    std::array<char, 4096> some{};
    while (unread_.find('\n') == std::string::npos) {
      if (unread_.size() > some.size()) throw std::runtime_error("a line is too long");
      const int size = checked(read(fd_, some.data(), some.size()), "read");
      if (size == 0) throw std::runtime_error("the other end has closed");
      unread_.append(some.data(), size);
    }
    std::string line = unread_.substr(0, unread_.find('\n'));
    unread_.erase(0, line.size() + 1);
    return line;
  }

 private:
  int fd_;
  std::string unread_;
};

}  // namespace shards
