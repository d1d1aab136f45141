// What servers learn of their own oscillators.

#include <gmock/gmock.h>

#include <set>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

// All the others are at the bound, and the time leans throughout.
TEST(Oscillators, OnlyTheServerThatIsOutOfBoundIsAccused) {
  const auto scenario = parse_scenario(R"(
    duration_s = 90
    site = [{name = "a", servers = 5, hosts = 3, lan_delay_ms = 0.02}]
    clocks = {drift_ppm = 100, pattern = "extremes", wall_error_ms = 200}
    fault = [{at_s = 30, do = "drift", target = "nodes:s2", ppm = 180}]
  )",
                                       "oscillators.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  std::set<ServerId> accused;
  PpmRange rate;
  simulate(*scenario, {.on_status = [&](const ServerStatus& status) {
    if (status.oscillator.out_of_bound) accused.insert(status.id);
    if (status.id == id_of("s2")) rate = status.oscillator.to_wall;
  }});
  EXPECT_THAT(accused, testing::ElementsAre(id_of("s2")));
  EXPECT_NEAR(rate.center(), 180, 1);
}

}  // namespace
}  // namespace sc::lab
