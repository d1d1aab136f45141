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

// Between two samples: steps either way, gentle slews either way, and hard slews in `direction`.
void disturb(Model& model, Random& random, int direction, std::vector<Model::Packet>& packets) {
  for (uint64_t pieces = 1 + random.below(4); pieces > 0; --pieces) {
    const int64_t gentle = random.below(2) == 0 ? 1000 : -1000;
    const int hard = direction * std::array{1500, 83'333, 100'000, 225'000}[random.below(4)];
    model.pass(any_length(random), random.below(2) == 0 ? gentle : hard);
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
    // After a hard slew a history assumes more, so some runs have none, and some let that wear off.
    int direction = seed % 3 == 0 ? 0 : 1;
    const Duration turn = seed % 3 == 1 ? Duration{65s} : 600us;
    for (int round = 0; round < 400; ++round) {
      disturb(model, random, direction, waiting);
      model.sample(history);
      if (random.below(8) == 0) {  // a turn, with a sample that is kept on either side
        model.pass(turn, 0);
        model.sample(history);
        direction = -direction;
      }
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

TEST(WallHistory, AWaitInAQueueCostsLittle) {
  EXPECT_LT(loss(100us, 8ms, 20), 9us);
  EXPECT_LT(loss(1ms, 50us, 20), 1100ns);
  EXPECT_LT(loss(100ms, 20us, 20), 4100ns);
  EXPECT_LT(loss(100us, 8ms, 83'333), 50us);
  EXPECT_LT(loss(100us, 8ms, -83'333), 50us);
}

// How late a packet is placed that came between two slews of a millisecond each.
Duration loss_in_zigzag(Model& model, WallHistory& history, int64_t first_ppm, int64_t second_ppm) {
  model.sample(history);
  model.pass(1ms, first_ppm);
  const Model::Packet packet = model.packet();
  model.pass(1ms, second_ppm);
  model.sample(history);
  return history.no_earlier(packet.stamp) - packet.counter;
}

TEST(WallHistory, AZigzagIsCoveredUnlessItCancelsOutAndComesUnannounced) {
  for (const int64_t ppm : {-83'333, 83'333}) {
    Model model;
    WallHistory history;
    EXPECT_GE(loss_in_zigzag(model, history, ppm, -ppm / 2), 0ns);
    model.pass(60s, 0);
    EXPECT_GE(loss_in_zigzag(model, history, ppm, -ppm), 0ns);
    model.pass(5s, 0);
    EXPECT_LT(loss_in_zigzag(model, history, 0, 0), 2us);
  }
}

// This one is outside the assumption, and the worst of it.
TEST(WallHistory, AZigzagErrsByNoMoreThanItsOwnSize) {
  Model model;
  WallHistory history;
  model.sample(history);
  model.pass(1ms, -100'000);
  const Model::Packet packet = model.packet();
  model.pass(1ms, 100'000);
  model.sample(history);
  EXPECT_LT(history.no_earlier(packet.stamp), packet.counter);
  EXPECT_GE(history.no_earlier(packet.stamp), packet.counter - 100us);
}

}  // namespace
}  // namespace sc
