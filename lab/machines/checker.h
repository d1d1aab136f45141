#pragma once

// Checks one machine's reads in one scope, which one thread makes in turn, with no clock shared
// with others.

#include <optional>

#include "judge/histogram.h"
#include "machines/record.h"
#include "sim/rate_check.h"

namespace sc::lab {

class MachineChecker {
 public:
  // The machine's own clock is taken to be within the era's `oscillator_ppm` of real time.
  explicit MachineChecker(const Era& era);

  // `began` and `ended` are on the machine's own clock. No span: the read was refused.
  void on_read(Duration began, Duration ended, const std::optional<Span>& span);
  // The library has said that `stamp` is past, `took` after it was made.
  void on_commit_wait(ClusterTime stamp, Duration took);
  // Another machine's `highest()`, which it sent before now.
  void on_chain(ClusterTime highest);
  // The highest lower edge of any read that is known to have ended, here or elsewhere.
  ClusterTime highest() const { return highest_; }

  void end_second();
  const ScopeRecord& record() const { return record_; }

 private:
  Era loose_era_;
  RateCheck rates_;
  ClusterTime highest_;
  std::optional<ClusterTime> just_heard_;
  Histogram widths_;
  Histogram commit_waits_;
  uint64_t refusals_ = 0;
  ScopeRecord record_;
};

}  // namespace sc::lab
