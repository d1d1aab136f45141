#pragma once

// A page doesn't say when an era began, so a handle remembers when it first saw it.

#include <atomic>

#include "common/time/span.h"

namespace sc {

// Thread-safe without locks. A race can only make the answer later, which is safe.
class EraMemory {
 public:
  // `span` is any of that era. Gives a time by which the era had begun.
  ClusterTime since(uint64_t era, const Span& span) {
    if (era_ != era) {
      for (ClusterTime known = since_; known < span.latest;)
        if (since_.compare_exchange_weak(known, span.latest)) break;
      era_ = era;
    }
    return since_;
  }

 private:
  std::atomic<uint64_t> era_ = 0;
  std::atomic<ClusterTime> since_ = ClusterTime::min();
};

}  // namespace sc
