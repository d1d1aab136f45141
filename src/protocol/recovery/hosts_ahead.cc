#include "protocol/recovery/hosts_ahead.h"

#include <algorithm>
#include <utility>

#include "common/time/wall_steps.h"
#include "protocol/cluster/silence.h"

namespace sc {
namespace {

constexpr size_t kMostHosts = 64;
constexpr Duration kPoll = Settings{}.host_poll;

}  // namespace

bool HostsAhead::in_use() const {
  return std::ranges::any_of(before_.uncovered.all, [](const Ceiling& one) { return one.id != 0; });
}

void HostsAhead::add(const Handback& handback, const Instant& now, LocalTime not_before) {
  if (handback.clock == 0 || handback.received.oscillator != now.oscillator) return;
  const LocalTime received = handback.received.ticks;
  for (const Scope scope : kScopes) {
    const Ceiling& own = before_.uncovered[scope];
    const HandedTime& time = handback.times[scope];
    auto& hosts = hosts_[scope];
    if (!own.applies_to(time, handback.era_of(scope)) || !plausible(time.span) ||
        !plausible(time.echo_latest) ||
        (hosts.size() == kMostHosts && !hosts.contains(handback.clock)))
      continue;
    // One that comes late shows that hosts poll slowly, or have backed off.
    const Duration wait = std::clamp(2 * (now.ticks - not_before), kLongestRetry, kLongestSilence);
    if (!hosts.contains(handback.clock)) {
      most_heard_ = std::min(most_heard_, now.ticks + kPoll / 2);
      all_heard_ = now.ticks + wait + kPoll;
    }
    Host& host = hosts[handback.clock];
    if (!host.ahead && own.is_below(time, received)) all_ahead_heard_ = now.ticks + wait + kPoll;
    const ClusterTime middle = own.time.at(received, own.era.rates()).center();
    host = {.ahead = host.ahead || own.is_below(time, received),
            .leads = host.leads || time.span.earliest > middle};
    if (host.ahead || !echoes(handback, now, not_before)) continue;
    const Estimate theirs = estimate_from(handback, scope);
    if (theirs.span.latest >= own.time.at(received, own.era.rates()).earliest)
      host.in_step = theirs;
  }
}

void HostsAhead::add_peer(Scope scope, const Era& era, const Estimate& time, bool near) {
  const Ceiling& own = before_.uncovered[scope];
  if (own.id == 0 || own.era != era) return;
  peer_ahead_ |= own.is_below({.span = time.span}, time.as_of);
  (near ? near_peer_heard_ : far_peer_heard_) = true;
}

// A far server's span may be too wide to show a freeze, but a poll then seems slower by its length.
// One that seems quicker shows a break in the peer's counter, and bears out no more than that.
void HostsAhead::add_exchange(ServerId peer, const Link& exchange, const Rates& rates) {
  if (!before_.far_links.contains(peer)) return;
  const Crossing& old = before_.far_links.at(peer).out;
  const Duration change = std::chrono::abs(exchange.out.least_gap(old.sent, old.received, rates));
  lost_by_link_ = std::min(lost_by_link_, change);
}

void HostsAhead::on_pause(Duration length, LocalTime now) {
  if (length > kLongestAbsence) most_heard_ = all_heard_ = now + kLongestSilence;
}

// How much time the counter may have lost, by other servers. Nothing if they can't bear it out.
std::optional<Duration> HostsAhead::lost_by_peers(const Era& era, LocalTime now) const {
  // Hosts that could win a vote in any scope show a freeze, as a peer does. Far ones may be too
  // wide to miss the server's whole span, so its middle is enough.
  const auto enough_ahead = [](const auto& hosts) {
    const auto leads = [](const auto& host) { return host.second.leads; };
    return std::cmp_greater_equal(std::ranges::count_if(hosts, leads), kEnoughHosts);
  };
  if (peer_ahead_ || std::ranges::any_of(hosts_.all, enough_ahead)) return std::nullopt;
  // Other servers may have heard more hosts, whose vote would end the search.
  if (now - kLongestRetry - kPoll < std::max(all_heard_, all_ahead_heard_)) return std::nullopt;
  if (!before_.alone_in_site && !near_peer_heard_) return std::nullopt;
  // No span that covers a longer freeze can be read, so any more is the peer's reboot.
  if (lost_by_link_ <= 2 * era.refuse) return lost_by_link_;
  // Only anchors have links to compare, and they hear the other sites if this server does.
  if (before_.far_links.empty() && far_peer_heard_) return std::nullopt;
  return 0ns;
}

PerScope<Challenge> HostsAhead::challenges(LocalTime now) const {
  PerScope<Challenge> all;
  for (const Scope scope : kScopes) {
    if (now < most_heard_ || hosts_[scope].empty()) continue;
    Challenge challenge{before_.uncovered[scope]};
    const Rates rates = challenge.ceiling.era.rates();
    std::vector<ClusterTime> edges;
    for (const auto& [clock, host] : hosts_[scope]) {
      if (host.ahead) challenge.hosts.push_back(clock);
      if (host.in_step) edges.push_back(host.in_step->at(now, rates).latest);
    }
    const size_t ahead = challenge.hosts.size();
    Estimate& time = challenge.ceiling.time;
    time = {now, time.at(now, rates)};
    if (const auto lost = lost_by_peers(challenge.ceiling.era, now))
      edges.push_back(time.span.latest + *lost);
    const size_t of_all = ahead < kEnoughHosts ? 1 : ahead;
    const size_t needed = now >= all_heard_ ? of_all : 2 * ahead;
    if (ahead == 0 || edges.size() < needed) continue;
    std::ranges::sort(edges);
    time.span.latest = std::max(time.span.latest, edges[needed - 1]);
    all[scope] = std::move(challenge);
  }
  return all;
}

}  // namespace sc
