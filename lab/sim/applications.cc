#include "sim/applications.h"

#include <algorithm>

namespace sc::lab {
namespace {

constexpr size_t kMostSlices = 10'000;

}  // namespace

Applications::Applications(World& world, std::deque<HostMachine>& hosts, LaneIndex lane)
    : world_(world),
      random_(random_for(world.scenario.seed,
                         lane == kCommonLane ? "stamps" : fmt::format("stamps {}", lane))),
      stamps_per_s_(std::min(world.scenario.load.stamps_per_s,
                             world.scenario.machines.sampled_stamps_per_s)) {
  double load = 0;
  double whole_load = 0;
  for (HostMachine& host : hosts) {
    whole_load += world.nodes[host.id()].stamps_per_s;
    if (host.own_lane != lane) continue;
    hosts_.push_back(&host);
    load_below_.push_back(load += world.nodes[host.id()].stamps_per_s);
  }
  slices_ = std::min(hosts_.size(), kMostSlices / world.agenda.lanes());
  if (whole_load > 0) share_ = load / whole_load;
}

void Applications::begin() {
  if (hosts_.empty()) return;
  sweep(0);
  if (stamps_per_s_ > 0) stamp();
}

double Applications::sampled_share() const {
  return stamps_per_s_ > 0 ? stamps_per_s_ / world_.scenario.load.stamps_per_s : 1;
}

void Applications::wake(uint32_t reason, uint32_t detail) {
  if (reason == kSweep) sweep(detail);
  if (reason == kStamp) stamp();
  if (reason != kWait) return;
  const Wait waiting = waits_.collect(detail);
  if (const auto span = hosts_[waiting.host]->probe(waiting.scope)) wait(waiting, *span);
}

// Reads every host in turn, a slice at a time.
void Applications::sweep(uint32_t slice) {
  const size_t end = hosts_.size() * (slice + 1) / slices_;
  for (size_t host = hosts_.size() * slice / slices_; host < end; ++host) {
    if (host + 1 < end) hosts_[host + 1]->prefetch();
    for (const Scope scope : scopes_read(world_.scenario)) hosts_[host]->read(scope);
  }
  world_.agenda.after(kLongestReadGap / slices_, *this, kSweep, (slice + 1) % slices_);
}

void Applications::stamp() {
  const auto found = std::ranges::lower_bound(load_below_, random_.fraction() * load_below_.back());
  const auto host = static_cast<size_t>(found - load_below_.begin());
  const bool waits = random_.fraction() < world_.scenario.load.commit_wait;
  ++world_.counts->stamps;
  for (const Scope scope : scopes_read(world_.scenario)) {
    const auto span = hosts_[host]->read(scope);
    if (span && waits) wait({host, scope, span->latest, world_.now()}, *span);
  }
  const Duration mean_gap = std::max(scaled(1s, 1 / std::max(stamps_per_s_ * share_, 1e-3)), 1ns);
  world_.agenda.after(exponential(random_, mean_gap), *this, kStamp);
}

void Applications::wait(const Wait& wait, const Span& span) {
  const HostMachine& host = *hosts_[wait.host];
  if (span.earliest > wait.until) {
    world_.feed().record_commit_wait(host.id(), world_.now() - wait.began, wait.scope);
    return;
  }
  const Duration missing = std::min<Duration>(wait.until - span.earliest + 1ns, 1s);
  world_.agenda.after(host.clock().real_duration(missing), *this, kWait, waits_.leave(wait));
}

}  // namespace sc::lab
