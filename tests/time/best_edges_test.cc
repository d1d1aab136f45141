#include "common/time/best_edges.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/random.h"
#include "common/time/exchange.h"

namespace sc {
namespace {

constexpr ClusterTime kNoon{1'800'000'000s};

// The plain way: each source's own best edges, and then the second best of those.
TEST(BestEdges, GivesTheSecondBestOfAllSourcesBestEdges) {
  const Rates rates{100, 150};
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    BestEdges edges;
    std::map<uint64_t, Estimate> plain;
    Estimate held{{}, Span{kNoon, kNoon}.padded(1s)};
    for (Duration now{}; now < BestEdges::kMemory; now += 100ms) {
      const uint64_t source = 1 + random.below(3);
      const Estimate news{LocalTime{now},
                          {kNoon + now - random.below(2000) * 1us - 1ms,
                           kNoon + now + random.below(2000) * 1us + 1ms}};
      held = edges.add(source, news, held, rates);
      const auto [own, first] = plain.emplace(source, news);
      own->second = narrowed(own->second, news, rates);
      if (plain.size() < 2) continue;
      std::vector<Estimate> votes;
      votes.reserve(plain.size());
      for (const auto& [id, vote] : plain) votes.push_back(vote);
      const Span expected = outvoted(votes, news.as_of, rates).span;
      const Span got = held.at(news.as_of, rates);
      ASSERT_LT(std::chrono::abs(got.earliest - expected.earliest), 100ns);  // rounding
      ASSERT_LT(std::chrono::abs(got.latest - expected.latest), 100ns);
    }
  }
}

TEST(BestEdges, OneSourceNeverSecondsItselfNorAnEdgeThatIsOldOrForgotten) {
  const Rates rates{100, 150};
  const Estimate held{{}, Span{kNoon, kNoon}.padded(1s)};
  const auto narrows = [&](uint64_t second, Duration later, uint64_t forgotten) {
    BestEdges edges;
    edges.add(1, {{}, {kNoon, kNoon}}, held, rates);
    edges.forget(forgotten);
    const Estimate news{LocalTime{later}, {kNoon + later, kNoon + later}};
    return edges.add(second, news, held, rates).span.half_width() < 1s;
  };
  EXPECT_TRUE(narrows(2, 1s, 3));
  EXPECT_FALSE(narrows(1, 1s, 3));
  EXPECT_FALSE(narrows(2, 1s, 1));
  EXPECT_FALSE(narrows(2, BestEdges::kMemory + 1ms, 3));
}

}  // namespace
}  // namespace sc
