// Packet stamps against a model of a wall clock that is stepped and slewed.

#include "platform/clock/wall_history.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/base/random.h"

namespace sc {
namespace {

class Model {
 public:
  struct Packet {
    Duration counter;
    Duration stamp;
  };

  void pass(Duration time, int64_t slew_ppm) {
    counter_ += time;
    fine_wall_ += __int128_t{time.count()} * (1'000'000 + slew_ppm);
  }
  void step(Duration by) {
    fine_wall_ += __int128_t{by.count()} * 1'000'000;
    steps_ += by.count();
  }
  void sample(WallHistory& history) {
    const Duration before = counter_;
    pass(30ns, 0);
    const Duration wall = packet().stamp;
    pass(30ns, 0);
    history.add({wall, before, counter_, steps_});
  }
  Packet packet() const { return {counter_, Duration{fine_wall_ / 1'000'000}}; }

 private:
  Duration counter_ = 5s;
  __int128_t fine_wall_ = __int128_t{1'800'000'000'000'000'000} * 1'000'000;
  int64_t steps_ = 0;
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
  for (uint64_t seed = 0; seed < 900; ++seed) {
    Random random(seed);
    Model model;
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
  for (const int64_t ppm : {-100'000, 100'000}) {
    Model model;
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
