#pragma once

// Raw readings of the clocks that a ClockOptions names, for daemons and readers alike.

#include <atomic>
#include <memory>
#include <optional>

#include "platform/clock/machine.h"
#include "platform/clock/options.h"
#include "platform/clock/software_clocks.h"

namespace sc {

// Any thread may read it, also while one calls `adopt_vmclock`.
class ClockSource {
 public:
  static Result<ClockSource> open(const ClockOptions& options);

  RawReading read() const;
  uint64_t vm_marker() const {
    // Each counter takes a new value at every disruption, and so does their mix.
    return count_at(disruptions_) ^ (count_at(restores_) * 0x9e3779b97f4a7c15);
  }
  // Starts to watch the default device, if that was wanted and has only now become usable.
  bool adopt_vmclock();

  // The node's counter when the machine's read `machine_counter`, which is recent.
  LocalTime from_machine(Duration machine_counter) const;
  // The other way, for a duration.
  Duration machine_duration(Duration ticks) const;
  Duration wall_error() const;
  Duration wall_steps() const;  // these two are as in Machine
  Duration wall_steps(Duration known) const;
  uint64_t software_steps() const { return software_ ? software_->wall_step_count() : 0; }

  // Whether both read the same machine and the same files.
  bool same_as(const ClockSource& other) const;
  bool is_software() const { return software_.has_value(); }
  const Machine& machine() const { return machine_; }
  // With the default settled and paths absolute.
  const ClockOptions& options() const { return options_; }

 private:
  using Counter = const std::atomic<uint64_t>*;
  static constexpr std::atomic<uint64_t> kUndisturbed{0};

  static uint64_t count_at(Counter& counter) {
    return std::atomic_ref(counter)
        .load(std::memory_order_acquire)
        ->load(std::memory_order_acquire);
  }
  Result<> open_vmclock(const std::string& path);

  Machine machine_;
  mutable Counter disruptions_ = &kUndisturbed;
  mutable Counter restores_ = &kUndisturbed;
  bool wants_default_vmclock_ = false;
  std::optional<SoftwareClock> software_;
  std::shared_ptr<const Mapping> vmclock_;
  ClockOptions options_;
};

}  // namespace sc
