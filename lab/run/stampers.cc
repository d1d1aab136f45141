#include "run/stampers.h"

#include <algorithm>
#include <numeric>

#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kShortestSleep = 20us;
constexpr double kReadsPerThread = 800'000;
constexpr double kReadsPerWait = 1.5;  // what one costs
// Below this a host's waits end one at a time, and gain nothing from a queue. Nor has one
// process the descriptors to give each host a queue.
constexpr double kFewestQueuedWaitsPerSecond = 5000;

PerScope<std::string> scope_names(const Scenario& scenario, SiteIndex site) {
  const PerScope<ScopeId> scopes = stamped_scopes(scenario, site);
  PerScope<std::string> names;
  if (scopes[Scope::site] != 0) names[Scope::site] = "site";
  for (const Region& region : scenario.settings.regions) {
    if (id_of(region.name) == scopes[Scope::region]) names[Scope::region] = region.name;
  }
  return names;
}

Stamper::Counts stamp_to_the_end(Stamper& stamper, bool owns_core, const std::stop_token& stop) {
  for (std::optional<Duration> wake; !stop.stop_requested() && (wake = stamper.take_turn());) {
    if (const Duration sleep = *wake - true_now(); !owns_core && sleep > kShortestSleep)
      std::this_thread::sleep_for(sleep);
  }
  Stamper::Counts counts = stamper.finish();
  counts.cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
  return counts;
}

}  // namespace

Stampers::Stampers(const Testbed& testbed)
    : testbed_(testbed), powered_off_(testbed.end()), unready_(testbed.first_host()) {}
Stampers::~Stampers() = default;

size_t Stampers::mappings(const Testbed& testbed) {
  size_t count = 0;
  for (NodeId host = testbed.first_host(); host < testbed.end(); ++host) {
    const PerScope<ScopeId> scopes = stamped_scopes(testbed.scenario(), testbed.node(host).site);
    count += kScopes.size() - std::ranges::count(scopes.all, 0);
  }
  return count;
}

Result<std::unique_ptr<Stampers>> Stampers::open(const Testbed& testbed) {
  std::unique_ptr<Stampers> stampers(new Stampers(testbed));
  for (NodeId host = testbed.first_host(); host < testbed.end(); ++host) {
    auto clock = HostClock::open(testbed.page(host),
                                 scope_names(testbed.scenario(), testbed.node(host).site));
    if (!clock) return tl::unexpected(clock.error());
    stampers->clocks_.push_back(std::move(*clock));
  }
  return stampers;
}

std::optional<NodeId> Stampers::first_unready() {
  while (unready_ < testbed_.end() && clocks_[unready_ - testbed_.first_host()].is_ready())
    ++unready_;
  return unready_ < testbed_.end() ? std::optional{unready_} : std::nullopt;
}

Result<> Stampers::start(Judge& judge, Duration origin) {
  const Scenario& scenario = testbed_.scenario();
  const Placement& placement = testbed_.placement();
  const double reads_per_s =
      scenario.load.stamps_per_s * (1 + kReadsPerWait * scenario.load.commit_wait) +
      static_cast<double>(testbed_.hosts()) / to_seconds(kWatchPeriod);
  const unsigned room =
      placement.divided() ? placement.cores_for(Work::stampers) : (placement.cores() + 1) / 2;
  const double spans_per_s = reads_per_s * (scenario.load.scopes ? double{kScopes.size()} : 1);
  // A stamper that is late ends its waits late. One that sleeps may wake late or beside another, so
  // in a large run that is mostly waits, each keeps a core busy.
  const bool own_cores = placement.divided() && scenario.load.commit_wait > 0.5;
  const size_t wanted = own_cores ? room : 1 + static_cast<size_t>(spans_per_s / kReadsPerThread);
  const size_t threads = std::min({wanted, size_t{room}, testbed_.hosts()});
  Random seeds = random_for(scenario.seed, "stamps");
  for (size_t n = 0; n < threads; ++n) {
    stampers_.push_back(std::make_unique<Stamper>(judge, scenario, origin, Random{seeds()}));
  }

  // The busiest hosts first, each to the thread with the least to do.
  std::vector<NodeId> hosts(testbed_.hosts());
  std::iota(hosts.begin(), hosts.end(), testbed_.first_host());
  const auto rate = [&](NodeId host) { return testbed_.node(host).stamps_per_s; };
  std::ranges::sort(hosts, std::greater{}, rate);
  for (const NodeId host : hosts) {
    Stamper& stamper = **std::ranges::min_element(stampers_, {}, &Stamper::reads_per_s);
    const HostClock& clock = clocks_[host - testbed_.first_host()];
    stamper.adopt(host, testbed_.node(host), clock, powered_off_[host]);
    if (rate(host) * scenario.load.commit_wait < kFewestQueuedWaitsPerSecond) continue;
    for (const Scope scope : kScopes) {
      if (!clock.waits_in(scope)) continue;
      auto gateway = Gateway::open(clock.handle(scope));
      if (!gateway) return tl::unexpected(gateway.error());
      stamper.add_gateway(scope, std::move(*gateway));
    }
  }
  counts_.resize(threads);
  for (size_t n = 0; n < threads; ++n) {
    threads_.emplace_back([this, &placement, own_cores, n](const std::stop_token& stop) {
      own_cores ? placement.enter_core(Work::stampers, n) : placement.enter(Work::stampers);
      set_up_thread("stamper", placement.nice(Work::stampers));
      counts_[n] = stamp_to_the_end(*stampers_[n], own_cores, stop);
    });
  }
  return {};
}

void Stampers::set(const Situation& situation) {
  for (NodeId id = 0; id < powered_off_.size(); ++id)
    powered_off_[id] = !situation.nodes[id].powered;
}

Stamper::Counts Stampers::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  Stamper::Counts sum;
  for (const Stamper::Counts& counts : counts_) sum.merge(counts);
  return sum;
}

}  // namespace sc::lab
