#pragma once

#include <poll.h>

#include <optional>
#include <span>
#include <string>
#include <utility>

#include "common/time/units.h"

namespace sc {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  // Forgets it without closing it.
  void abandon() { fd_ = -1; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// An errno value in words, and the present one.
std::string error_text(int error);
std::string last_error();

// Sleeps until one of `fds` is ready, a signal is handled, or `timeout` (none: never) has passed.
// Returns whether any is ready. Negative descriptors are skipped.
bool wait_for(std::span<pollfd> fds, std::optional<Duration> timeout);
bool wait_readable(int fd, std::optional<Duration> timeout);

// Lets one thread wake another that sleeps in `wait_for`.
class Waker {
 public:
  Waker();

  int fd() const { return fd_.get(); }  // readable from `wake` until `clear`
  void wake() const;
  void clear() const;

 private:
  Fd fd_;
};

// Lets a thread that sleeps in `wait_for` wake when the wall clock is set.
class WallStepAlarm {
 public:
  WallStepAlarm();

  int fd() const { return fd_.get(); }  // readable from a step until `clear`
  void clear() const;
  // The first step since then, and every setting of a clock after it, even a step by zero. Where
  // /proc doesn't tell, it is one at most.
  uint64_t count() const;

 private:
  Fd fd_;
};

}  // namespace sc
