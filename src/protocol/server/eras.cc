#include "protocol/server/eras.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

// An era's first pins take many seconds to reshape, so they wait for good links.
constexpr uint32_t kRoundsBeforeFounding = 8;
constexpr Duration kSilentAfter = 1s;

// Whether a site's spans could be read, but for the drift since the last frame. One that covers a
// step of the wall clock is wider than that.
bool only_drifted(const Frame& last, const std::vector<ProbeReply>& replies, const Roster& roster) {
  const RateRange rate = last.era.rates().cluster_per_tick;
  Witnesses drifted;
  for (const ProbeReply& reply : replies) {
    const auto span = reply.report.times.cluster().span();
    if (!span || reply.era != last.era) continue;
    const Duration outage = std::max(span->earliest - last.horizon, 0ns);
    const Duration drift = (rate.most(outage) - rate.least(outage)) / 2;
    if (span->half_width() - drift <= last.era.refuse)
      drifted.add(reply.report.site, reply.report.anchor, roster);
  }
  return drifted.enough();
}

}  // namespace

Stall Eras::completed(Stall stall, const Frame& last) const {
  const Era& era = era_.id > last.era.id ? era_ : last.era;
  stall.most_carry &= std::exchange(stall.era, era).id == era.id;
  stall.basis = basis_;
  stall.drifted = drifted_;
  // The floor's lead was measured against wall clocks that may not be the usual ones now.
  if (const auto lead = stall.floor.lead; lead && !stall.lead && stall.carried) {
    stall.other_date = std::min(stall.wall + *lead, *stall.carried + stall.wall_excess);
  }
  if (vouched_at_ && ends_old_spans(stall.word)) stall.vouched = stall.waited - *vouched_at_;
  return stall;
}

Step Eras::on_round(const Frame& last, const Era& era, const std::vector<ProbeReply>& replies,
                    bool has_time, const Quorum& quorum) {
  if (era.id > era_.id) era_ = era;
  for (const ProbeReply& reply : replies) {
    for (const Knowledge& known : reply.report.times.all) {
      for (const Estimate& estimate : known.estimates) basis_ = std::max(basis_, estimate.basis);
    }
  }
  drifted_ = !has_time && only_drifted(last, replies, *quorum.roster());
  Stall stall = quorum.stall();
  if (ends_old_spans(stall.word) && !stall.hosts.keeps_time) {
    vouched_at_ = std::min(vouched_at_.value_or(Duration::max()), stall.waited);
  } else {
    vouched_at_.reset();
  }
  stall.has_time = has_time;
  const Step step = decide(last, quorum.roster()->settings, completed(std::move(stall), last));
  const bool early = ++idle_rounds_ < kRoundsBeforeFounding;
  return early && std::holds_alternative<BeginEra>(step) ? Listen{} : step;
}

Step Eras::outlook(const Frame& last, const Quorum& quorum, LocalTime now) const {
  Stall stall = completed(quorum.stall(), last);
  for (const Member& member : quorum.roster()->members) {
    if (!quorum.responsive(member.id(), kSilentAfter, now)) stall.silent.push_back(member.name);
  }
  return decide(last, quorum.roster()->settings, stall);
}

History Eras::begin(const Frame& last, const BeginEra& step, const Quorum& quorum) const {
  const Stall stall = quorum.stall();
  uint64_t known = std::max({last.era.id, era_.id, stall.floor.era.id, stall.hosts.era});
  // At feature level 4 a scope numbered its own eras.
  for (const ScopeEntry& entry : quorum.scopes().entries)
    known = std::max(known, entry.floor.era.id);
  return {.frame = {.era = quorum.roster()->settings.era(std::max(quorum.epoch(), known + 1))},
          .not_before = step.start};
}

}  // namespace sc
