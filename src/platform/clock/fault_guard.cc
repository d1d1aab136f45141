#include "platform/clock/fault_guard.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cerrno>
#include <csignal>
#include <cstdint>

namespace sc {

// The handler may walk the list at any time, so ranges are used again and never freed.
struct FaultGuard::Range {
  std::atomic<bool> taken = true;
  std::atomic<bool> tripped = false;
  std::atomic<uintptr_t> start = 0;  // 0: it guards nothing
  std::atomic<size_t> size = 0;
  Range* next = nullptr;

  bool holds(uintptr_t address) const {
    const uintptr_t from = start;
    return from != 0 && address - from < size && from == start;
  }
  // By the bare system call, since sanitizers' `mmap` is not for signal handlers.
  bool trip() {
    tripped = true;
    return syscall(SYS_mmap, start.load(), size.load(), long{PROT_READ | PROT_WRITE},
                   long{MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED}, -1L, 0L) != -1;
  }
};

namespace {

using Range = FaultGuard::Range;

constinit std::atomic<Range*> ranges = nullptr;
constinit std::atomic<int64_t> spare_ranges = 0;  // saves a search of the list

Range* take_range() {
  for (Range* range = ranges; range != nullptr && spare_ranges > 0; range = range->next) {
    if (range->taken || range->taken.exchange(true)) continue;
    --spare_ranges;
    return range;
  }
  auto* const range = new Range{.next = ranges};
  while (!ranges.compare_exchange_weak(range->next, range)) continue;
  return range;
}

class Handler {
 public:
  void set() {
    if (set_.exchange(true)) return;
    sigaction(SIGBUS, nullptr, &before_);
    struct sigaction action = before_;
    action.sa_sigaction = on_bus_error;
    // Go runs no handler on a goroutine's own stack.
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | (before_.sa_flags & (SA_NODEFER | SA_RESTART));
    sigaction(SIGBUS, &action, nullptr);
  }

  // This code may be in a plug-in that is being unloaded.
  ~Handler() {
    struct sigaction present{};
    if (sigaction(SIGBUS, nullptr, &present) == 0 && present.sa_sigaction == on_bus_error)
      sigaction(SIGBUS, &before_, nullptr);
  }

 private:
  static void on_bus_error(int number, siginfo_t* info, void* context);

  void pass_on(int number, siginfo_t* info, void* context) const {
    const bool sent = info->si_code <= 0;
    if (before_.sa_handler == SIG_IGN && sent) return;
    const bool handled = before_.sa_handler != SIG_DFL && before_.sa_handler != SIG_IGN;
    if (!handled || (before_.sa_flags & SA_RESETHAND) != 0) std::signal(number, SIG_DFL);
    if (!handled) {
      std::raise(number);
    } else if ((before_.sa_flags & SA_SIGINFO) != 0) {
      before_.sa_sigaction(number, info, context);
    } else {
      before_.sa_handler(number);
    }
  }

  std::atomic<bool> set_ = false;
  struct sigaction before_{};
};

constinit Handler handler;

void Handler::on_bus_error(int number, siginfo_t* info, void* context) {
  const int error = errno;
  Range* range = info->si_code == BUS_ADRERR ? ranges.load() : nullptr;
  while (range != nullptr && !range->holds(std::bit_cast<uintptr_t>(info->si_addr)))
    range = range->next;
  const bool mended = range != nullptr && range->trip();
  errno = error;
  if (!mended) handler.pass_on(number, info, context);
}

}  // namespace

FaultGuard::FaultGuard(void* data, size_t size) : range_(take_range()) {
  range_->tripped = false;
  range_->size = size;
  range_->start = std::bit_cast<uintptr_t>(data);
  handler.set();
}

FaultGuard::~FaultGuard() {
  range_->start = 0;
  range_->taken = false;
  ++spare_ranges;
}

void FaultGuard::trip() const { range_->trip(); }

bool FaultGuard::tripped() const { return range_->tripped; }

}  // namespace sc
