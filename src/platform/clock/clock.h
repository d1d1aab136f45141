#pragma once

// A node's clocks, as its daemon sees them: real or software, guarded, and with packet stamps.
//
// Two instants with the same oscillator id lie on one unbroken run of the counter, as far as the
// witness and the machine's markers can tell. Packet stamps place arrivals only late, so they
// can shorten a round trip but never below the truth.

#include <memory>
#include <optional>

#include "common/base/result.h"
#include "common/time/oscillator.h"
#include "platform/clock/missed_steps.h"
#include "platform/clock/options.h"
#include "platform/clock/shared_samples.h"
#include "platform/clock/wall_history.h"

namespace sc {

class ClockSource;

// One thread's view of the clocks. It follows a baseline from `Clock`, and changes nothing shared.
class ThreadClock {
 public:
  explicit ThreadClock(std::shared_ptr<const ClockSource> source);

  // The present instant, or nothing if the clocks have left the baseline's oscillator.
  std::optional<Instant> now(const Baseline& baseline) const;
  // The same, and it lets stamps be converted. Call it after every batch taken from a socket.
  std::optional<Instant> now_after_packets(const Baseline& baseline);

  // The sum of the wall clock's steps against the counter. Only its changes mean anything.
  Duration wall_steps() const;

  // Stamps are the kernel's, on the machine's CLOCK_REALTIME, and were taken from the socket before
  // the last `now_after_packets`. Results are on that instant's oscillator, and not after it.

  // Never before the packet arrived. Without a stamp that can be placed it is the present, so the
  // packet's wait in the socket counts as round trip. The log says so once, if that is the rule.
  LocalTime received(std::optional<Duration> stamp);
  // Whether the last packet was dated by its stamp.
  bool stamps_work() const { return unstamped_ == 0; }
  // Whether the last sample of the wall clock showed the kernel's rate.
  bool knows_wall_rate() const { return history_.newest() != nullptr && history_.newest()->line; }

 private:
  friend class Clock;
  void note(const WallSample& sample, const Instant& instant);

  std::shared_ptr<const ClockSource> source_;
  Instant noted_;
  WallHistory history_;
  std::shared_ptr<SharedSamples> shared_;  // only if the node has several threads
  uint64_t unstamped_ = 1;  // packets in a row; stamps are not relied on before one has worked
};

// For one thread: an agent's only one, or a server's control thread.
class Clock {
 public:
  struct Reading {
    Instant instant;
    std::optional<Parting> parting;  // see OscillatorGuard::Observation
    Duration wall{};                 // the node's wall clock, since the Unix epoch
    // VMClock has announced a restore or a migration, so this process may have run on from here
    // before, and forgotten it.
    bool restored = false;
    Duration wall_steps{};      // as in ThreadClock, at `instant`
    uint64_t missed_steps = 0;  // so far; see MissedSteps

    // Where a process takes up what the last one saved, before it hands over any parting.
    Instant on_saved_oscillator() const {
      if (!parting) return instant;
      return {parting->before.oscillator, std::max(parting->before.ticks, instant.ticks)};
    }
  };

  // With `saved`, the last process's `baseline()`, the oscillator keeps its id if it is unbroken.
  // Without, real clocks take 4 ms to measure the witness's scale.
  static Result<Clock> open(const ClockOptions& options,
                            const std::optional<Baseline>& saved = std::nullopt);

  // Call it for every event, after taking packets from the socket.
  Reading read();
  // Changes nothing, and gives nothing if the clocks have left the last reading's oscillator.
  std::optional<Instant> glance() const { return own_.now(baseline()); }
  // Call it after sending requests. A stamp loses less, the nearer a sample of the wall clock is.
  void expect_packets();
  const Baseline& baseline() const { return guard_.baseline(); }

  // Call it every few seconds. It starts to watch a VMClock that has become usable since `open`,
  // and then returns true. The oscillator goes on, but `options` and `baseline` have changed, and
  // older baselines no longer hold.
  bool adopt_vmclock();

  // As in ThreadClock, as of the last `read`.
  LocalTime received(std::optional<Duration> stamp) { return own_.received(stamp); }
  bool stamps_work() const { return own_.stamps_work(); }
  bool knows_wall_rate() const { return own_.knows_wall_rate(); }
  // How long after the last sample packets may be taken from a socket, at no cost to their stamps.
  Duration free_wait() const;

  ThreadClock for_thread();
  Duration wall_steps() const { return own_.wall_steps(); }
  // The node's boot id; a software clock has its own.
  uint64_t boot() const;
  // That id is a container's own, so other processes of the machine may see another.
  bool boot_hidden() const;
  // How long to sleep, by the machine's timers, from now until the counter reads `deadline`, or
  // until the clocks need another `read`. At least zero and at most an hour.
  Duration until(LocalTime deadline) const;
  // The options with defaults settled and paths made absolute, as they go on the page.
  const ClockOptions& options() const;

 private:
  Clock(std::shared_ptr<ClockSource> source, const OscillatorGuard& guard);

  std::shared_ptr<ClockSource> source_;
  ThreadClock own_;
  OscillatorGuard guard_;
  MissedSteps missed_steps_;
};

}  // namespace sc
