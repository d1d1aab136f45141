// Compares ways to spend ten requests a second on a masked span. It models one host and three
// servers that know the time exactly, so the widths are the host's share alone.

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "common/base/random.h"
#include "common/time/exchange.h"

namespace sc {
namespace {

constexpr Duration kPerRequest = 100ms;
constexpr Duration kTimeout = 5ms;
constexpr Duration kLength = 5'000s;

struct Policy {
  const char* name;
  size_t at_once;
  bool follows_up;  // asks another server after a timeout
};

struct Network {
  const char* name;
  double loss;  // of an exchange
  bool one_dead;
};

class Host {
 public:
  Host(const Policy& policy, const Network& network) : policy_(policy), network_(network) {}

  // The half-width at every millisecond, sorted.
  std::vector<Duration> run() {
    std::vector<Duration> widths;
    const Duration period = kPerRequest * policy_.at_once;
    for (LocalTime now; now < LocalTime{kLength}; now += 1ms) {
      const Duration phase = now.time_since_epoch() % period;
      if (phase == 0ns) {
        missing_ = 0;
        for (size_t n = 0; n < policy_.at_once; ++n) missing_ += ask(now) ? 0 : 1;
      } else if (policy_.follows_up && missing_ > 0 && phase % kTimeout == 0ns &&
                 phase <= 3 * kTimeout) {
        missing_ -= ask(now) ? 1 : 0;
      }
      if (now > LocalTime{1s}) widths.push_back(held_.at(now, rates_).half_width());
    }
    std::ranges::sort(widths);
    return widths;
  }
  double requests_per_s() const {
    return static_cast<double>(requests_) / std::chrono::duration<double>(kLength).count();
  }

 private:
  Duration flight() {
    return 10us + std::chrono::duration_cast<Duration>(5us * -std::log1p(-random_.fraction()));
  }

  // A host that follows up also learns to skip a dead server.
  bool ask(LocalTime now) {
    const size_t server = requests_++ % (network_.one_dead && policy_.follows_up ? 2 : 3);
    if ((network_.one_dead && server == 2) || random_.fraction() < network_.loss) return false;
    const ClusterTime truth{now.time_since_epoch()};
    samples_.at(server) = {now, {truth - flight(), truth + flight()}};
    held_ = narrowed(held_, outvoted(samples_, now, rates_), rates_);
    return true;
  }

  static constexpr Estimate kUnknown{{}, {ClusterTime{-1s}, ClusterTime{1s}}};
  Policy policy_;
  Network network_;
  Rates rates_{100, 150};
  Random random_{1};
  std::array<Estimate, 3> samples_{kUnknown, kUnknown, kUnknown};
  Estimate held_ = kUnknown;
  size_t missing_ = 0;
  uint64_t requests_ = 0;
};

void compare() {
  fmt::print("| network | policy | requests/s | median µs | p99.9 µs |\n|---|---|---|---|---|\n");
  for (const Network& network :
       {Network{"clean", 0, false}, {"1% lost", 0.01, false}, {"one dead", 0, true}}) {
    for (const Policy& policy : {Policy{"one in turn", 1, false},
                                 {"one in turn, follow up", 1, true},
                                 {"two at once", 2, false},
                                 {"two at once, follow up", 2, true},
                                 {"three at once", 3, false}}) {
      Host host(policy, network);
      const std::vector<Duration> widths = host.run();
      fmt::print("| {} | {} | {:.1f} | {} | {} |\n", network.name, policy.name,
                 host.requests_per_s(), widths[widths.size() / 2] / 1us,
                 widths[widths.size() * 999 / 1000] / 1us);
    }
  }
}

}  // namespace
}  // namespace sc

int main() {
  try {
    sc::compare();
  } catch (const std::exception&) {
    return 1;
  }
}
