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
constexpr Duration kRecovery = 19 * kPoll;

// Times are since the start. The oscillator gains 30 ppm.
struct Story {
  std::function<Duration(Duration)> moved = [](Duration) { return 0ns; };  // by others
  bool steers = false;  // chronyd keeps the wall clock on its own time; otherwise, it has -x
  Duration leap{};      // of UTC, at kMoveAt
  bool smears = false;  // the source spreads that over a day, though chronyd announces it
  bool listed = false;  // the server has a leap list
  // What chronyd's time is wrong by for reasons of its own, which it doesn't learn from.
  std::function<Duration(Duration)> blunder = [](Duration) { return 0ns; };
  size_t fitted = 6;                           // chronyd's fewest
  std::pair<Duration, Duration> down{0s, 0s};  // when the server stops and starts, from kMoveAt
};

struct Outcome {
  Duration worst_miss{};
  int refusals = 0;
  Duration chronyds_worst_miss{};
  Duration widest{};  // once the leap second itself is over
  Duration final_half_width{};
  bool warned = false;
  ReferenceState final_state = ReferenceState::none;
};

class Chronyd {
 public:
  explicit Chronyd(size_t fitted) : fitted_(fitted) {}

  // In seconds: when, and how far ahead of UTC the clock would be if chronyd left it alone.
  void measure(double clock, double ahead) {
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
    gain_ = together / spread;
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
  double ahead_at(double clock) const { return mean_.second + gain_ * (clock - mean_.first); }

 private:
  size_t fitted_;
  std::deque<std::pair<double, double>> samples_;
  std::pair<double, double> mean_;
  double gain_ = 0;
  double offset_error_ = 0;
  double gain_error_ = 0;
};

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
Duration in_ns(double seconds) { return std::chrono::round<Duration>(seconds * 1.0s); }

Outcome outcome_of(const Story& story) {
  const UtcTime start =
      kMidnight - kMoveAt - (story.leap == 0s ? 12h : 0h) - std::max(story.leap, 0ns);
  const LeapList leaps = story.listed ? LeapList::parse("#@ 4040000000\n4023388800 38\n#h").value()
                                      : LeapList::needless();
  Chronyd chronyd(story.fitted);
  Reference reference;
  reference.set_leap_list(leaps);
  Outcome outcome;
  UtcTime updated;
  Measurement measurement;
  // A longer fit than chronyd keeps across a step takes that much longer to forget one.
  const Duration end =
      kMoveAt + kRecovery + 1min + static_cast<int>(story.fitted > 11) * story.fitted * kPoll;
  for (Duration t{}; t < end; t += kReferencePeriod) {
    const Duration utc = t + (t >= kMoveAt ? story.leap : 0s);
    const Duration source =
        story.smears ? t + story.leap / 2 + story.leap * ((t - kMoveAt) / 1ms) / (24h / 1ms) : utc;
    const Duration raw = t + t / 33'333;
    const Duration left_alone = raw + story.moved(t - kMoveAt);
    const auto chronyds_time = [&] {
      return left_alone - in_ns(chronyd.ahead_at(to_seconds(raw))) + story.blunder(t - kMoveAt);
    };
    if (t % kPoll == 0s) {
      measurement = {chronyds_time() - source, kBound + t / kPoll % 2 * 1ns};
      chronyd.measure(to_seconds(raw), to_seconds(left_alone - source));
      updated = start + source;
    }
    measurement.age = std::chrono::floor<std::chrono::seconds>(t % kPoll) + 1s;
    if (t < 10 * kPoll || (t - kMoveAt >= story.down.first && t - kMoveAt < story.down.second))
      continue;
    if (story.down.first != story.down.second && t - kMoveAt == story.down.second) {
      reference = decode<Reference>(encode(reference)).value();
      reference.set_leap_list(leaps);
    }
    const Duration said = chronyds_time();
    const Duration bound = kBound + in_ns(chronyd.dispersion_at(to_seconds(raw)));
    const Duration wall = start.time_since_epoch() + (story.steers ? said : left_alone);
    const WallReading clocks{wall, LocalTime{raw}, 0s, wall - raw};
    const ReferenceNews news =
        reference.read({(start + said).time_since_epoch() - wall, bound, updated, kPoll,
                        t < kMoveAt ? story.leap : 0s, measurement},
                       1, clocks, clocks, 100);
    outcome.refusals += static_cast<int>(!news);
    if (!news) continue;
    const ReferenceReading& reading = *news;
    outcome.final_state = reading.state;
    outcome.worst_miss = std::max({outcome.worst_miss, reading.utc.earliest - (start + utc),
                                   start + utc - reading.utc.latest});
    outcome.chronyds_worst_miss = std::max(outcome.chronyds_worst_miss, abs(said - utc) - bound);
    outcome.final_half_width = reading.utc.half_width();
    if (t > kMoveAt + 4s) outcome.widest = std::max(outcome.widest, outcome.final_half_width);
    outcome.warned |= reading.state == ReferenceState::clock_moved;
  }
  return outcome;
}

// It may refuse only until the first poll that it watches.
Outcome play(const Story& story) {
  const Outcome outcome = outcome_of(story);
  EXPECT_LE(outcome.refusals * kReferencePeriod, kPoll);
  return outcome;
}

void expect_covered_and_then_forgotten(const Story& story) {
  const Outcome outcome = play(story);
  EXPECT_GT(outcome.chronyds_worst_miss, 1ms);
  EXPECT_EQ(outcome.worst_miss, 0ns);
  EXPECT_TRUE(outcome.warned);
  EXPECT_LT(outcome.final_half_width, 2 * kBound);
}

TEST(Measurements, AStepIsCoveredUntilItHasLeftTheFit) {
  for (const bool steers : {false, true}) {
    for (const Duration step : {50ms, -50ms, 3ms}) {
      for (const size_t fitted : {6, 11, 32}) {
        expect_covered_and_then_forgotten({.moved = [=](Duration t) { return t < 0s ? 0s : step; },
                                           .steers = steers,
                                           .fitted = fitted});
      }
    }
  }
}

TEST(Measurements, SoIsOneBeforeOrDuringARestartOfTheServer) {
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

// Until the next measurement, the last ones age by 2 ppm.
TEST(Measurements, ARestartAloneCostsOnlyTheMeasurementsThatItMisses) {
  for (const bool steers : {false, true}) {
    EXPECT_LT(play({.steers = steers, .down = {-5s, 5s}}).widest, 2 * kBound);
    const Outcome outcome = play({.steers = steers, .down = {-100s, 100s}});
    EXPECT_LT(outcome.widest, kBound + 2us * ((200s + 2 * kPoll) / 1s));
    EXPECT_LT(outcome.final_half_width, 2 * kBound);
  }
}

TEST(Measurements, SoIsASlew) {
  const auto slew = [](Duration lasts, int64_t one_in) {
    return [=](Duration t) { return std::clamp(t, 0ns, lasts) / one_in; };
  };
  // A bend leaves three runs, which pass chronyd's test with up to 8 measurements.
  for (const size_t fitted : {6, 8}) {
    for (const auto& moved : {slew(600ms, 12), slew(40s, -2000), slew(24h, 2000)})
      expect_covered_and_then_forgotten({.moved = moved, .fitted = fitted});
  }
}

TEST(Measurements, SoIsALeapSecondThatTheClockDoesNotTake) {
  for (const Duration leap : {-1s, 1s}) expect_covered_and_then_forgotten({.leap = leap});
}

TEST(Measurements, ALeapSecondThatTheClockTakesCostsNothingAfterwards) {
  for (const Duration leap : {-1s, 1s}) {
    const Outcome outcome = play(
        {.moved = [=](Duration t) { return t < 0s ? 0s : leap; }, .steers = true, .leap = leap});
    EXPECT_EQ(outcome.worst_miss, 0ns);
    EXPECT_LT(outcome.widest, 2 * kBound);
  }
}

// With -x, chronyd takes the leap second itself, though the clock has.
TEST(Measurements, SoIsALeapSecondThatIsTakenTwice) {
  expect_covered_and_then_forgotten(
      {.moved = [](Duration t) { return t < 0s ? 0s : -1s; },
       .leap = -1s,
       .blunder = [](Duration t) { return t >= 0s && t < 3 * kPoll ? -1s : 0s; }});
}

// With -x, its `makestep` fails unnoticed.
TEST(Measurements, SoIsAnErrorFromBeforeTheServerStarted) {
  expect_covered_and_then_forgotten({.blunder = [](Duration t) { return t < 0s ? 2s : 0s; }});
}

TEST(Measurements, ALeapSecondIsDoubtedUntilTheSourceIsSeenToStep) {
  for (const Duration leap : {-1s, 1s}) {
    for (const bool smears : {false, true}) {
      const Outcome outcome = play({.moved = [=](Duration t) { return t < 0s ? 0s : leap; },
                                    .leap = leap,
                                    .smears = smears,
                                    .listed = true});
      EXPECT_EQ(outcome.worst_miss, 0ns);
      EXPECT_EQ(outcome.final_state, smears ? ReferenceState::leap_doubt : ReferenceState::good);
    }
  }
}

TEST(Measurements, ChronydsOwnStepsAndSlewsCostNothing) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  Tracking tracking{.bound = kBound, .interval = 10s};
  Duration adjusted = (kMidnight - 100h).time_since_epoch();
  Duration widest{};
  for (Duration raw{}; raw < 400s; raw += kReferencePeriod) {
    // Its time is right, and every 10 s it moves the clock by 20 ms, at once or over 5 s.
    if (raw % 10s == 0s) {
      tracking.updated = UtcTime{raw + adjusted + tracking.correction};
      tracking.measurement = Measurement{.error = kBound + raw / 10s * 1ns};
    }
    const Duration step = raw % 10s == 5s ? 20ms : 0ms;
    const Duration slew = raw % 10s >= 4s && raw % 10s < 9s ? 200us : 0us;
    const Duration taken = raw < 200s ? step : slew;
    adjusted += taken;
    tracking.correction -= taken;
    const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
    const ReferenceNews news = reference.read(tracking, 1, clocks, clocks, 100);
    if (raw > 100s) widest = std::max(widest, news.value().utc.half_width());
  }
  EXPECT_LT(widest, 2 * kBound);
}

// It finds its time 20 ms fast at each measurement, and takes that off at once or over 5 s.
TEST(Measurements, ThoseThatItMakesAsItMeasuresCostNoMoreThanTheirSize) {
  constexpr Duration kError = 20ms;
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  Tracking tracking{.bound = kBound, .interval = 10s};
  const Duration start = (kMidnight - 100h).time_since_epoch();
  Duration adjusted = start;
  for (Duration raw{}; raw < 400s; raw += kReferencePeriod) {
    if (raw % 10s == 8s) adjusted += kError;  // by another
    if (raw % 10s == 0s && raw > 0s) {
      tracking.correction -= kError;
      tracking.updated = UtcTime{raw + start};
      tracking.measurement = Measurement{kError, kBound, 1s};
    }
    if (tracking.measurement)
      tracking.measurement->age = floor<std::chrono::seconds>(raw % 10s) + 1s;
    const Duration taken =
        raw < 200s ? tracking.correction : std::max<Duration>(tracking.correction, -200us);
    adjusted += taken;
    tracking.correction -= taken;
    const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
    const ReferenceNews news = reference.read(tracking, 1, clocks, clocks, 100);
    if (raw < 100s) continue;
    ASSERT_LE(news.value().utc.earliest, UtcTime{raw + start});
    ASSERT_GE(news->utc.latest, UtcTime{raw + start});
    ASSERT_LT(news->utc.half_width(), kError + 20 * kBound);
  }
}

// Of a reference clock with no noise. Its age is that of the middle of a poll, and a poll more.
Duration half_width_after_polls_of(Duration poll, int polls) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration adjusted = (kMidnight - 100h).time_since_epoch();
  ReferenceNews news;
  for (Duration raw{}; raw < polls * poll; raw += 400ms) {
    const Duration age = floor<std::chrono::seconds>(raw % poll + poll / 2) + 1s + poll;
    const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
    news = reference.read({.bound = kBound,
                           .updated = UtcTime{adjusted + raw - raw % poll},
                           .interval = poll,
                           .measurement = Measurement{.error = kBound, .age = age, .spread = poll},
                           .is_numbered = true},
                          1, clocks, clocks, 100);
  }
  return news ? news->utc.half_width() : Duration::max();
}

