#pragma once

// The messages between a writer and the merger, and the TCP connection that carries them.

#include <cstring>
#include <spanclock/spanclock.hpp>

#include "../tcp.h"

namespace stream {

using namespace std::chrono_literals;
using tcp::address;
using tcp::checked;
using tcp::number;
using Steady = std::chrono::steady_clock;

// NOLINTNEXTLINE(performance-enum-size): a message has no padding
enum class Kind : uint64_t {
  hello = 1,  // `value` names the writer, and `id.unique` its scope
  event,      // `value` is the payload
  mark,       // `id.time` is the watermark
  // From the merger. In the first two, `value` counts the writer's events that it has.
  welcome,
  ack,
  fenced,     // all events are refused until the next hello
  unrelated,  // the writer stamps in another cluster or scope
};

struct Message {
  Kind kind{};
  spanclk::Id id;
  uint64_t value = 0;
};

// Ids go on rising through a new era, so that is no part of it.
inline uint64_t scope_of(const spanclk::Clock& clock) {
  const spanclk::TimescaleId timescale = clock.read().timescale;
  return timescale.cluster ^ timescale.scope_id;
}

// Owns a socket that doesn't block.
class Link {
 public:
  explicit Link(int fd) : fd_(fd) {
    tcp::switch_on(fd_, IPPROTO_TCP, TCP_NODELAY);
    tcp::switch_on(fd_, SOL_SOCKET, SO_KEEPALIVE);
  }
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link() { close(fd_); }

  bool broken() const { return broken_; }

  void put(const Message& message) {
    out_.append(reinterpret_cast<const char*>(&message), sizeof message);
  }
  void flush() {
    if (!out_.empty()) out_.erase(0, moved(send(fd_, out_.data(), out_.size(), MSG_NOSIGNAL)));
  }

  void receive() {
    thread_local std::array<char, 1 << 16> bytes;
    in_.erase(0, std::exchange(taken_, 0));
    in_.append(bytes.data(), moved(recv(fd_, bytes.data(), bytes.size(), 0)));
  }
  bool take(Message& out) {
    if (in_.size() - taken_ < sizeof out) return false;
    std::memcpy(static_cast<void*>(&out), &in_[taken_], sizeof out);
    taken_ += sizeof out;
    return true;
  }

 private:
  size_t moved(ssize_t result) {
    if (result == 0 || (result < 0 && errno != EAGAIN && errno != EINTR)) broken_ = true;
    return std::max<ssize_t>(result, 0);
  }

  int fd_;
  bool broken_ = false;
  std::string out_;
  std::string in_;
  size_t taken_ = 0;
};

}  // namespace stream
