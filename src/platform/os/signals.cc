#include "platform/os/signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include "common/base/check.h"

namespace sc {

Signals::Signals(std::initializer_list<int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : numbers) sigaddset(&set, number);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  fd_ = Fd(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC));
  check(static_cast<bool>(fd_), "the kernel gives a signalfd");
}

std::optional<int> Signals::next() const {
  signalfd_siginfo info{};
  if (read(fd(), &info, sizeof(info)) != sizeof(info)) return std::nullopt;
  return static_cast<int>(info.ssi_signo);
}

}  // namespace sc