TEST(Measurements, OneThatRepeatsTheLastExactlyCountsToo) {
  EXPECT_LT(half_width_after_polls_of(16s, 40), 1ms);
}

// chronyd reckons an age on its own time, and gives one below zero as a huge one.
TEST(Measurements, AStepBackMakesNoOldOneNew) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration start = (kMidnight - 100h).time_since_epoch();
  for (Duration raw{}; raw < 200s; raw += kReferencePeriod) {
    const Duration step = raw < 20s ? 0s : -100s;
    const Duration age = floor<std::chrono::seconds>(raw + step - 10s) + 1s;
    const WallReading clocks{.wall = raw + start + step, .adjusted = start + step};
    Tracking tracking{.bound = kBound, .updated = UtcTime{start + 10s}, .interval = 1024s};
    tracking.measurement = {.error = 2 * kBound, .age = 100s};
    if (raw >= 10s) tracking.measurement = {.error = kBound, .age = age > 0s ? age : 1'000'000h};
    const ReferenceNews news = reference.read(tracking, 1, clocks, clocks, 100);
    if (raw < 10s) continue;
    ASSERT_GE(news.value().utc.latest, UtcTime{raw + start});
  }
}

// The wall clock steps back by 5 s at 100 s. At 108 s chronyd shows a measurement from 98 s.
TEST(Measurements, NorDoesItMoveOneFromBeforeIt) {
  for (const auto& [source, watched_from] : {std::pair(0U, 0s), {1U, 0s}, {1U, 101s}}) {
    Reference reference;
    reference.set_leap_list(LeapList::needless());
    const Duration start = (kMidnight - 100h).time_since_epoch();
    for (Duration raw = watched_from; raw < 110s; raw += kReferencePeriod) {
      const Duration step = raw < 100s ? 0s : -5s;
      const Duration taken = raw >= 108s ? 98s : std::min<Duration>(raw - raw % 8s, 88s);
      const WallReading clocks{.wall = raw + start + step, .adjusted = start + step};
      const Measurement measurement{.error = kBound + taken / 1s * 1ns,
                                    .age = floor<std::chrono::seconds>(raw + step - taken) + 1s,
                                    .source = raw >= 108s ? source : 0};
      const ReferenceNews news = reference.read({.bound = kBound,
                                                 .updated = UtcTime{start + taken},
                                                 .interval = 1024s,
                                                 .measurement = measurement},
                                                1, clocks, clocks, 100);
      ASSERT_TRUE(!news || news->utc.latest >= UtcTime{raw + start}) << raw / 1ms;
    }
  }
}

