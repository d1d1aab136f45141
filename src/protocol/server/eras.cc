#include "protocol/server/eras.h"

#include <algorithm>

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

Stall Eras::stall_of(const Frame& last, const Quorum& quorum) const {
  const Era& era = era_.id > last.era.id ? era_ : last.era;
  Stall stall{.frames_lost = quorum.payload_incomplete(),
              .cause = quorum.outage(),
              .waited = quorum.frameless(),
              .hosts = quorum.watch().value_or(Watch{}),
              .clocks = quorum.other_clocks(),
              .era = era,
              .basis = basis_,
              .drifted = drifted_,
              .floor = quorum.floor(),
              .wall = quorum.furthest_wall(),
              .wall_excess = quorum.furthest_wall() - quorum.usual_wall(),
              .carried = quorum.any_wall_bound(),
              .lead = quorum.lead_of_most(),
              .most_carry = quorum.wall_bound(era.id).has_value(),
              .wall_in_dispute = quorum.wall_in_dispute(),
              .down_for = quorum.down_for().value_or(DownFor{}).length,
              .word = quorum.word()};
  if (stall.word == Word::hosts_gone) stall.not_before = quorum.not_before();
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
  if (ends_old_spans(quorum.word()) && !quorum.watch().value_or(Watch{}).keeps_time) {
    vouched_at_ = std::min(vouched_at_.value_or(Duration::max()), quorum.frameless());
  } else {
    vouched_at_.reset();
  }
  Stall stall = stall_of(last, quorum);
  stall.has_time = has_time;
  const Step step = decide(last, quorum.roster()->settings, stall);
  const bool early = ++idle_rounds_ < kRoundsBeforeFounding;
  return early && std::holds_alternative<BeginEra>(step) ? Listen{} : step;
}

Step Eras::outlook(const Frame& last, const Quorum& quorum, LocalTime now) const {
  Stall stall = stall_of(last, quorum);
  for (const Member& member : quorum.roster()->members) {
    if (!quorum.responsive(member.id(), kSilentAfter, now)) stall.silent.push_back(member.name);
  }
  return decide(last, quorum.roster()->settings, stall);
}

History Eras::begin(const Frame& last, const BeginEra& step, const Quorum& quorum) const {
  const uint64_t known =
      std::max({last.era.id, era_.id, quorum.floor().era.id, quorum.watch().value_or(Watch{}).era});
  return {.frame = {.era = quorum.roster()->settings.era(std::max(quorum.epoch(), known + 1))},
          .not_before = step.start};
}

}  // namespace sc
