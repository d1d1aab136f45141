#include "run/placement.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "os/process.h"

namespace sc::lab {
namespace {

constexpr unsigned kFewestCoresToDivide = 16;
constexpr size_t kFewestHostsToDivide = 2000;
constexpr size_t kServersPerCore = 6;

Work work_of_core(unsigned index, unsigned cores) {
  if (index == 0) return Work::relay;
  if (index <= cores / 16) return Work::lab;
  if (index <= cores * 5 / 16) return Work::servers;
  return index <= cores * 7 / 16 ? Work::stampers : Work::agents;
}

}  // namespace

Placement::Placement(size_t servers, size_t hosts)
    : cores_(usable_cores()),
      divided_(cores_ >= kFewestCoresToDivide && hosts >= kFewestHostsToDivide),
      crowded_(!divided_ && servers > kServersPerCore * cores_) {
  sched_getaffinity(0, sizeof usable_, &usable_);
  if (!divided_) {
    sets_.fill(usable_);
    return;
  }
  unsigned index = 0;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (!uses(core)) continue;
    const auto work = static_cast<size_t>(work_of_core(index++, cores_));
    CPU_SET(core, &sets_[work]);
  }
}

unsigned Placement::cores_for(Work work) const {
  return static_cast<unsigned>(CPU_COUNT(&sets_[static_cast<size_t>(work)]));
}

int Placement::nice(Work work) const {
  const int of_servers = crowded_ ? 10 : 0;
  if (work == Work::relay || (work == Work::stampers && divided_)) return 0;
  return work == Work::servers ? of_servers : of_servers + 3;
}

void Placement::enter(Work work) const {
  sched_setaffinity(0, sizeof(cpu_set_t), &sets_[static_cast<size_t>(work)]);
}

void set_up_thread(const char* name, int nice) {
  pthread_setname_np(pthread_self(), name);
  const auto self = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, self, getpriority(PRIO_PROCESS, self) + nice);
  prctl(PR_SET_TIMERSLACK, 1);
}

}  // namespace sc::lab
