// Packet stamps against a model of a wall clock that is stepped and slewed.

#include "platform/clock/wall_history.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "common/base/random.h"
#include "platform/clock/shared_samples.h"

namespace sc {
namespace {

class Model {
 public:
  struct Packet {
    Duration counter;
    Duration stamp;
  };

  explicit Model(bool shows_lines = false) : shows_lines_(shows_lines) {}

  void pass(Duration time, int64_t slew_ppm) {
    if (std::exchange(slew_ppm_, slew_ppm) != slew_ppm) tick();
    counter_ += time;
    fine_wall_ += __int128_t{time.count()} * (1'000'000 + slew_ppm);
  }
  void step(Duration by) {
    fine_wall_ += __int128_t{by.count()} * 1'000'000;
    steps_ += by.count();
  }
  // The kernel worked out a line of this slew that long ago, and shows it only now.
  void change_late(Duration late, int64_t slew_ppm) {
    fine_wall_ += __int128_t{late.count()} * (slew_ppm - slew_ppm_);
    pass(0ns, slew_ppm);
  }
  void tick() {
    line_ = {.count = line_.count + WallLine::kNext,
             .wall = packet().stamp,
             .counter = counter_,
             .counter_per_wall = 1e6 / (1e6 + static_cast<double>(slew_ppm_))};
  }
  WallSample sample() {
    const Duration before = counter_;
    pass(30ns, slew_ppm_);
    const Duration wall = packet().stamp;
    pass(30ns, slew_ppm_);
    return {.wall = wall,
            .before = before,
            .after = counter_,
            .steps = steps_,
            .line = shows_lines_ ? std::optional(line_) : std::nullopt};
  }
  void sample(WallHistory& history) { history.add(sample()); }
  Packet packet() const { return {counter_, Duration{fine_wall_ / 1'000'000}}; }

