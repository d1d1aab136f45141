// What the pins of a resume must cover.

#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace sc::lab {
namespace {

// Site a gains on the cluster's time in a cut, and its servers lose their disks as that heals. Two
// hosts survive unheard. With looser oscillators, their spans would widen enough to hide a pin that
// is too low, while the resume waits out the leases.
TEST(ResumedPins, ReachUpToTheSpansOfUnheardHosts) {
  const Report report = simulate(parse_scenario(R"(
    duration_s = 18
    settings = {slew_ppm = 2000, oscillator_ppm = 5}
    site = [
      {name = "a", servers = 3, hosts = 3, lan_delay_ms = 0.01},
      {name = "b", servers = 4, hosts = 1, lan_delay_ms = 0.01},
    ]
    link = [{between = ["a", "b"], delay_ms = 0.02}]
    load = {scopes = true}
    fault = [
      {at_s = 0.1, do = "drift", target = "site:a", ppm = 5},
      {at_s = 0.1, do = "drift", target = "site:b", ppm = -5},
      {at_s = 0.2, do = "jump", target = "all-servers", clock = "wall", by_ms = -1000},
      {at_s = 1.5, do = "isolate", target = "site:a", for_s = 2},
      {at_s = 3.5, do = "isolate", target = "nodes:h1,h2"},
      {at_s = 3.5, do = "kill", target = "nodes:h3", reboot = true, for_s = 0.05},
      {at_s = 3.5, do = "kill", target = "servers:100%@a", reboot = true, disk = "empty", for_s = 0.05},
    ])",
                                                "resumed-pins.toml")
                                     .value());
  EXPECT_TRUE(report.passed()) << to_text(report);
}

}  // namespace
}  // namespace sc::lab
