#include "server/freeze_doubt.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "steering/frame.h"

namespace sc {
namespace {

// After a thaw, the machines' wall clocks are set one by one, within this time. Until then a peer
// that is in no doubt may be behind too, and would narrow a covered span to the wrong time.
constexpr Duration kPeersStepWithin = 250ms;

}  // namespace

bool FreezeDoubt::observe(Duration sum, LocalTime now) {
  const Duration more = steps_.observe(sum);
  if (more == 0ns) return false;
  lost_ = std::min(lost_ + more, kLongestElapsed);
  since_ = now;
  findings_.clear();
  cover_ = false;
  return true;
}

// Covering adds half of the step to the half-width. Waiting adds the drift, and keeps a server out
// of service, so it stops at a quarter of that.
bool FreezeDoubt::overdue(const Era& era, LocalTime now) const {
  const Duration drift = era.rates().cluster_per_tick.most(now - since_) - (now - since_);
  if (open() && (cover_ || proved_) && now - since_ >= kPeersStepWithin) return true;
  return open() && 8 * drift >= std::min(lost_, 2 * era.refuse);
}

bool FreezeDoubt::enough_agree(Finding finding, const Witness& witness, size_t needed) {
  const auto alike = [&](const auto& other) {
    return other.first == finding && other.second.site == witness.site;
  };
  if (!has(findings_, std::pair{finding, witness})) findings_.emplace_back(finding, witness);
  return std::cmp_greater_equal(std::ranges::count_if(findings_, alike), needed);
}

// Time that the counter lost makes a request seem slower by as much, and its reply quicker. Late
// packets only ever seem slower, so they can put off either finding but cause neither.
FreezeDoubt::Finding FreezeDoubt::by_link(const Link& before, const Link& exchange,
                                          const Rates& rates) const {
  if (before.peer != exchange.peer || before.back.received > since_) return Finding::none;
  // At least how much quicker than the one before a message seemed, whatever the drift.
  const auto gain = [&](const Crossing& old, const Crossing& fresh) {
    return fresh.least_gap(old.sent, old.received, rates);
  };
  // A step may correct an older error too, so any loss counts that no change of delays explains.
  const Duration explained = before.round_trip(rates) + kContradictionTolerance;
  if (gain(before.back, exchange.back) > std::min(lost_ / 2, explained)) return Finding::lost_time;
  return gain(before.out, exchange.out) > -lost_ / 2 ? Finding::kept_step : Finding::none;
}

// The host's lower edge came from this server's site. It has kept pace with the server's own, or
// is ahead by what the counter lost. A request shows less of that lead by as long as it took, so it
// clears the doubt only if its round trip is too short to have hidden one.
FreezeDoubt::Finding FreezeDoubt::by_host(const Handback& host, Scope scope, const Span& own,
                                          const Rates& rates) const {
  const Span& told = host.times[scope].span;
  const ClusterTime told_at_echo = host.times[scope].echo_latest;
  if (!plausible(told)) return Finding::none;
  const Duration ahead = told.earliest - own.earliest;
  if (ahead > lost_ / 2 || told.earliest > own.latest) return Finding::lost_time;
  // Only an echo from after the step starts a round trip that the counter has timed in full.
  const Instant echo = host.echo_replied.value_or(Instant{});
  if (echo.oscillator != host.received.oscillator || echo.ticks < since_ ||
      echo.ticks > host.received.ticks || !plausible(Span{told_at_echo, told.latest}))
    return Finding::none;
  const Duration round_trip =
      rates.cluster_per_tick.most(host.received.ticks - echo.ticks) - (told.latest - told_at_echo);
  if (ahead < -lost_ / 2 || ahead + round_trip > lost_ / 2) return Finding::none;
  return told.latest + round_trip < own.latest + lost_ / 2 ? Finding::kept_step
                                                           : Finding::stepped_too;
}

}  // namespace sc