// With `xleave` a measurement is a poll old when it shows. The server restarts at 98 s.
TEST(Measurements, NorOneFromBeforeARestart) {
  for (const Duration stepped_at : {97s, 98s}) {
    Reference reference;
    const Duration start = (kMidnight - 100h).time_since_epoch();
    for (Duration raw{}; raw < 112s; raw += kReferencePeriod) {
      if (raw == 98s) reference = decode<Reference>(encode(reference)).value();
      reference.set_leap_list(LeapList::needless());
      const Duration step = raw < stepped_at ? 0s : -5s;
      const Duration taken = raw - raw % 8s - 8s;
      const WallReading clocks{.wall = raw + start + step, .adjusted = start + step};
      const Measurement measurement{.error = kBound + taken / 1s * 1ns,
                                    .age = floor<std::chrono::seconds>(raw + step - taken) + 1s};
      const ReferenceNews news = reference.read({.bound = kBound,
                                                 .updated = UtcTime{start + taken},
                                                 .interval = 8s,
                                                 .measurement = measurement},
                                                1, clocks, clocks, 100);
      if (raw < 30s) continue;
      ASSERT_GE(news.value().utc.latest, UtcTime{raw + start}) << raw / 1ms;
    }
  }
}

// chronyd times its polls by the wall clock, which steps back by 5 s just after one, at 96 s.
// The server first starts 10 ms later.
TEST(Measurements, NorOneFromBeforeTheFirstStart) {
  for (const Duration poll : {500ms, 8000ms}) {
    Reference reference;
    reference.set_leap_list(LeapList::needless());
    const Duration adjusted = (kMidnight - 100h).time_since_epoch() - 5s;
    ReferenceNews news;
    for (Duration raw = 96'010ms; raw < 130s; raw += kReferencePeriod) {
      const Duration time = raw - 5s;
      const Duration taken = std::max<Duration>(time - time % poll, 96s) - poll;
      const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
      const Measurement measurement{
          .ahead = taken > 96s ? -5s : 0s,
          .error = kBound + taken / poll * 1ns,
          .age = time < taken ? 1'000'000h : floor<std::chrono::seconds>(time - taken) + 1s,
          .polls_quickly = poll < 8s};
      news = reference.read({.bound = kBound,
                             .updated = UtcTime{adjusted + 5s + taken},
                             .interval = poll,
                             .measurement = measurement},
                            1, clocks, clocks, 100);
      ASSERT_TRUE(!news || news->utc.latest >= UtcTime{raw + adjusted + 5s}) << raw / 1ms;
    }
    EXPECT_TRUE(news);
  }
}

