#include "protocol/recovery/history.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/witnesses.h"
#include "protocol/steering/limits.h"

namespace sc {
namespace {

// The lowest upper edge of the cluster's time that enough servers of one site allow.
std::optional<ClusterTime> borne_out_latest(const Era& era, const std::vector<ProbeReply>& replies,
                                            const Roster& roster) {
  std::vector<Testimony<ClusterTime>> edges;
  for (const ProbeReply& reply : replies) {
    const auto span = reply.report.times.cluster().span();
    if (reply.era == era && span)
      edges.push_back({reply.report.site, reply.report.anchor, span->latest});
  }
  return strongest_borne_out(std::move(edges), std::less{}, roster);
}

bool can_be_read(const Era& era, const std::vector<ProbeReply>& replies, const Roster& roster) {
  Witnesses readable;
  for (const ProbeReply& reply : replies) {
    const auto span = reply.report.times.cluster().span();
    if (reply.era == era && (span ? span->half_width() <= era.refuse : !!reply.report.near_wider))
      readable.add(reply.report.site, reply.report.anchor, roster);
  }
  return readable.enough();
}

Duration hold_after(const Frame& last, const Roster& roster) {
  return std::max(hold_for(last.era, roster.settings), last.hold);
}

// By the spans alone: no frame made before these replies has a higher horizon.
ClusterTime reach_of(const Frame& last, const std::vector<ProbeReply>& replies,
                     const Roster& roster) {
  const Duration hold = hold_after(last, roster);
  // No span that can be read, in any scope, reaches further. One that does is a liar's or covers a
  // step, and would make the lost pins seem to hold for as long.
  const auto latest = borne_out_latest(last.era, replies, roster);
  const ClusterTime furthest =
      latest ? *latest + last.scope_offset + 4 * last.era.refuse : ClusterTime::max();
  ClusterTime reach;
  for (const ProbeReply& reply : replies) {
    if (reply.era != last.era) continue;
    // No lost pin's lower edge is above this, which is all that a horizon is compared with.
    const auto& near = reply.report.near_wider;
    const ClusterTime most = near ? std::min(near->lowest_latest, furthest) : furthest;
    if (near && !reply.report.times.cluster().span())
      reach = std::max(reach, near->lowest_latest + 2 * hold);
    for (const Knowledge& known : reply.report.times.all) {
      // By all of a server's estimates together, since one may still cover a long wall step.
      if (const auto span = known.span())
        reach = std::max(reach, std::min(span->latest, most) + 2 * hold);
    }
  }
  return reach;
}

// The horizon of the newest frame up to `end` that the anchors' spans, or their hosts', derive
// from.
ClusterTime newest_basis(const Era& era, const std::vector<ProbeReply>& replies, ClusterTime end) {
  ClusterTime newest;
  for (const ProbeReply& reply : replies) {
    if (reply.era != era) continue;
    if (reply.lost_frame <= end) newest = std::max(newest, reply.lost_frame);
    for (const Knowledge& known : reply.report.times.all) {
      for (const Estimate& estimate : known.estimates) {
        if (estimate.basis <= end) newest = std::max(newest, estimate.basis);
      }
    }
  }
  return newest;
}

}  // namespace

History whole_history(const Frame& last, const std::vector<ProbeReply>& replies,
                      std::optional<ClusterTime> steered_until) {
  History whole{.frame = last, .steered_until = steered_until};
  if (last.gap) whole.shown = newest_basis(last.era, replies, last.gap->end);
  return whole;
}

History with_lost_frames(const Frame& last, const std::vector<ProbeReply>& replies,
                         const Roster& roster, std::optional<ClusterTime> steered_until) {
  const ClusterTime basis = newest_basis(last.era, replies, ClusterTime::max());
  const ClusterTime reach = reach_of(last, replies, roster);
  return {
      .frame = last,
      .lost_until = std::max({last.horizon, basis, std::min(reach, steered_until.value_or(reach))}),
      .shown = basis};
}

History history_of(const Frame& last, const std::vector<ProbeReply>& replies, const Roster& roster,
                   bool frames_lost, ClusterTime heard, std::optional<ClusterTime> steered_until) {
  Era era = last.era;
  for (const ProbeReply& reply : replies)
    if (reply.era.id > era.id && reply.report.times.cluster().span()) era = reply.era;
  // Hosts know of any frames that copies of these servers made, or that their disks have lost.
  if (era == last.era && !frames_lost && heard <= last.horizon)
    return whole_history(last, replies, steered_until);
  History history =
      with_lost_frames(era == last.era ? last : Frame{era}, replies, roster, steered_until);
  history.shown = std::max(history.shown, heard);
  return history;
}

Result<std::optional<ClusterTime>> horizon_by_word(const History& history,
                                                   const std::vector<ProbeReply>& replies,
                                                   const Roster& roster, Duration down_for,
                                                   ClusterTime inherited) {
  const Frame& last = history.frame;
  if (!history.lost_until && !last.gap) return last.horizon;
  const auto latest = borne_out_latest(last.era, replies, roster);
  if (!latest) return std::nullopt;
  const SteeringGap gap = history.lost_until ? SteeringGap{.known = last.horizon} : *last.gap;
  const Duration since = last.era.rates().cluster_per_real.least(down_for);
  const ClusterTime horizon = std::max(gap.known, reach_of(last, replies, roster) - since);
  if (std::max(gap.shown, history.shown) > horizon) {
    return fail(
        "a host or server holds a frame from within --down-for that these servers lack, so some "
        "server ran then. Find out when the last one stopped, and give a shorter duration");
  }
  // Spans that can be read show that no later era has begun. Others must leave no time for one.
  const ClusterTime last_known = std::max({gap.known, gap.shown, history.shown});
  if (history.lost_until && horizon - last_known > last.era.readable_for() &&
      !can_be_read(last.era, replies, roster)) {
    return fail(
        "--down-for leaves so long since the last known frame that a later era may have begun, "
        "which these disks have missed. Give a duration that reaches back to that frame, if it is "
        "true, or let a new era begin");
  }
  // By `reach_of`, no horizon is further ahead of the time than this.
  const Duration ahead = 2 * hold_after(last, roster) + last.scope_offset + 6 * last.era.refuse;
  if (inherited != ClusterTime{} && *latest - since < std::min(inherited, gap.known) - ahead) {
    return fail(
        "an earlier process of the steerer still ran within --down-for, as its own files show. "
        "Find "
        "out when the last one stopped, and give a shorter duration");
  }
  return horizon;
}

Duration width_left_by_gap(const Frame& frame) {
  if (!frame.gap) return 0ns;
  const SteeringGap& gap = *frame.gap;
  const Duration uncovered = std::max(gap.allowed - std::max(gap.known, gap.shown), 0ns);
  const Duration slewed = (frame.horizon - gap.end) / 1'000'000 * frame.era.slew_ppm;
  return std::max(parted(uncovered, frame.era.rates()) / 2 - slewed, 0ns);
}

}  // namespace sc
