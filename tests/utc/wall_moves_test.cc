// A reference, against a model of a chronyd that fits a line through its last measurements.

#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "common/wire/codec.h"
#include "protocol/utc/reference.h"

namespace sc::test {
namespace {

constexpr Duration kPoll = 16s;
constexpr Duration kBound = 100us;
constexpr Duration kMoveAt = 1000s;
constexpr UtcTime kMidnight{1'814'400'000s};
constexpr Duration kRecovery = (WallMoves::kUpdatesKept + 3) * kPoll;

// Times are since the start. The oscillator gains 30 ppm.
struct Story {
  std::function<Duration(Duration)> moved = [](Duration) { return 0ns; };  // by others
  bool steers = false;  // chronyd keeps the wall clock on its own time; otherwise, it has -x
  Duration leap{};      // of UTC, at kMoveAt
  size_t fitted = 6;    // chronyd's fewest
  std::pair<Duration, Duration> down{0s, 0s};  // when the server stops and starts, from kMoveAt
};

struct Outcome {
  Duration worst_miss{};
  Duration chronyds_worst_miss{};
  Duration widest{};  // once the leap second itself is over
  Duration final_half_width{};
  bool warned = false;
};

class Chronyd {
 public:
  explicit Chronyd(size_t fitted) : fitted_(fitted) {}

  // In seconds: when, and how far ahead of UTC the clock would be if chronyd left it alone.
  void measure(double clock, double ahead) {
    const double expected = ahead_at(clock);
    samples_.emplace_back(clock, ahead);
    if (samples_.size() > fitted_) samples_.pop_front();
    mean_ = {};
    const auto count = static_cast<double>(samples_.size());
    for (const auto& [x, y] : samples_) mean_ = {mean_.first + x / count, mean_.second + y / count};
    double spread = 1e-9;
    double together = 0;
    for (const auto& [x, y] : samples_) {
      spread += (x - mean_.first) * (x - mean_.first);
      together += (x - mean_.first) * (y - mean_.second);
    }
    gain = together / spread;
    last_offset = ahead_at(clock) - expected;
    double squares = 0;
    for (const auto& [x, y] : samples_) squares += std::pow(y - ahead_at(x), 2);
    const double deviation = std::sqrt(squares / std::max(count - 2, 1.0));
    gain_error_ = deviation / std::sqrt(spread);
    offset_error_ = std::hypot(deviation / std::sqrt(count), gain_error_ * (clock - mean_.first));
  }
  // What a poor fit adds to the bound. A real chronyd adds more.
  double dispersion_at(double clock) const {
    return offset_error_ + 3 * gain_error_ * std::abs(clock - samples_.back().first);
  }
  double ahead_at(double clock) const { return mean_.second + gain * (clock - mean_.first); }

  double gain = 0;
  double last_offset = 0;

 private:
  size_t fitted_;
  std::deque<std::pair<double, double>> samples_;
  std::pair<double, double> mean_;
  double offset_error_ = 0;
  double gain_error_ = 0;
};

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
Duration in_ns(double seconds) { return std::chrono::round<Duration>(seconds * 1.0s); }

Outcome play(const Story& story) {
  const UtcTime start = kMidnight - kMoveAt - (story.leap == 0s ? 12h : 0h);
  Chronyd chronyd(story.fitted);
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  Outcome outcome;
  UtcTime updated;
  for (Duration t{}; t < kMoveAt + kRecovery + 1min; t += kReferencePeriod) {
    const Duration utc = t + (t >= kMoveAt ? story.leap : 0s);
    const Duration raw = t + t / 33'333;
    const Duration left_alone = raw + story.moved(t - kMoveAt);
    if (t % kPoll == 0s) {
      chronyd.measure(to_seconds(raw), to_seconds(left_alone - utc));
      updated = start + utc;
    }
    if (t < 10 * kPoll || (t - kMoveAt >= story.down.first && t - kMoveAt < story.down.second))
      continue;
    if (story.down.first != story.down.second && t - kMoveAt == story.down.second) {
      reference = decode<Reference>(encode(reference)).value();
      reference.set_leap_list(LeapList::needless());
    }
    const Duration said = left_alone - in_ns(chronyd.ahead_at(to_seconds(raw)));
    const Duration bound = kBound + in_ns(chronyd.dispersion_at(to_seconds(raw)));
    const Duration wall = start.time_since_epoch() + (story.steers ? said : left_alone);
    const WallReading clocks{wall, LocalTime{raw}, 0s, wall - raw};
    const ReferenceReading reading =
        reference.read({(start + said).time_since_epoch() - wall, bound, updated, kPoll,
                        t < kMoveAt ? story.leap : 0s, in_ns(chronyd.last_offset), chronyd.gain},
                       1, clocks, clocks, 100);
    outcome.worst_miss = std::max({outcome.worst_miss, reading.utc.earliest - (start + utc),
                                   start + utc - reading.utc.latest});
    outcome.chronyds_worst_miss = std::max(outcome.chronyds_worst_miss, abs(said - utc) - bound);
    outcome.final_half_width = reading.utc.half_width();
    if (t > kMoveAt + 4s) outcome.widest = std::max(outcome.widest, outcome.final_half_width);
    outcome.warned |= reading.state == ReferenceState::clock_moved;
  }
  return outcome;
}

void expect_covered_and_then_forgotten(const Story& story) {
  const Outcome outcome = play(story);
  EXPECT_GT(outcome.chronyds_worst_miss, 1ms);
  EXPECT_EQ(outcome.worst_miss, 0ns);
  EXPECT_TRUE(outcome.warned);
  EXPECT_LT(outcome.final_half_width, 2 * kBound);
}

TEST(WallMoves, AStepIsCoveredUntilItHasLeftTheFit) {
  for (const bool steers : {false, true}) {
    for (const Duration step : {50ms, -50ms, 3ms}) {
      for (const size_t fitted : {6, 11}) {
        expect_covered_and_then_forgotten({.moved = [=](Duration t) { return t < 0s ? 0s : step; },
                                           .steers = steers,
                                           .fitted = fitted});
      }
    }
  }
}

TEST(WallMoves, SoIsOneBeforeOrDuringARestartOfTheServer) {
  for (const auto& down : {std::pair(2s, 3s), {-2s, 3s}, {-100s, 3s}, {10s, 30s}}) {
    SCOPED_TRACE(down.first.count());
    expect_covered_and_then_forgotten(
        {.moved = [](Duration t) { return t < 0s ? 0s : 50ms; }, .down = down});
    expect_covered_and_then_forgotten({.leap = -1s, .down = down});
  }
  // By now chronyd has measured the step, and its own bound covers most of it.
  for (const Duration start : {20s, 30s, 60s})
    EXPECT_EQ(play({.moved = [](Duration t) { return t < 0s ? 0s : 50ms; }, .down = {-2s, start}})
                  .worst_miss,
              0ns);
}

TEST(WallMoves, ARestartAloneCostsNothing) {
  for (const bool steers : {false, true})
    EXPECT_LT(play({.steers = steers, .down = {-100s, 100s}}).widest, 2 * kBound);
}

TEST(WallMoves, SoIsASlew) {
  const auto slew = [](Duration lasts, int64_t one_in) {
    return [=](Duration t) { return std::clamp(t, 0ns, lasts) / one_in; };
  };
  // A bend leaves three runs, which pass chronyd's test with up to 8 measurements.
  for (const size_t fitted : {6, 8}) {
    for (const auto& moved : {slew(600ms, 12), slew(40s, -2000), slew(24h, 2000)})
      expect_covered_and_then_forgotten({.moved = moved, .fitted = fitted});
  }
}

TEST(WallMoves, SoIsALeapSecondThatTheClockDoesNotTake) {
  for (const Duration leap : {-1s, 1s}) expect_covered_and_then_forgotten({.leap = leap});
}

TEST(WallMoves, ALeapSecondThatTheClockTakesCostsNothingAfterwards) {
  for (const Duration leap : {-1s, 1s}) {
    const Outcome outcome = play(
        {.moved = [=](Duration t) { return t < 0s ? 0s : leap; }, .steers = true, .leap = leap});
    EXPECT_EQ(outcome.worst_miss, 0ns);
    EXPECT_LT(outcome.widest, 2 * kBound);
  }
}

TEST(WallMoves, ChronydsOwnStepsAndSlewsCostNothing) {
  WallMoves moves;
  Tracking tracking;
  Duration adjusted{};
  for (Duration raw{}; raw < 100s; raw += kReferencePeriod) {
    // Every 10 s it finds the clock 20 ms fast, and takes that off at once or over 5 s.
    const bool is_update = raw % 10s == 0s;
    tracking.last_offset = 20ms;
    if (is_update) tracking.correction -= tracking.last_offset;
    const Duration taken =
        raw < 50s ? tracking.correction : std::max<Duration>(tracking.correction, -200us);
    adjusted += taken;
    tracking.correction -= taken;
    moves.on_reply(tracking, is_update, {.wall = raw + adjusted, .adjusted = adjusted});
    ASSERT_EQ(moves.unaccounted(), 0ns);
  }
}

}  // namespace
}  // namespace sc::test