// chronyd measured at 100 s, and the wall clock then stepped back by 5 s. The server first starts
// at 101 s. At 105.5 s, when that measurement looks young, `change` is made to chronyd's replies.
void expect_no_measurement_after(const std::function<void(Tracking&)>& change) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration adjusted = (kMidnight - 100h).time_since_epoch() - 5s;
  Tracking tracking{.bound = kBound, .updated = UtcTime{adjusted + 105s}, .interval = 64s};
  Measurement& measurement = tracking.measurement.emplace(Measurement{.error = kBound});
  for (Duration raw = 101s; raw < 110s; raw += kReferencePeriod) {
    measurement.age = raw < 105s ? 1'000'000h : floor<std::chrono::seconds>(raw - 105s) + 1s;
    if (raw == 105'500ms) change(tracking);
    const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
    ASSERT_FALSE(reference.read(tracking, 1, clocks, clocks, 100)) << raw / 1ms;
  }
}

TEST(Measurements, AnOldOneIsNotNewBecauseASlewAddsToItsError) {
  expect_no_measurement_after(
      [](Tracking& tracking) { tracking.measurement.value().error += 1us; });
}

TEST(Measurements, NorBecauseChronydReloadsItRounded) {
  expect_no_measurement_after([](Tracking& tracking) {
    tracking.measurement.value().ahead += 1ns;
    tracking.updated += 1ms;
    tracking.interval = 0s;
  });
}

