// How much of a jump or a wild rate of all a host's clocks goes unreported, and how wrong its reads
// are meanwhile. Prints the table in docs/performance/agent.md.

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "agent/world.h"

namespace sc::test {
namespace {

constexpr size_t kHosts = 100;
constexpr Duration kWildFor = 10s;
constexpr Duration kNextSync = 220ms;  // plus a round trip, and a jump back of about as much

struct Path {
  Duration round_trip;
  Duration jitter;
};

struct Outcome {
  bool all_report = true;
  Duration worst{};  // beyond the margin; of a jump, after the next sync
  Duration lasts{};  // after the fault ended
};

double ms(Duration length) { return std::chrono::duration<double, std::milli>(length).count(); }

// Nothing but the margin covers an error: the servers are exact, and one direction takes no time.
// Cluster time runs at its limit against the error, and the servers' counters at theirs with it.
// `fault` takes the sign of the error, and returns what was seen while it lasted.
Outcome trial(const Path& path, const std::function<Seen(World&, int)>& fault) {
  Outcome outcome;
  for (const int sign : {1, -1}) {
    World world;
    world.lan = path.round_trip / 2;
    world.jitter = path.jitter;
    world.outbound = sign > 0 ? 1 : 0;
    world.cluster_ppm = -249 * sign;
    world.servers_ppm = 99.9 * sign;
    world.add_servers("a", 3);
    for (FakeServer& server : world.servers) {
      server.half_width = {};
      server.anchor = true;
    }
    world.add_hosts("a", kHosts);
    world.run(10s);
    const Seen during = fault(world, sign);
    const Duration first = kNextSync + path.round_trip * 11 / 5;
    const Seen early = world.run(first);
    const Seen late = world.run(20s);
    outcome.worst = std::max(outcome.worst, std::max(during.worst, late.worst) - kReadMargin);
    outcome.lasts =
        std::max(outcome.lasts, late.last_wrong > 0ns ? first + late.last_wrong : early.last_wrong);
    outcome.all_report &= std::ranges::all_of(
        world.hosts, [](const FakeHost& host) { return host.agent.counts().jumps > 0; });
  }
  return outcome;
}

// Tries sizes 10% apart, up to the first that every host reports.
void sweep(const Path& path, double size, const std::function<Seen(World&, double)>& fault) {
  Outcome all;
  for (;; size *= 1.1) {
    const Outcome outcome =
        trial(path, [&](World& world, int sign) { return fault(world, sign * size); });
    if (outcome.all_report) break;
    all.worst = std::max(all.worst, outcome.worst);
    all.lasts = std::max(all.lasts, outcome.lasts);
  }
  fmt::print(" {:.{}f} | {:.3f} | {:.2f} |", size, size < 100 ? 2 : 0, ms(all.worst),
             ms(all.lasts) / 1000);
}

Seen jump(World& world, double by_ms) {
  for (FakeHost& host : world.hosts) host.offset += Duration{static_cast<int64_t>(by_ms * 1e6)};
  return {};
}

Seen run_wild(World& world, double ppm) {
  for (FakeHost& host : world.hosts) world.set_rate(host, ppm);
  const Seen seen = world.run(kWildFor);
  for (FakeHost& host : world.hosts) world.set_rate(host, ppm > 0 ? 99.9 : -99.9);
  return seen;
}

}  // namespace
}  // namespace sc::test

int main() {
  using namespace sc::test;
  using namespace std::chrono_literals;
  fmt::print(
      "| round trip, ms | jitter, ms | jump reported, ms | error, ms | lasts, s "
      "| rate reported, ppm | error, ms | lasts, s |\n");
  for (const Path path : {Path{40us, 5us}, Path{200us, 10us}, Path{2ms, 20us}, Path{15ms, 20us},
                          Path{60ms, 20us}, Path{60ms, 300us}}) {
    fmt::print("| {:g} | {:g} |", ms(path.round_trip), ms(path.jitter));
    sweep(path, 0.02, jump);
    sweep(path, 110, run_wild);
    fmt::print("\n");
  }
}
