#pragma once

// What the library keeps for each thread.
//
// A process may hold many copies of the library, since each language's package carries one. A
// thread's ids must rise through all of them, so all use the state of the copy that was loaded
// first.

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "common/time/scope.h"
#include "common/time/units.h"

namespace sc {

// One thread's ids in one timescale.
struct IdStream {
  uint64_t scope_key = 0;
  uint64_t drawn_at = 0;  // the read's edition plus the process's mark
  uint64_t unique = 0;
  ClusterTime last;
};

// The last times of the timescales that a thread has turned from, as it does if it stamps in
// several clusters or for the hosts of several sites.
class LastTimes {
 public:
  // At least the last time that was kept for that timescale, whose place is free again.
  ClusterTime take(uint64_t scope_key) {
    auto* const found = std::ranges::find(kept_, scope_key, &Entry::scope_key);
    return found != kept_.end() ? std::exchange(*found, {}).last : highest_dropped_;
  }

  void keep(uint64_t scope_key, ClusterTime last) {
    auto* entry = std::ranges::find(kept_, uint64_t{0}, &Entry::scope_key);
    if (entry == kept_.end()) {
      entry = std::ranges::min_element(kept_, {}, &Entry::last);
      highest_dropped_ = std::max(highest_dropped_, entry->last);
    }
    *entry = {scope_key, last};
  }

 private:
  struct Entry {
    uint64_t scope_key = 0;
    ClusterTime last;
  };

  std::array<Entry, 8> kept_{};
  ClusterTime highest_dropped_;
};

// Copies of different releases share it, so its layout and meaning must never change. It has no
// destructor, because exit handlers and other destructors take ids too.
struct ThreadState {
  // Apart for each scope, or the cluster's wide spans would push the ids of a site ahead.
  PerScope<IdStream> id_streams;
  size_t lane_number = 0;
  LastTimes last_times;
  bool admits_bus_errors = false;
};
static_assert(sizeof(ThreadState) == 248);

struct StateHome {
  ThreadState& (*find)() = nullptr;
  ptrdiff_t offset = 0;  // from the thread pointer, if that is the same in all threads; or else 0
};
[[gnu::visibility("hidden")]] extern constinit StateHome state_home;

[[gnu::always_inline]] inline ThreadState& thread_state() {
  if (state_home.offset == 0) [[unlikely]]
    return state_home.find();
  return *reinterpret_cast<ThreadState*>(static_cast<char*>(__builtin_thread_pointer()) +
                                         state_home.offset);
}

// The kernel ends a thread that touches a truncated page while it blocks SIGBUS, whatever handler
// is set, and many programs block all signals in their workers. So a thread's first read unblocks
// that one.
void admit_bus_errors_slowly();

[[gnu::always_inline]] inline void admit_bus_errors() {
  if (!thread_state().admits_bus_errors) [[unlikely]]
    admit_bus_errors_slowly();
}

}  // namespace sc
