#include "platform/os/threads.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace sc {
namespace {

// The kernel's struct sched_attr, whose header clashes with glibc's.
struct Scheduling {
  uint32_t size = sizeof(Scheduling);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void name_this_thread(const char* name) { pthread_setname_np(pthread_self(), name); }

void lower_this_thread(int steps) {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + steps);
}

void favour_this_thread() {
  if (getpriority(PRIO_PROCESS, gettid()) == 0) lower_this_thread(-10);
}

void hasten_this_thread() {
  Scheduling scheduling;
  if (syscall(SYS_sched_getattr, 0, &scheduling, sizeof(scheduling), 0) != 0 ||
      scheduling.policy != SCHED_OTHER) {
    return;
  }
  scheduling.runtime_ns = 300'000;
  syscall(SYS_sched_setattr, 0, &scheduling, 0);
}

}  // namespace sc
