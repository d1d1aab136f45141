#include "common/time/margin_list.h"

#include <gmock/gmock.h>

#include "common/base/random.h"

namespace sc {
namespace {

using testing::ElementsAre;
using Step = MarginList::Step;

ClusterTime second(int64_t n) { return ClusterTime{n * 1s}; }

Duration margin_at(const MarginList& list, ClusterTime time) {
  return std::ranges::lower_bound(list.steps, time, {}, &Step::until)->margin;
}

TEST(MarginList, EqualMarginsAreOneStepAndTheHigherHoldsWhereTheyOverlap) {
  MarginList list;
  for (int64_t n = 1; n < 10; ++n) list.raise({second(n), second(n + 1)}, 1ms);
  list.raise({second(9), second(20)}, 5ms);
  list.raise({second(19), second(21)}, 1ms);
  list.raise({second(30), second(31)}, 2ms);
  EXPECT_EQ(list.since, second(1));
  EXPECT_THAT(list.steps, ElementsAre(Step{second(9), 1ms}, Step{second(20), 5ms},
                                      Step{second(21), 1ms}, Step{second(31), 2ms}));
}

TEST(MarginList, NoMarginEverFalls) {
  Random random{1};
  MarginList list;
  std::vector<std::pair<Span, Duration>> raised;
  for (int n = 0; n < 300; ++n) {
    const auto from = static_cast<int64_t>(random.below(5000));
    raised.emplace_back(
        Span{second(from), second(from + 1 + static_cast<int64_t>(random.below(9)))},
        static_cast<int64_t>(random.below(20)) * 1ms);
    list.raise(raised.back().first, raised.back().second);
    ASSERT_LE(list.steps.size(), MarginList::kMostSteps);
    for (const auto& [time, margin] : raised) {
      ASSERT_LE(list.since, time.earliest);
      ASSERT_GE(margin_at(list, time.earliest + 1ns), margin);
      ASSERT_GE(margin_at(list, time.latest), margin);
    }
  }
}

TEST(MarginList, ASilenceDoesNotSpreadIntoTheJitterAroundIt) {
  MarginList list;
  for (int64_t n = 0; n < 20'000; ++n) {
    const Duration jitter = n % 7 == 0 ? 500us : 250us;
    list.raise({second(n), second(n + 1)}, n / 25 == 400 ? 12ms : jitter);
  }
  EXPECT_EQ(margin_at(list, second(10'010)), 12ms);
  EXPECT_LE(margin_at(list, second(9'950)), 500us);
  EXPECT_LE(margin_at(list, second(10'075)), 500us);
}

}  // namespace
}  // namespace sc
