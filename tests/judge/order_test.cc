#include "judge/order.h"

#include <gtest/gtest.h>

#include <set>

#include "judge/histogram.h"

namespace sc::lab {
namespace {

using Lanes = std::vector<std::vector<Stamp>>;

// Times are small numbers, so that ties and overlaps are common. `host` numbers the reads.
Lanes draw_lanes(Random& random) {
  Lanes lanes(1 + random.below(4));
  NodeId count = 0;
  for (auto& lane : lanes) {
    for (RunTime now{}; now < 300ns;) {
      const RunTime began = now + Duration(random.below(6));
      now = began + Duration(random.below(random.below(10) == 0 ? 40 : 3));
      const ClusterTime center{began + Duration(random.below(12))};
      lane.push_back({began, now, Span{center, center}.padded(Duration(random.below(6))), count++,
                      random.below(8) == 0});
    }
  }
  return lanes;
}

std::multiset<NodeId> blamed_by_pairs(const Lanes& lanes) {
  std::vector<Stamp> all;
  for (const auto& lane : lanes) all.insert(all.end(), lane.begin(), lane.end());
  std::set<NodeId> blamed;
  const auto for_each_conflict = [&](const auto& judge) {
    for (const Stamp& a : all) {
      for (const Stamp& b : all) {
        if (a.ended < b.began && a.span.earliest > b.span.latest) judge(a, b);
      }
    }
  };
  for_each_conflict([&](const Stamp& a, const Stamp& b) {
    if (!a.exposed) blamed.insert(b.host);
  });
  // A read that is wrong itself proves nothing of an exposed one.
  for_each_conflict([&](const Stamp& a, const Stamp& b) {
    if (a.exposed && !b.exposed && !blamed.contains(b.host)) blamed.insert(a.host);
  });
  return {blamed.begin(), blamed.end()};
}

std::multiset<NodeId> blamed_by_streaming(const Lanes& lanes, Random& random) {
  std::multiset<NodeId> blamed;
  OrderCheck check([&](const Stamp& stamp, const Stamp& /*other*/) { blamed.insert(stamp.host); });
  std::vector<std::span<const Stamp>> left(lanes.begin(), lanes.end());
  for (size_t i = 0; i < lanes.size(); ++i) check.open_lane();
  while (check.watermark() != kEndOfTime) {
    const size_t lane = random.below(lanes.size());
    const auto batch = left[lane].first(std::min(left[lane].size(), 1 + random.below(9)));
    left[lane] = left[lane].subspan(batch.size());
    check.add(lane, batch, left[lane].empty() ? kEndOfTime : batch.back().ended);
  }
  return blamed;
}

TEST(OrderCheck, AgreesWithComparingAllPairs) {
  Random random(1);
  size_t violations = 0;
  for (int round = 0; round < 500; ++round) {
    const Lanes lanes = draw_lanes(random);
    const auto expected = blamed_by_pairs(lanes);
    ASSERT_EQ(blamed_by_streaming(lanes, random), expected) << "round " << round;
    violations += expected.size();
  }
  EXPECT_GT(violations, 500U);
}

TEST(OrderCheck, HoldsOnlyWhatASlowerLaneHasNotPassed) {
  OrderCheck check([](const Stamp& /*blamed*/, const Stamp& /*other*/) { ADD_FAILURE(); });
  check.open_lane();
  check.open_lane();
  for (RunTime now{}; now < 1000ns; now += 1ns) {
    const Stamp stamp{now, now, {ClusterTime{now}, ClusterTime{now}}};
    check.add(0, {&stamp, 1}, now);
    check.add(1, {}, now - 10ns);
    ASSERT_LE(check.backlog(0), 11U);
  }
}

TEST(Histogram, QuantilesAreNeverLowAndAtMostHalfAPercentHigh) {
  Random random(2);
  std::vector<Duration> values;
  std::array<Histogram, 2> halves;
  for (int i = 0; i < 10'000; ++i) {
    values.push_back(scaled(1ns, std::pow(10, 11 * random.fraction())));
    halves.at(i % 2).add(values.back());
  }
  halves[0].merge(halves[1]);
  std::ranges::sort(values);
  for (const size_t rank : {625U, 2500U, 5000U, 9375U, 10'000U}) {
    const double found = halves[0].quantile_ms(static_cast<double>(rank) / 10'000);
    EXPECT_GE(found, to_ms(values[rank - 1]));
    EXPECT_LE(found, to_ms(values[rank - 1]) * 1.005);
  }
  EXPECT_EQ(halves[0].quantile_ms(1), to_ms(values.back()));
}

}  // namespace
}  // namespace sc::lab