TEST(Measurements, APeersFirstOneMayBeOlderThanItLooks) {
  expect_no_measurement_after([](Tracking& tracking) {
    tracking.measurement = {.ahead = 1us, .error = kBound, .age = 1s, .from_peer = true};
    tracking.updated += 1ms;
  });
}

TEST(Measurements, APulseDoesNotNumberTheSeconds) {
  for (const Duration step : {-1000ms, 1020ms, 700ms}) {
    Reference reference;
    reference.set_leap_list(LeapList::needless());
    const Duration start = (kMidnight - 100h).time_since_epoch();
    for (Duration raw{}; raw < 200s; raw += kReferencePeriod) {
      const Duration moved = raw < 101s ? 0s : step;
      const Duration polled = raw - raw % 4s;
      const Measurement pulse{
          .ahead = polled > 101s ? step - round<std::chrono::seconds>(step) : 0s,
          .error = kBound + polled / 1s * 1ns,
          .age = floor<std::chrono::seconds>(raw - polled) + 7s,
          .spread = 4s};
      const WallReading clocks{.wall = raw + start + moved, .adjusted = start + moved};
      const ReferenceNews news = reference.read({.bound = kBound,
                                                 .updated = UtcTime{start + polled},
                                                 .interval = 4s,
                                                 .measurement = pulse,
                                                 .is_numbered = raw < 101s},
                                                1, clocks, clocks, 100);
      if (raw < 20s) continue;
      ASSERT_LE(news.value().utc.earliest, UtcTime{raw + start});
      ASSERT_GE(news->utc.latest, UtcTime{raw + start});
    }
  }
}

// The server is down while the clock is stepped. Its few samples are then wide, or its many old.
TEST(Measurements, NeitherOldNorWideSamplesLetAPulsePassWithoutANumber) {
  for (const auto& [ran, down] : {std::pair{14s, 3h}, {200s, 5h}}) {
    Reference reference;
    reference.set_leap_list(LeapList::needless());
    const Duration start = (kMidnight - 100h).time_since_epoch();
    for (Duration raw{}; raw < ran + down + 200s; raw += raw == ran ? down : kReferencePeriod) {
      const Duration moved = raw <= ran ? 0s : -1s;
      const Duration polled = raw - raw % 4s;
      const Measurement pulse{.error = kBound + polled / 4s % 2 * 1ns,
                              .age = floor<std::chrono::seconds>(raw - polled) + 7s,
                              .spread = 4s};
      const WallReading clocks{.wall = raw + start + moved, .adjusted = start + moved};
      const ReferenceNews news = reference.read({.bound = kBound,
                                                 .updated = UtcTime{start + polled},
                                                 .interval = 4s,
                                                 .measurement = pulse,
                                                 .is_numbered = raw <= ran},
                                                1, clocks, clocks, 100);
      if (raw < ran) continue;
      ASSERT_GE(news.value().utc.latest, UtcTime{raw + start}) << down / 1h << " hours";
    }
  }
}

// They agree with chronyd's time, which has a number for 200 s.
Tracking on_pulses(Duration start, Duration raw) {
  const Duration polled = raw - raw % 4s;
  return {.bound = kBound,
          .updated = UtcTime{start + polled},
          .interval = 4s,
          .measurement = Measurement{.error = 2us + polled / 4s % 2 * 1ns,
                                     .age = floor<std::chrono::seconds>(raw - polled) + 7s,
                                     .spread = 4s},
          .is_numbered = raw <= 200s};
}

