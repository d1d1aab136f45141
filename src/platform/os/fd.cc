#include "platform/os/fd.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <sstream>
#include <system_error>
#include <tuple>

#include "common/base/check.h"
#include "platform/os/files.h"
#include "platform/os/no_cancel.h"

namespace sc {

Fd::~Fd() {
  if (fd_ < 0) return;
  const NoCancel in_destructor;
  close(fd_);
}

std::string error_text(int error) { return std::generic_category().message(error); }

std::string last_error() { return error_text(errno); }

bool wait_for(std::span<pollfd> fds, std::optional<Duration> timeout) {
  const Duration limit = std::max(timeout.value_or(0ns), 0ns);
  const timespec parts{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
  for (pollfd& entry : fds) entry.revents = 0;
  return ppoll(fds.data(), fds.size(), timeout ? &parts : nullptr, nullptr) > 0;
}

bool wait_readable(int fd, std::optional<Duration> timeout) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return wait_for({&entry, 1}, timeout);
}

Waker::Waker() : fd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  check(static_cast<bool>(fd_), "the kernel gives an eventfd");
}

void Waker::wake() const { eventfd_write(fd(), 1); }

void Waker::clear() const {
  eventfd_t count = 0;
  eventfd_read(fd(), &count);
}

WallStepAlarm::WallStepAlarm() : fd_(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  const itimerspec never{.it_value = {.tv_sec = INT64_MAX}};
  timerfd_settime(fd(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr);
}

void WallStepAlarm::clear() const {
  uint64_t count = 0;
  std::ignore = read(fd(), &count, sizeof count);
}

// `read` fails with ECANCELED, and gives no count.
uint64_t WallStepAlarm::count() const {
  if (!wait_readable(fd(), 0ns)) return 0;
  std::istringstream info(read_file(fmt::format("/proc/self/fdinfo/{}", fd())).value_or(""));
  uint64_t ticks = 0;
  for (std::string word; info >> word;) {
    if (word == "ticks:") info >> ticks;
  }
  return std::max<uint64_t>(ticks, 1);
}

}  // namespace sc
