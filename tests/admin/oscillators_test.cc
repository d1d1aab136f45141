#include "tools/admin/oscillators.h"

#include <gmock/gmock.h>

namespace sc {
namespace {

// Its servers run at 18 ppm either way, and their hosts at -15 to +10.
struct Fleet {
  Fleet() {
    for (const auto& [name, ppm] : {std::pair{"fast", 18.0}, std::pair{"slow", -18.0}}) {
      view.roster.members.push_back({name, "east"});
      view.statuses[id_of(name)].oscillator.to_wall = {ppm - 1, ppm + 1};
      census.rates[id_of(name)] = {{-15 - ppm, 10 - ppm}};
    }
  }

  ClusterView view;
  Census census;
};

TEST(Oscillators, OfHostsCountAgainstTheWallClocksOfTheirServers) {
  auto [view, census] = Fleet{};
  EXPECT_EQ(fleet_rates_text(view, census),
            "within 19 ppm of the servers' wall clocks; the bound is 100");
  census.rates[id_of("slow")] = {{60, 61}};
  EXPECT_THAT(fleet_rates_text(view, census), testing::StartsWith("within 44 ppm"));
}

TEST(Oscillators, AreNotAllKnownWhileAHostOrAServerIsNot) {
  auto [view, census] = Fleet{};
  census.rates[id_of("slow")].incomplete = true;
  EXPECT_TRUE(fleet_rates(view, census).incomplete);
  view.statuses.erase(id_of("slow"));
  EXPECT_TRUE(fleet_rates(view, Fleet{}.census).incomplete);
}

TEST(Oscillators, OfServersThatAreOutOfBoundGetAWarning) {
  ClusterView view = Fleet{}.view;
  const auto warns = testing::Contains(testing::StartsWith("the oscillator of fast is outside"));
  EXPECT_THAT(summarize_warnings(view), testing::Not(warns));
  view.statuses[id_of("fast")].oscillator.out_of_bound = true;
  EXPECT_THAT(summarize_warnings(view), warns);
}

}  // namespace
}  // namespace sc