// In an hour the oscillator may drift by 0.36 s, but the samples know its rate far better.
TEST(Measurements, AStepByOneFastPulseDoesNotPassForDriftWhileTheServerIsDown) {
  for (const Duration step : {-200ms, 0ms, 62ms}) {
    Reference reference;
    reference.set_leap_list(LeapList::needless());
    const Duration start = (kMidnight - 100h).time_since_epoch();
    ReferenceNews news;
    for (Duration raw{}; raw < 1h + 400s; raw += raw == 200s ? 1h : kReferencePeriod) {
      const Duration moved = raw <= 200s ? 0s : step;
      const WallReading clocks{.wall = raw + start + moved, .adjusted = start + moved};
      Tracking tracking = on_pulses(start, raw);
      tracking.pulse_rate = 16;
      news = reference.read(tracking, 1, clocks, clocks, 100);
      if (raw < 200s) continue;
      ASSERT_LE(news.value().utc.earliest, UtcTime{raw + start}) << step / 1ms;
      ASSERT_GE(news->utc.latest, UtcTime{raw + start}) << step / 1ms;
    }
    EXPECT_LT(news.value().utc.half_width(), abs(step) + 1ms);
  }
}

// The cluster's UTC is the lone reference's own, which spans the samples and chronyd's time.
TEST(Measurements, OldSamplesGiveWayOnlyToASourceThatRulesThemOut) {
  for (const Duration within : {220ms, 5ms}) {
    Reference reference;
    reference.set_leap_list(LeapList::needless());
    const Duration start = (kMidnight - 100h).time_since_epoch();
    ReferenceNews news;
    for (Duration raw{}; raw < 5h + 400s; raw += raw == 200s ? 5h : kReferencePeriod) {
      const Duration moved = raw <= 200s ? 0ms : -200ms;
      const WallReading clocks{.wall = raw + start + moved, .adjusted = start + moved};
      Tracking tracking = on_pulses(start, raw);
      tracking.is_numbered = true;
      tracking.numbered_within = within;
      news = reference.read(tracking, 1, clocks, clocks, 100);
    }
    EXPECT_EQ(news.value().utc.latest < UtcTime{start + 5h + 399'950ms}, within == 5ms);
    EXPECT_LT(news->utc.half_width(), within + 1ms);
  }
}

// The server stops after `ran`, and meanwhile the wall clock may be stepped by whole pulses.
struct Stop {
  Duration ran = 200s;
  Duration down = 30min;
  Duration step{};
  uint32_t pulse_rate = kMostPulses;
  std::function<void(Duration, Tracking&)> change = [](Duration raw, Tracking& tracking) {
    tracking.was_gathering = raw == 1s;
  };
};

// UTC as the reference gives it 200 s after the stop, less the truth.
UtcSpan after(const Stop& stop) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration start = (kMidnight - 100h).time_since_epoch();
  const Duration end = stop.ran + stop.down + 200s;
  ReferenceNews news;
  for (Duration raw{}; raw <= end; raw += raw == stop.ran ? stop.down : kReferencePeriod) {
    const Duration adjusted = start + (raw <= stop.ran ? 0s : stop.step);
    const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
    Tracking tracking = on_pulses(start, raw);
    tracking.pulse_rate = stop.pulse_rate;
    stop.change(raw, tracking);
    news = reference.read(tracking, 1, clocks, clocks, 100);
  }
  return {news.value().utc.earliest - start - end, news->utc.latest - start - end};
}

void expect_truth_within(const UtcSpan& utc, Duration half_width) {
  EXPECT_LE(utc.earliest, UtcTime{});
  EXPECT_GE(utc.latest, UtcTime{});
  EXPECT_LT(utc.half_width(), half_width);
}

TEST(Measurements, FewSamplesLetNoStepByWholePulsesHideInAStop) {
  for (const Duration ran : {14s, 20s, 60s}) {
    for (const Duration step : {-100ms, 100ms}) {
      for (const uint32_t rate : {10U, kMostPulses})
        expect_truth_within(after({.ran = ran, .step = step, .pulse_rate = rate}), 200ms);
    }
  }
}

TEST(Measurements, PulsesAreNoNarrowerThanTheirWitnessUnlessTheirRateIsKnown) {
  const auto by_wide_source = [](Duration, Tracking& tracking) {
    tracking.is_numbered = true;
    tracking.numbered_within = 150ms;
  };
  for (const uint32_t rate : {10U, kMostPulses}) {
    expect_truth_within(
        after({.ran = 0s, .step = -100ms, .pulse_rate = rate, .change = by_wide_source}), 151ms);
  }
  expect_truth_within(after({.ran = 0s, .pulse_rate = 1, .change = by_wide_source}), 1ms);
}

TEST(Measurements, ABetterWitnessOrAnNtpSourceNarrowsThemAgain) {
  for (const bool is_selected : {false, true}) {
    const auto improves = [=](Duration raw, Tracking& tracking) {
      const bool is_late = raw > 30min + 100s;
      tracking.is_numbered = true;
      tracking.numbered_within = is_late && !is_selected ? 500us : 150ms;
      if (is_late && is_selected) tracking.measurement.value().spread = 0s;
    };
    expect_truth_within(after({.ran = 0s, .change = improves}), 1ms);
  }
}

TEST(Measurements, SoDoesARateThatIsDeclaredLater) {
  const auto declared_late = [](Duration raw, Tracking& tracking) {
    if (raw > 30min + 300s) tracking.pulse_rate = 1;
  };
  expect_truth_within(after({.change = declared_late}), 1ms);
}

// Its error crept by 0.5 ms before the stop, so its samples agree on a rate that is 5 ppm off.
TEST(Measurements, AJitteryReceiverIsFollowedAgainAfterAStop) {
  const auto creeps = [](Duration raw, Tracking& tracking) {
    const Duration polled = raw - raw % 4s;
    if (polled > 100s && polled <= 200s)
      tracking.measurement.value().ahead = (polled - 200s) / 200'000;
  };
  expect_truth_within(after({.pulse_rate = 1, .change = creeps}), 1ms);
  expect_truth_within(after({.down = 5min, .change = creeps}), 1200us);
}

// With `filter 2`, chronyd shows at 112 s the mean of samples from 96 s and 112 s. The source is at
// the edge of its bound, which chronyd widens only if the two differ by more.
TEST(Measurements, AnNtpSourcesMeanReachesBackToItsFirstSample) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration start = (kMidnight - 100h).time_since_epoch();
  const auto step_at = [](Duration raw) { return raw < 98s ? 0ms : 20ms; };
  for (Duration raw = 50s; raw < 140s; raw += kReferencePeriod) {
    const Duration polled = raw - (raw - 16s) % 32s;
    const Duration mean = (step_at(polled - 16s) + step_at(polled)) / 2;
    const Duration adjusted = start + 19ms + step_at(raw);
    const WallReading clocks{.wall = raw + adjusted, .adjusted = adjusted};
    const Measurement filtered{.ahead = mean,
                               .error = 20ms + polled / 1s * 1ns,
                               .age = floor<std::chrono::seconds>(raw - polled) + 9s};
    const ReferenceNews news = reference.read({.bound = 20ms,
                                               .updated = UtcTime{start + polled},
                                               .interval = 32s,
                                               .measurement = filtered},
                                              1, clocks, clocks, 100);
    ASSERT_TRUE(news || raw < 112s);
    ASSERT_TRUE(!news || news->utc.earliest <= UtcTime{raw + start}) << raw / 1ms;
  }
}