 private:
  Duration counter_ = 5s;
  __int128_t fine_wall_ = __int128_t{1'800'000'000'000'000'000} * 1'000'000;
  int64_t steps_ = 0;
  bool shows_lines_;
  int64_t slew_ppm_ = 0;
  WallLine line_{.count = UINT32_MAX - 99};
};

Duration any_length(Random& random) {
  return Duration{1 + random.below(uint64_t{1} << (8 + random.below(20)))};  // up to 134 ms
}

// Between two samples: steps, and gentle and hard slews, each either way.
void disturb(Model& model, Random& random, std::vector<Model::Packet>& packets) {
  for (uint64_t pieces = 1 + random.below(4); pieces > 0; --pieces) {
    const int64_t slew = std::array{0, 1000, 1500, 83'333, 100'000, 225'000}[random.below(6)];
    model.pass(any_length(random), random.below(2) == 0 ? slew : -slew);
    if (random.below(30) == 0) model.step(any_length(random) * (random.below(2) == 0 ? 1 : -1));
    packets.push_back(model.packet());
  }
}

TEST(WallHistory, NoStepOrSlewMakesAStampTooGood) {
  int placed = 0;
  for (uint64_t seed = 0; seed < 1800; ++seed) {
    Random random(seed);
    Model model(/*shows_lines=*/seed >= 900);
    WallHistory history;
    std::vector<Model::Packet> waiting;
    for (int round = 0; round < 400; ++round) {
      disturb(model, random, waiting);
      model.sample(history);
      for (const Model::Packet& packet : waiting) {
        ASSERT_GE(history.no_earlier(packet.stamp), packet.counter) << "seed " << seed;
        ++placed;
      }
      if (random.below(20) == 0) waiting.clear();
    }
  }
  EXPECT_GT(placed, 100'000);
}

// How late a packet is placed that came `gap` after a sample, and waited for the next.
Duration loss(Duration gap, Duration wait, int64_t slew_ppm) {
  Model model;
  WallHistory history;
  model.sample(history);
  model.pass(gap, slew_ppm);
  const Model::Packet packet = model.packet();
  model.pass(wait, slew_ppm);
  model.sample(history);
  return history.no_earlier(packet.stamp) - packet.counter;
}

TEST(WallHistory, AWaitInAQueueCostsAThirdOfTheWayToTheNearerSampleAtMost) {
  EXPECT_LT(loss(100us, 8ms, 20), 34us);
  EXPECT_LT(loss(1ms, 50us, 20), 10'100ns);
  EXPECT_LT(loss(100ms, 20us, 20), 4100ns);
  EXPECT_LT(loss(100us, 8ms, 83'333), 50us);
  EXPECT_LT(loss(100us, 8ms, -83'333), 50us);
}

// As `loss`, on a kernel that shows its lines, and with this many ticks during the wait.
Duration loss_across(int ticks) {
  Model model(/*shows_lines=*/true);
  WallHistory history;
  model.pass(1ms, 20);
  model.sample(history);
  model.pass(300us, 20);
  const Model::Packet packet = model.packet();
  for (int tick = 0; tick < ticks; ++tick) model.tick();
  model.pass(3ms, 20);
  model.sample(history);
  return history.no_earlier(packet.stamp) - packet.counter;
}

TEST(WallHistory, AWaitCostsNothingUnlessALineWentUnseen) {
  EXPECT_LT(loss_across(0), 50ns);
  EXPECT_LT(loss_across(1), 50ns);
  EXPECT_GT(loss_across(2), 100us);
}

// A slower line that comes late takes the wall clock back, and no step shows.
TEST(WallHistory, LinesThatDoNotMeetMakeNoStampTooGood) {
  for (const int64_t ppm : {-100'000, 100'000}) {
    for (const Duration wait : {10us, 5000us}) {
      Model model(/*shows_lines=*/true);
      WallHistory history;
      model.sample(history);
      model.pass(2ms, 0);
      const Model::Packet on_old_line = model.packet();
      model.sample(history);
      model.change_late(1ms, ppm);
      model.pass(20us, ppm);
      const Model::Packet on_new_line = model.packet();
      model.pass(wait, ppm);
      model.sample(history);
      for (const Model::Packet& packet : {on_old_line, on_new_line})
        EXPECT_GE(history.no_earlier(packet.stamp), packet.counter) << ppm;
    }
  }
}

TEST(SharedSamples, AThreadThatSleptBorrowsTheLinesOfAnotherOnTheSameOscillator) {
  for (const OscillatorId other : {1, 2}) {
    Model model(/*shows_lines=*/true);
    SharedSamples shared;
    WallHistory busy;
    WallHistory sleepy;
    const auto sample = [&](WallHistory& history, OscillatorId oscillator) {
      const WallSample own = model.sample();
      shared.exchange(own, oscillator, history);
      history.add(own);
    };
    sample(sleepy, 1);
    for (int tick = 0; tick < 10; ++tick) {
      model.tick();
      model.pass(4ms, 0);
      sample(busy, other);
    }
    model.pass(1ms, 0);
    const Model::Packet packet = model.packet();
    model.pass(1ms, 0);
    sample(sleepy, 1);
    EXPECT_GE(sleepy.no_earlier(packet.stamp), packet.counter);
    EXPECT_EQ(sleepy.no_earlier(packet.stamp) < packet.counter + 50ns, other == 1);
  }
}

TEST(WallHistory, TheSampleAfterASendCountsHoweverSoonTheReplyComes) {
  Model model;
  WallHistory history;
  for (int round = 0; round < 3; ++round) {
    model.pass(200ms, 0);
    model.sample(history);
    model.pass(90us, 0);
    model.sample(history);
    model.pass(15us, 0);
    const Model::Packet reply = model.packet();
    model.pass(200us, 0);
    model.sample(history);
    EXPECT_LT(history.no_earlier(reply.stamp) - reply.counter, 5100ns);
  }
}

TEST(WallHistory, ABusyThreadStillPlacesAPacketThatWaitedLong) {
  Model model;
  WallHistory history;
  Model::Packet packet;
  for (int sample = 0; sample < 3000; ++sample) {
    model.pass(10us, 0);
    if (sample == 100) packet = model.packet();
    model.sample(history);
  }
  EXPECT_LT(history.no_earlier(packet.stamp) - packet.counter, 70us);
}

TEST(WallHistory, SamplesThatMayHideAStepPlaceNoStamp) {
  for (const std::optional<int64_t> steps : {std::optional<int64_t>(7), std::optional<int64_t>()}) {
    WallHistory history;
    for (const Duration at : {10ms, 20ms})
      history.add({.wall = 1h + at, .before = at, .after = at, .steps = steps});
    EXPECT_EQ(history.can_place(1h + 11ms), steps.has_value());
    EXPECT_EQ(history.no_earlier(1h + 11ms) < 20ms, steps.has_value());
    EXPECT_FALSE(history.can_place(1h + 21ms));
  }
}

TEST(WallHistory, SlewsThatCancelOutBetweenTwoSamplesMakeNoStampTooGood) {
  for (const auto& [ppm, shows_lines] :
       {std::pair{-100'000, false}, {100'000, false}, {-100'000, true}, {100'000, true}}) {
    Model model(shows_lines);
    WallHistory history;
    model.sample(history);
    model.pass(1ms, ppm);
    const Model::Packet packet = model.packet();
    model.pass(1ms, -ppm);
    model.sample(history);
    EXPECT_GE(history.no_earlier(packet.stamp), packet.counter);
  }
}

}  // namespace
}  // namespace sc
