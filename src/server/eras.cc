#include "server/eras.h"

#include <algorithm>

#include "base/planted.h"
#include "cluster/outage.h"

namespace sc {
namespace {

// An era's first pins take many seconds to reshape, so they wait for good links.
constexpr uint32_t kRoundsBeforeFounding = 8;
constexpr Duration kHandbacksTake = 2s;

Era era_of(uint64_t id, const Settings& settings) {
  return {id, settings.oscillator_ppm, settings.slew_ppm, settings.refuse};
}

// The same from the last frame, as any counter within the limits would count it.
Duration era_wait(const Frame& last, const Settings& settings) {
  const Era era = last.era.id != 0 ? last.era : era_of(0, settings);
  return (readable_for(era) + std::max(last.hold, hold_for(era, settings))) / 50 * 51;
}

// Frames may be missing from `last`, so only spans can say what they allow.
History with_lost_frames(Frame last, const std::vector<ProbeReply>& replies,
                         bool saved_horizon_holds, Duration hold) {
  ClusterTime until = last.horizon;
  for (const ProbeReply& reply : replies) {
    if (reply.era != last.era) continue;
    for (const Estimate& estimate : reply.report.estimates) {
      until =
          std::max({until, estimate.basis, estimate.span.latest + 2 * std::max(hold, last.hold)});
      saved_horizon_holds &= estimate.basis <= last.saved_horizon;
    }
  }
  if (saved_horizon_holds) until = std::min(until, last.saved_horizon);
  last.rows.clear();
  return {std::move(last), until};
}

}  // namespace

// Nodes that sync with each other but get no pin widen at rho + beta.
Duration readable_for(const Era& era) {
  return era.refuse * 1'000'000 / std::max<uint32_t>(era.oscillator_ppm + era.slew_ppm, 1);
}

Duration hold_for(const Era& era, const Settings& settings) {
  return era.slew_ppm < era.oscillator_ppm ? 0ns
                                           : std::min(2 * settings.takeover_after, kLongestHold);
}

History Eras::history(const Frame& last, const std::vector<ProbeReply>& replies,
                      const Quorum& quorum) {
  ++idle_rounds_;
  Era era = last.era;
  for (const ProbeReply& reply : replies) {
    if (reply.era.id > era.id && !reply.report.estimates.empty()) era = reply.era;
  }
  const Duration hold = hold_for(era, quorum.roster()->settings);
  if (era != last.era) return with_lost_frames({era}, replies, false, hold);
  if (!quorum.payload_incomplete() || planted("lost-frames-ignored")) return {last};
  return with_lost_frames(last, replies, !quorum.durable_payload_lost(), hold);
}

std::optional<History> Eras::begin(const History& old, const std::vector<ProbeReply>& /*replies*/,
                                   const Quorum& quorum, LocalTime now) {
  const Frame& last = old.frame;
  const Settings& settings = quorum.roster()->settings;
  const bool unread = ends_old_spans(quorum.word()) || planted("new-era-at-once") ||
                      now - last_proposal_ >= era_wait(last, settings);
  if (idle_rounds_ < kRoundsBeforeFounding || !unread) return std::nullopt;
  founding_ = true;
  History fresh{{.era = era_of(std::max(quorum.epoch(), last.era.id + 1), settings)}};
  if (last.era.id != 0) {
    fresh.not_before = std::max(last.saved_horizon, old.lost_until.value_or(ClusterTime{})) +
                       last.era.rates().cluster_per_real.most(readable_for(last.era)) +
                       last.era.refuse;
  }
  return fresh;
}

void Eras::on_frame(LocalTime now) { *this = Eras(now); }

std::optional<Wait> Eras::wait(const Frame& last, const Settings& settings, LocalTime now) const {
  const Duration so_far = now - last_proposal_;
  if ((last.era.id == 0 && founding_) || idle_rounds_ < kRoundsBeforeFounding ||
      so_far < kHandbacksTake)
    return std::nullopt;
  const Duration left = std::max(era_wait(last, settings) - so_far, 0ns);
  if (last.era.id == 0) {
    return Wait{std::string(Outage{Outage::Cause::unfounded}.why()),
                "if it has never run, run `spanclock found`", so_far, left};
  }
  return Wait{
      "no server or host that can be reached still has the time; a new era begins once every "
      "older span must be past the refusal limit",
      "reconnect a host or server that kept running or, if no host survived, run `spanclock "
      "recover --no-host-survived`",
      so_far, left};
}

}  // namespace sc
