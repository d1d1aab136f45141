#include "platform/clock/clock.h"

#include <thread>

#include "platform/clock/source.h"
#include "platform/os/entropy.h"
#include "platform/os/log.h"

namespace sc {
namespace {

// Enough for some 10 ppm. The guard does better with every later reading.
constexpr Duration kFirstMeasurement = 4ms;
constexpr int kMostTries = 16;
// Packets in a row. A few lack stamps while the kernel turns them on, or after a step back.
constexpr uint64_t kStampsMissing = 32;

void report_missing_stamps(bool has_stamp) {
  static std::atomic_flag reported;
  if (reported.test_and_set()) return;
  log(Level::warning, "{}, so a packet's wait in a socket widens the span",
      has_stamp ? "the kernel's stamps of arriving packets can't be dated by this machine's clocks"
                : "packets are arriving without the kernel's stamps (SO_TIMESTAMPING)");
}

Result<OscillatorGuard> new_guard(const ClockSource& source) {
  const RawReading first = source.read();
  if (source.is_software()) return OscillatorGuard(first, WitnessScale{}, random_u64());
  std::this_thread::sleep_for(kFirstMeasurement);
  const RawReading second = source.read();
  const auto scale = WitnessScale::measure(first, second);
  if (!scale) return fail("the CPU's cycle counter doesn't advance, so it can't witness the clock");
  return OscillatorGuard(second, *scale, random_u64());
}

}  // namespace

ThreadClock::ThreadClock(std::shared_ptr<const ClockSource> source) : source_(std::move(source)) {}

std::optional<Instant> ThreadClock::now(const Baseline& baseline) const {
  return baseline.instant(source_->read());
}

// The sample comes before the reading, so that the check of the reading vouches for the sample.
std::optional<Instant> ThreadClock::now_after_packets(const Baseline& baseline) {
  const WallSample sample = source_->machine().sample_wall();
  const auto instant = now(baseline);
  note(sample, instant.value_or(Instant{}));
  return instant;
}

void ThreadClock::note(const WallSample& sample, const Instant& instant) {
  // A jump may lie between a new oscillator's first reading and the sample just before it.
  const bool unbroken = instant.oscillator == noted_.oscillator;
  if (!unbroken) history_.clear();
  if (unbroken && shared_ && instant.oscillator != 0)
    shared_->exchange(sample, instant.oscillator, history_);
  history_.add(unbroken ? sample : source_->machine().sample_wall());
  noted_ = instant;
}

LocalTime ThreadClock::received(std::optional<Duration> stamp) {
  if (stamp && history_.can_place(*stamp)) {
    unstamped_ = 0;
  } else if (++unstamped_ == kStampsMissing) {
    report_missing_stamps(stamp.has_value());
  }
  if (!stamp) return noted_.ticks;
  return std::min(source_->from_machine(history_.no_earlier(*stamp)), noted_.ticks);
}

Clock::Clock(std::shared_ptr<ClockSource> source, const OscillatorGuard& guard)
    : source_(std::move(source)), own_(source_), guard_(guard), missed_steps_(*source_) {}

Result<Clock> Clock::open(const ClockOptions& options, const std::optional<Baseline>& saved) {
  ClockSource opened = TRY(ClockSource::open(options));
  auto source = std::make_shared<ClockSource>(std::move(opened));
  if (saved && saved->oscillator != 0 && saved->valid() && !saved->broken(source->read()))
    return Clock(std::move(source), OscillatorGuard(*saved, random_u64()));
  const OscillatorGuard guard = TRY(new_guard(*source));
  return Clock(std::move(source), guard);
}

Clock::Reading Clock::read() {
  const ClockSource& source = *source_;
  const WallSample sample = source.machine().sample_wall();
  // If the process paused between the two, steps from the pause would pass for ones that it saw.
  RawReading raw;
  Duration steps{};
  uint64_t count = 0;
  for (int tries = 1;; ++tries) {
    steps = source.wall_steps();
    count = missed_steps_.count(source);
    raw = source.read();
    if (steps == source.wall_steps()) break;
    if (tries < kMostTries) continue;
    missed_steps_.note_missed();  // they come faster than they can be watched
    break;
  }
  // Every copy restored from one snapshot would otherwise draw the same id for its next oscillator.
  const bool restored = raw.markers.vm != baseline().reading.markers.vm;
  if (restored) guard_ = OscillatorGuard(baseline(), random_u64() ^ raw.witness);
  const auto seen = guard_.observe(raw);
  own_.note(sample, seen.instant);
  const uint64_t missed = missed_steps_.observe(source, steps, count);
  return {.instant = seen.instant,
          .parting = seen.parting,
          .wall = sample.wall + source.wall_error(),
          .restored = restored,
          .wall_steps = steps,
          .missed_steps = missed};
}

void Clock::expect_packets() {
  const WallSample sample = source_->machine().sample_wall();
  if (glance()) own_.history_.add(sample);
}

// The kernel replaces its line at each tick.
Duration Clock::free_wait() const {
  static const Duration tick = [] {
    timespec resolution{};
    clock_getres(CLOCK_REALTIME_COARSE, &resolution);
    return Duration{resolution.tv_nsec};
  }();
  return stamps_work() && knows_wall_rate() ? tick : 0ns;
}

ThreadClock Clock::for_thread() {
  if (!own_.shared_) own_.shared_ = std::make_shared<SharedSamples>();
  ThreadClock other(source_);
  other.shared_ = own_.shared_;
  return other;
}

bool Clock::adopt_vmclock() {
  if (!source_->adopt_vmclock()) return false;
  Baseline baseline = guard_.baseline();
  baseline.reading.markers.vm = source_->vm_marker();
  guard_ = OscillatorGuard(baseline, random_u64());
  return true;
}

Duration ThreadClock::wall_steps() const { return source_->wall_steps(); }

uint64_t Clock::boot() const { return source_->read().markers.boot; }

bool Clock::boot_hidden() const {
  return source_->machine().boot_hidden && !source_->is_software();
}

Duration Clock::until(LocalTime deadline) const {
  const ClockSource& source = *source_;
  const Duration counter = source.machine().counter();
  const LocalTime now = source.from_machine(counter);
  if (deadline <= now) return 0ns;
  const Duration longest = missed_steps_.next_look().value_or(counter + 1h) - counter;
  return std::clamp(longest, 0ns, source.machine_duration(std::min(deadline, now + 1h) - now));
}

const ClockOptions& Clock::options() const { return source_->options(); }

}  // namespace sc
