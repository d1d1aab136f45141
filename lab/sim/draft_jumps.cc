// A host's clocks jump once, while it is cut off. Around that its agent restarts, its lease lapses,
// its wall clock is set, and its site's cut heals. The run is about the hosts' lists alone.

#include <fmt/format.h>

#include <algorithm>

#include "scenario/nodes.h"
#include "sim/draft.h"

namespace sc::lab {
namespace {

constexpr int kJumpyHosts = 4;
constexpr double kCalmAfterJumps = 25;  // for a resume, and for the time to pass the wrong reads

// Returns when the host has its servers back.
double draw_jump(int host, double begins, Dice& dice, std::vector<std::string>& faults) {
  const std::string target = aim(fmt::format("nodes:h{}", host));
  const double lasts = dice.one_of({dice.between(0.3, 4), dice.between(9, 16)});
  const auto some_time = [&] { return begins + dice.between(0, lasts + 0.3); };
  faults.push_back(fault_text(begins, lasts, "isolate", target));
  const double by_ms = dice.either_sign(dice.magnitude(0.3, 8000));
  const double jumps = begins + dice.between(0, std::min(lasts, 3.0));
  faults.push_back(
      fault_text(jumps, -1, "jump", fmt::format("{}clock = \"all\"\nby_ms = {}\n", target, by_ms)));
  for (int left = dice.from(0, 3); left > 0; --left) {
    const double at = some_time();
    const double away = dice.magnitude(0.01, 1.5);
    faults.push_back(fault_text(at, away, dice.one_of({"kill", "kill", "pause"}), target));
    if (!dice.chance(0.3)) continue;
    const double step_ms = dice.either_sign(dice.magnitude(0.1, 30));
    faults.push_back(fault_text(at + away / 2, -1, "jump",
                                fmt::format("{}clock = \"wall\"\nby_ms = {}\n", target, step_ms)));
  }
  if (dice.chance(0.15)) faults.push_back(fault_text(some_time(), 0.2, "suspend", target));
  return begins + lasts + 2;
}

}  // namespace

Draft draw_jumps(uint64_t seed) {
  Dice dice(random_for(seed, "jumps"));
  const int ppm = dice.one_of({100, 100, 500});
  const double refuse_ms = dice.one_of({250.0, 250.0, 10.0});
  const double delay_ms = dice.one_of({0.1, 1.0, 3.0});
  const char* pattern = dice.one_of({"uniform", "extremes"});
  Draft draft;
  const double cut = dice.one_of({0.0, 4.0, 15.0, 35.0, 35.0});
  double healed = 2 + cut;
  // Hosts that start in the cut may have a leased span and no other.
  for (int host = 1; host <= kJumpyHosts; ++host) {
    if (cut > 0 && dice.chance(0.5))
      draft.faults.push_back(fault_text(cut - 1, 0.5, "kill",
                                        aim(fmt::format("nodes:h{}", host)) + "reboot = true\n"));
    healed = std::max(healed, draw_jump(host, 2 + cut + dice.between(0, 3), dice, draft.faults));
  }
  if (cut > 0) {
    const double lasts = dice.between(cut, healed);
    draft.faults.push_back(fault_text(2, lasts, "cut", "between = [\"a\", \"b\"]\n"));
    if (dice.chance(0.4))
      draft.faults.push_back(fault_text(dice.between(2, 2 + lasts), dice.one_of({0.2, 12.0}),
                                        "kill", aim("nodes:s1,s2,s3") + "reboot = true\n"));
    healed = std::max(healed, 14 + lasts);
  }
  draft.head = fmt::format(
      R"(name = "swarm-{0}"
duration_s = {1}
seed = {0}
settings = {{ oscillator_ppm = {2}, refuse_ms = {3} }}
site = [{{ name = "a", servers = 3, hosts = {4} }}, {{ name = "b", servers = 4, hosts = 1 }}]
link = [{{ between = ["a", "b"], delay_ms = {5} }}]
clocks = {{ drift_ppm = {2}, pattern = "{6}" }}
load = {{ stamps_per_s = 400, scopes = true }}
expect = {{ listed_doubts = true }}
)",
      seed, std::ceil(healed + kCalmAfterJumps), ppm, refuse_ms, 2 * kJumpyHosts + 1, delay_ms,
      pattern);
  return draft;
}

}  // namespace sc::lab
