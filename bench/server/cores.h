#pragma once

// Which cores a benchmark's threads and processes run on.

#include <sys/types.h>

#include <functional>

namespace sc {

// Counted among the cores that this program could use when it started.
struct Cores {
  unsigned first = 0;
  unsigned count = 1;

  // One of them. Past the last, it starts again from the first.
  Cores nth(unsigned n) const { return {first + n % count}; }
  bool operator==(const Cores&) const = default;
};

// The server has its cores to itself. The askers get four times as many, or share what is left.
struct Seating {
  Cores server;
  Cores senders;  // by sockets
  // On a cable:
  Cores receivers;  // the kernel's threads at the askers' end
  Cores judges;
  Cores paced_senders;

  explicit Seating(unsigned cores);
};

// Confines a thread; 0 is the calling one.
void pin(pid_t thread, Cores cores);

// Runs `work` on those cores alone. Threads and processes that it starts stay there.
void on_cores(Cores cores, const std::function<void()>& work);

}  // namespace sc