TEST(Measurements, AFirstPulseNeedsANumber) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration start = (kMidnight - 100h).time_since_epoch();
  for (Duration raw{}; raw < 60s; raw += kReferencePeriod) {
    const Duration polled = raw - raw % 4s;
    const WallReading clocks{.wall = raw + start, .adjusted = start};
    const ReferenceNews news = reference.read(
        {.bound = kBound,
         .updated = UtcTime{start + polled},
         .interval = 4s,
         .measurement = Measurement{.error = kBound + polled / 1s * 1ns, .age = 7s, .spread = 4s},
         .is_numbered = raw >= 40s},
        1, clocks, clocks, 100);
    ASSERT_EQ(news.has_value(), raw >= 40s) << raw / 1ms;
  }
}

// A sound reference clock with a poll of 4 s, and a chronyd whose time is on it until 101 s.
struct ClockStory {
  Duration step{};        // of the wall clock by another, at 101 s
  Duration period{};      // of the pulses; 0 if the clock gives the whole time
  Duration error{};       // of the clock, until 101 s
  bool steers = false;    // chronyd steps the wall clock at each update; otherwise it has -x
  bool restarts = false;  // chronyd, at 101 s
  bool local = false;     // chronyd has that directive, and so takes pulses from its start
};

Duration as_measured(const ClockStory& story, Duration raw, Duration ahead) {
  const Duration whole = ahead - (raw < 101s ? story.error : 0s);
  if (story.period == 0s) return whole;
  return whole - story.period * std::lround(1.0 * whole / story.period);
}

