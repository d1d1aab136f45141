#pragma once

// Raw readings of the clocks that a ClockOptions names, for daemons and readers alike.

#include <atomic>
#include <memory>
#include <optional>

#include "clock/machine.h"
#include "clock/options.h"
#include "clock/software_clocks.h"

namespace sc {

// It never changes once open, so any thread may use it.
class ClockSource {
 public:
  static Result<ClockSource> open(const ClockOptions& options);

  RawReading read() const;
  uint64_t vm_marker() const {
    // Each counter takes a new value at every disruption, and so does their mix.
    return disruptions_->load(std::memory_order_acquire) ^
           (restores_->load(std::memory_order_acquire) * 0x9e3779b97f4a7c15);
  }

  // The node's counter when the machine's read `machine_counter`, which is recent.
  LocalTime from_machine(Duration machine_counter) const;
  // The other way, for a duration.
  Duration machine_duration(Duration ticks) const;
  Duration wall_error() const;

  // Whether both read the same machine and the same files.
  bool same_as(const ClockSource& other) const;
  bool is_software() const { return software_.has_value(); }
  const Machine& machine() const { return machine_; }
  // With the default settled and paths absolute.
  const ClockOptions& options() const { return options_; }

 private:
  static constexpr std::atomic<uint64_t> kUndisturbed{0};

  Result<> open_vmclock();

  Machine machine_;
  const std::atomic<uint64_t>* disruptions_ = &kUndisturbed;
  const std::atomic<uint64_t>* restores_ = &kUndisturbed;
  std::optional<SoftwareClock> software_;
  std::shared_ptr<const Mapping> vmclock_;
  ClockOptions options_;
};

}  // namespace sc
