#include "common/time/doubt_list.h"

#include <gmock/gmock.h>

#include "common/base/random.h"

namespace sc {
namespace {

using testing::ElementsAre;

Span seconds(int64_t from, int64_t to) { return {ClusterTime{from * 1s}, ClusterTime{to * 1s}}; }

TEST(DoubtList, WindowsThatTouchBecomeOne) {
  DoubtList list;
  for (const Span& window : {seconds(8, 9), seconds(1, 2), seconds(5, 6), seconds(3, 4)})
    list.add(window);
  list.add(seconds(4, 5));
  list.add(seconds(8, 9));
  EXPECT_THAT(list.windows, ElementsAre(seconds(1, 2), seconds(3, 6), seconds(8, 9)));
}

TEST(DoubtList, AFullListMergesItsClosestWindows) {
  DoubtList list;
  for (int64_t i = 0; std::cmp_less(i, DoubtList::kMostWindows); ++i)
    list.add(seconds(10 * i, 10 * i + 1));
  list.add(seconds(53, 54));
  EXPECT_EQ(list.windows.size(), DoubtList::kMostWindows);
  EXPECT_THAT(list.windows, testing::Contains(seconds(50, 54)));
}

TEST(DoubtList, NoWindowIsEverDropped) {
  Random random(1);
  DoubtList list;
  std::vector<Span> all;
  while (all.size() < 500) {
    const auto from = static_cast<int64_t>(random.below(100'000));
    list.add(all.emplace_back(seconds(from, from + static_cast<int64_t>(random.below(100)))));
    ASSERT_LE(list.windows.size(), DoubtList::kMostWindows);
    for (const Span& window : all) {
      ASSERT_TRUE(std::ranges::any_of(
          list.windows, [&](const Span& kept) { return intersect(kept, window) == window; }));
    }
  }
}

TEST(DoubtList, ANarrowerScopeHasLongerWindowsAndAShorterPast) {
  const DoubtList list{ClusterTime{1s}, {seconds(2, 3), seconds(4, 5)}};
  EXPECT_EQ(list.in_scope(Scope::cluster), list);
  EXPECT_EQ(list.in_scope(Scope::site),
            (DoubtList{ClusterTime{1500ms}, {seconds(2, 5).padded(500ms)}}));
}

}  // namespace
}  // namespace sc
