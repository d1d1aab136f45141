#include "protocol/recovery/history.h"

#include <algorithm>
#include <map>

namespace sc {
namespace {

// The lowest upper edge of the cluster's time that enough servers of one site allow.
std::optional<ClusterTime> borne_out_latest(const Era& era, const std::vector<ProbeReply>& replies,
                                            const Roster& roster) {
  std::map<SiteId, std::vector<ClusterTime>> edges;
  for (const ProbeReply& reply : replies) {
    const auto span = reply.report.times.cluster().span();
    if (reply.era == era && span) edges[reply.report.site].push_back(span->latest);
  }
  std::optional<ClusterTime> lowest;
  for (auto& [site, latest] : edges) {
    const size_t needed = roster.sources_needed(site);
    if (latest.size() < needed) continue;
    std::ranges::sort(latest);
    lowest = std::min(lowest.value_or(ClusterTime::max()), latest[needed - 1]);
  }
  return lowest;
}

// Frames may be missing from `last`, so only spans can say what they allow.
History with_lost_frames(const Frame& last, const std::vector<ProbeReply>& replies,
                         const Roster& roster) {
  const Duration hold = hold_for(last.era, roster.settings);
  // No span that can be read, in any scope, reaches further. One that does is a liar's or covers a
  // step, and would make the lost pins seem to hold for as long.
  const auto latest = borne_out_latest(last.era, replies, roster);
  const ClusterTime furthest =
      latest ? *latest + last.scope_offset + 4 * last.era.refuse : ClusterTime::max();
  ClusterTime until = last.horizon;
  for (const ProbeReply& reply : replies) {
    if (reply.era != last.era) continue;
    for (const Knowledge& known : reply.report.times.all) {
      // By all of a server's estimates together, since one may still cover a long wall step.
      if (const auto span = known.span())
        until = std::max(until, std::min(span->latest, furthest) + 2 * std::max(hold, last.hold));
      for (const Estimate& estimate : known.estimates) until = std::max(until, estimate.basis);
    }
  }
  return {last, until};
}

}  // namespace

History history_of(const Frame& last, const std::vector<ProbeReply>& replies,
                   const Quorum& quorum) {
  Era era = last.era;
  for (const ProbeReply& reply : replies)
    if (reply.era.id > era.id && reply.report.times.cluster().span()) era = reply.era;
  const Roster& roster = *quorum.roster();
  if (era != last.era) return with_lost_frames({era}, replies, roster);
  // Hosts know of any frames that copies of these servers made, or that their disks have lost.
  const ClusterTime basis = quorum.watch().value_or(Watch{}).basis;
  if (!quorum.payload_incomplete() && basis <= last.horizon) return {last};
  return with_lost_frames(last, replies, roster);
}

}  // namespace sc