// Returns the last half-width.
Duration expect_utc_throughout(const ClockStory& story) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration start = (kMidnight - 100h).time_since_epoch();
  Duration ahead = story.error;  // chronyd's time, of UTC
  Duration wall_ahead = story.steers ? ahead : 0s;
  Tracking tracking{.bound = kBound, .interval = 4s, .is_numbered = true};
  Duration half_width{};
  for (Duration raw{}; raw < 200s; raw += kReferencePeriod) {
    if (raw == 101s) {
      wall_ahead += story.step;
      ahead += story.step;
    }
    if (story.restarts && raw >= 101s && raw < 104s) continue;
    if (raw % 4s == 0s) {
      const bool is_first = story.restarts && raw == 104s;
      const Duration seen = as_measured(story, raw, ahead);
      ahead -= seen;
      if (story.steers) wall_ahead = ahead;
      tracking.updated = UtcTime{start + raw};
      tracking.interval = is_first ? 0s : 4s;
      tracking.taken_off = seen;
      tracking.measurement = {.ahead = seen, .error = kBound + raw / 1s * 1ns, .spread = 4s};
    }
    tracking.was_gathering = story.restarts && !story.local && raw == 104s;
    tracking.correction = ahead - wall_ahead;
    tracking.measurement.value().age = floor<std::chrono::seconds>(raw % 4s) + 7s;
    const WallReading clocks{.wall = raw + start + wall_ahead, .adjusted = start + wall_ahead};
    const ReferenceNews news = reference.read(tracking, 1, clocks, clocks, 100);
    if (raw < (story.error == 0s ? 20s : 120s)) continue;
    const UtcSpan utc = news.value().utc;
    if (utc.earliest > UtcTime{raw + start} || utc.latest < UtcTime{raw + start}) {
      ADD_FAILURE() << "UTC is missed at " << raw / 1ms << " ms";
      break;
    }
    half_width = utc.half_width();
  }
  return half_width;
}

TEST(Measurements, NorDoFasterPulsesNumberThemselves) {
  for (const bool steers : {false, true}) {
    for (const Duration period : {500ms, 200ms, 10ms}) {
      for (const int percent : {-110, -100, -90, 50, 60, 100, 300}) {
        SCOPED_TRACE(testing::Message() << percent << "% of " << period / 1ms << " ms");
        expect_utc_throughout({.step = period * percent / 100, .period = period, .steers = steers});
      }
    }
  }
}

TEST(Measurements, NorDoesAChronydThatStartsOnItsOwnClock) {
  for (const Duration step : {-200ms, 1000ms, -15000ms})
    expect_utc_throughout({.step = step, .period = 200ms, .restarts = true, .local = true});
}

TEST(Measurements, AReferenceClockIsNarrowAgainOnceChronydHasUndoneAStep) {
  for (const bool steers : {false, true}) {
    EXPECT_LT(expect_utc_throughout({.step = 60ms, .period = 200ms, .steers = steers}), 1ms);
    for (const Duration step : {-3ms, 200ms, 2000ms})
      EXPECT_LT(expect_utc_throughout({.step = step, .steers = steers}), 1ms);
  }
}

TEST(Measurements, AReferenceClockThatIsMendedIsBelieved) {
  for (const bool steers : {false, true}) {
    for (const bool restarts : {false, true}) {
      for (const Duration error : {3ms, -200ms, 2000ms}) {
        EXPECT_LT(expect_utc_throughout({.error = error, .steers = steers, .restarts = restarts}),
                  1ms)
            << error / 1ms << " ms, " << steers << restarts;
      }
    }
  }
}

// Half of the samples of the mean at 100 s are from before a step, and from before a long pause.
TEST(Measurements, AReferenceClocksMeanReachesBackToTheOneBefore) {
  Reference reference;
  reference.set_leap_list(LeapList::needless());
  const Duration start = (kMidnight - 100h).time_since_epoch();
  for (Duration raw{}; raw < 102s; raw += kReferencePeriod) {
    const Duration step = raw < 22s ? 0s : -50ms;
    const Duration polled = raw < 100s ? std::min<Duration>(raw - raw % 2s, 20s) : 100s;
    const Duration mean_at = polled == 100s ? 60s : polled - 1s;
    const Measurement mean{.ahead = polled == 100s ? -25ms : 0ms,
                           .error = kBound + polled / 1s * 1ns,
                           .age = floor<std::chrono::seconds>(raw - mean_at) + 3s,
                           .spread = 2s};
    const WallReading clocks{.wall = raw + start + step, .adjusted = start + step};
    const ReferenceNews news = reference.read({.bound = kBound,
                                               .updated = UtcTime{start + polled},
                                               .interval = 2s,
                                               .measurement = mean,
                                               .is_numbered = raw < 22s},
                                              1, clocks, clocks, 100);
    if (raw < 10s) continue;
    ASSERT_GE(news.value().utc.latest, UtcTime{raw + start}) << raw / 1ms;
  }
}

TEST(Measurements, AReferenceClockMayPollRarely) {
  EXPECT_LT(half_width_after_polls_of(1024s, 3), 500ms);
  EXPECT_LT(half_width_after_polls_of(1024s, 40), 20ms);
}

}  // namespace
}  // namespace sc::test
