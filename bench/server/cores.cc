#include "cores.h"

#include <sched.h>

#include "common/base/check.h"
#include "platform/os/process.h"

namespace sc {
namespace {

cpu_set_t present_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

}  // namespace

Seating::Seating(unsigned cores) : server{0, cores} {
  const unsigned shares = (usable_cores() - cores) / cores;
  senders = {cores, shares > 2 ? 2 * cores : cores};
  receivers = {cores, cores};
  judges = shares > 1 ? Cores{2 * cores, cores} : receivers;
  paced_senders = shares > 2 ? Cores{3 * cores, shares > 3 ? 2 * cores : cores} : judges;
}

void pin(pid_t thread, Cores cores) {
  static const cpu_set_t all = present_cores();
  cpu_set_t chosen;
  CPU_ZERO(&chosen);
  for (unsigned core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &all)) continue;
    if (rank >= cores.first && rank < cores.first + cores.count) CPU_SET(core, &chosen);
    ++rank;
  }
  check(CPU_COUNT(&chosen) == static_cast<int>(cores.count), "the machine has enough cores");
  check(sched_setaffinity(thread, sizeof(chosen), &chosen) == 0, "a thread can be pinned");
}

void on_cores(Cores cores, const std::function<void()>& work) {
  const cpu_set_t before = present_cores();
  pin(0, cores);
  work();
  sched_setaffinity(0, sizeof(before), &before);
}

}  // namespace sc
