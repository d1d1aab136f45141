#include "protocol/recovery/eras.h"

#include <algorithm>

#include "protocol/recovery/saved_horizon.h"

namespace sc {
namespace {

// An era's first pins take many seconds to reshape, so they wait for good links.
constexpr uint32_t kRoundsBeforeFounding = 8;

// Disks that hold no era may be old copies, so one with the cluster's settings is assumed.
Era last_era(const Frame& last, const Settings& settings) {
  return last.era.id != 0 ? last.era : settings.era(0);
}

// Frames may be missing from `last`, so only spans can say what they allow.
History with_lost_frames(const Frame& last, const std::vector<ProbeReply>& replies,
                         bool saved_horizon_holds, Duration hold) {
  ClusterTime until = last.horizon;
  for (const ProbeReply& reply : replies) {
    if (reply.era != last.era) continue;
    for (const Knowledge& known : reply.report.times.all) {
      // By all of a server's estimates together, since one may still cover a long wall step.
      if (const auto span = known.span())
        until = std::max(until, span->latest + 2 * std::max(hold, last.hold));
      for (const Estimate& estimate : known.estimates) {
        until = std::max(until, estimate.basis);
        saved_horizon_holds &= estimate.basis <= last.saved_horizon;
      }
    }
  }
  return {last, saved_horizon_holds ? std::min(until, last.saved_horizon) : until};
}

// Above all that a read of an earlier era can give.
//
// No server can tell a current disk from a restored one, which may have missed whole eras. An era
// that an operator began at once leads the time before it: by the wait that it skipped, and by how
// far the saved horizon was ahead. So every era begins ahead by as much of that as has not been
// waited out, unless the operator vouches that none was missed.
ClusterTime era_start(const History& old, const Watch& watch, const Quorum& quorum) {
  const Frame& last = old.frame;
  const Settings& settings = quorum.roster()->settings;
  const Era era = last_era(last, settings);
  // Hosts know of frames that old disks lack.
  const ClusterTime steered =
      std::max({last.saved_horizon, old.lost_until.value_or(ClusterTime{}), watch.basis});
  const ClusterTime start = steered == ClusterTime{} ? steered : beyond_reads(era, steered);
  if (quorum.word() == Word::never_ran) return start;

  // The time on the disks, carried on by the wall clocks.
  const auto carried = quorum.wall_bound(std::max(era.id, watch.era));
  if (carried && quorum.word() == Word::hosts_gone_walls_right && steered != ClusterTime{})
    return *carried + era.refuse;
  // A missed era may have gone by any server's wall clock.
  const ClusterTime wall = quorum.furthest_wall();
  const Duration wait = era_wait(last, settings);
  const Duration left =
      SavedHorizon::kFarthestAhead + (quorum.word() == Word::hosts_gone ? wait : 0ns);
  return std::max(
      {start, wall + std::max(wait, left), carried ? *carried + left + era.refuse : start});
}

}  // namespace

// With 2% for the fastest counter within the limits.
Duration era_wait(const Frame& last, const Settings& settings) {
  const Era era = last_era(last, settings);
  return (era.readable_for() + std::max(last.hold, hold_for(era, settings))) / 50 * 51;
}

History Eras::history(const Frame& last, const std::vector<ProbeReply>& replies,
                      const Quorum& quorum) {
  ++idle_rounds_;
  Era era = last.era;
  for (const ProbeReply& reply : replies)
    if (reply.era.id > era.id && reply.report.times.cluster().span()) era = reply.era;
  const Duration hold = hold_for(era, quorum.roster()->settings);
  if (era != last.era) return with_lost_frames({era}, replies, false, hold);
  // Hosts know of any frames that copies of these servers made, or that their disks have lost.
  const ClusterTime basis = quorum.watch().value_or(Watch{}).basis;
  if (!quorum.payload_incomplete() && basis <= last.horizon) return {last};
  const bool disks_old = basis > last.saved_horizon || !quorum.payload_incomplete();
  return with_lost_frames(last, replies, !quorum.durable_payload_lost() && !disks_old, hold);
}

std::optional<History> Eras::begin(const History& old, const Quorum& quorum) const {
  const Settings& settings = quorum.roster()->settings;
  const Watch watch = quorum.watch().value_or(Watch{});
  const bool unread = quorum.frameless() >= era_wait(old.frame, settings) ||
                      (ends_old_spans(quorum.word()) && !watch.keeps_time);
  if (idle_rounds_ < kRoundsBeforeFounding || !unread || watch.fed) return std::nullopt;
  const uint64_t id = std::max({quorum.epoch(), old.frame.era.id + 1, watch.era + 1});
  const ClusterTime start = era_start(old, watch, quorum);
  return History{.frame = {.era = settings.era(id)}, .not_before = start};
}

}  // namespace sc
