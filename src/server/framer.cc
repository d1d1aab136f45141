#include "server/framer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/planted.h"

namespace sc {
namespace {

// An era's first pins take many seconds to reshape, so they wait for good links and for all sites.
constexpr uint32_t kRoundsBeforeFounding = 8;
constexpr Duration kWaitForAllSites = 3s;
constexpr Duration kHandbacksTake = 2s;

// How long after the last hold a read can still succeed. Nodes that sync with each other but get no
// pin widen at rho + beta.
Duration readable_for(const Era& era) {
  return era.refuse * 1'000'000 / std::max<uint32_t>(era.oscillator_ppm + era.slew_ppm, 1);
}

Duration hold_for(const Era& era, const Settings& settings) {
  return era.slew_ppm < era.oscillator_ppm ? 0ns
                                           : std::min(2 * settings.takeover_after, kLongestHold);
}

Era era_of(uint64_t id, const Settings& settings) {
  return {id, settings.oscillator_ppm, settings.slew_ppm, settings.refuse};
}

// An empty register alone doesn't show that: the disks may have gone back to the founding.
bool never_had_time(const Frame& last, const Quorum& quorum) {
  return last.era.id == 0 && (!quorum.hosts_may_have_time() || planted("first-era-twice"));
}

// The same from the last frame, as any counter within the limits would count it.
Duration era_wait(const Frame& last, const Settings& settings) {
  const Era era = last.era.id != 0 ? last.era : era_of(0, settings);
  return (readable_for(era) + std::max(last.hold, hold_for(era, settings))) / 50 * 51;
}

std::vector<Report> reports_in(const Era& era, const std::vector<ProbeReply>& replies) {
  std::vector<Report> reports;
  for (const ProbeReply& reply : replies) {
    reports.push_back(reply.report);
    if (reply.era != era) reports.back().estimates.clear();
  }
  return reports;
}

// Frames may be missing from `last`, so only spans can say what they allow.
History with_lost_frames(Frame last, const std::vector<Report>& reports, bool saved_horizon_holds,
                         Duration hold) {
  ClusterTime until = last.horizon;
  for (const Report& report : reports) {
    for (const Estimate& estimate : report.estimates) {
      until =
          std::max({until, estimate.basis, estimate.span.latest + 2 * std::max(hold, last.hold)});
      saved_horizon_holds &= estimate.basis <= last.saved_horizon;
    }
  }
  if (saved_horizon_holds) until = std::min(until, last.saved_horizon);
  last.rows.clear();
  return {std::move(last), until};
}

History history_of(const Frame& last, const std::vector<ProbeReply>& replies,
                   const Quorum& quorum) {
  Era era = last.era;
  for (const ProbeReply& reply : replies) {
    if (reply.era.id > era.id && !reply.report.estimates.empty()) era = reply.era;
  }
  const Duration hold = hold_for(era, quorum.roster()->settings);
  if (era != last.era) return with_lost_frames({era}, reports_in(era, replies), false, hold);
  if (!quorum.payload_incomplete() || planted("lost-frames-ignored")) return {last};
  return with_lost_frames(last, reports_in(era, replies), !quorum.durable_payload_lost(), hold);
}

}  // namespace

// Contradictions are never averaged away: the floors are the first suspect, then each single
// report.
Evidence Framer::weigh(const Frame& last, const std::vector<Report>& reports, const Roster& roster,
                       Mail& out) {
  const Settings* floors = floors_disproved_in_ == roster.version ? nullptr : &roster.settings;
  Evidence all(last, reports, floors);
  if (!all.contradictory()) return all;
  if (Evidence plain(last, reports, nullptr); !plain.contradictory()) {
    floors_disproved_in_ = roster.version;
    out.alarm(
        "messages between sites were faster than the floors allow; steering goes on without "
        "floors until the settings change");
    return plain;
  }
  // Of several that would each explain it, the newest oscillator is the likeliest, and the
  // cheapest.
  for (const bool pinned : {false, true}) {
    for (const Report& odd : reports) {
      if (last.pins(odd.at.oscillator) != pinned) continue;
      std::vector<Report> rest = reports;
      std::erase_if(rest, [&](const Report& report) { return report.site == odd.site; });
      if (Evidence others(last, std::move(rest), floors); !others.contradictory()) {
        doubted_ = odd.at.oscillator;
        out.alarm("one anchor's measurements contradict the others'; it is told to start afresh");
        return others;
      }
    }
  }
  doubted_ = reports[idle_rounds_ % reports.size()].at.oscillator;
  out.alarm(
      "the anchors' measurements contradict each other; they are told to start afresh in turn");
  return {last, {}, nullptr};
}

bool Framer::may_begin_era(const Frame& last, const Quorum& quorum, LocalTime now) const {
  return idle_rounds_ >= kRoundsBeforeFounding &&
         (never_had_time(last, quorum) || quorum.hosts_declared_gone() ||
          planted("new-era-at-once") ||
          now - last_proposal_ >= era_wait(last, quorum.roster()->settings));
}

std::optional<Framer::Proposal> Framer::build(const Frame& last,
                                              const std::vector<ProbeReply>& replies, Aims aims,
                                              const Quorum& quorum, LocalTime now, Mail& out) {
  if (!quorum.payload_incomplete())
    saved_horizon_.observe(last, quorum.payload_saved(), quorum.roster()->settings.frame_period,
                           now);
  if (replies.empty()) return std::nullopt;
  const Roster& roster = *quorum.roster();
  const Settings& settings = roster.settings;
  ++idle_rounds_;
  History history = history_of(last, replies, quorum);
  aims.lean = settings.frame_period * 2 * settings.slew_ppm / 1'000'000;
  std::optional<Evidence> evidence;
  const auto plan_on_history = [&] {
    const Era& era = history.frame.era;
    aims.hold = hold_for(era, settings);
    evidence = weigh(history.frame, reports_in(era, replies), roster, out);
    return plan_frame(history, *evidence, aims);
  };

  Plan plan = history.frame.era.id == 0 ? Plan{} : plan_on_history();
  const bool founding = plan.choices.empty();
  if (founding) {
    if (!may_begin_era(history.frame, quorum, now)) return std::nullopt;
    const Era& old = history.frame.era;
    if (old.id != 0) {
      aims.not_before =
          std::max(history.frame.saved_horizon, history.lost_until.value_or(ClusterTime{})) +
          old.rates().cluster_per_real.most(readable_for(old)) + old.refuse;
    }
    history = {{.era = era_of(std::max(quorum.epoch(), old.id + 1), settings)}};
    plan = plan_on_history();
    if (!founding_since_) founding_since_ = now;
    if (plan.choices.size() < aims.sites.size() && now - *founding_since_ < kWaitForAllSites) {
      return std::nullopt;
    }
  }
  if (!evidence || plan.choices.empty()) return std::nullopt;
  auto frame = next_frame(history, *evidence, plan);
  if (!frame) {
    out.alarm(fmt::format("the check refused a frame: {}", frame.error()));
    return std::nullopt;
  }
  if (founding) out.notice(fmt::format("era {} begins", frame->era.id));
  const bool durable = founding || history.lost_until || quorum.hosts_declared_gone();
  // A steerer that wakes from a pause may have no majority. Its frame could still reach the disks,
  // and after a power cut the whole pause would count as steered. So it repeats the last one first.
  const bool after_gap = !durable && frame->horizon > frame->saved_horizon;
  if (!std::exchange(repeated_, after_gap) && after_gap) return Proposal{last};
  const auto durability = saved_horizon_.cover(*frame, durable);
  idle_rounds_ = 0;
  if (!durability) return std::nullopt;
  last_proposal_ = now;
  founding_since_.reset();
  return Proposal{std::move(*frame), *durability};
}

std::optional<Wait> Framer::wait(const Frame& last, const Settings& settings, LocalTime now) const {
  const Duration so_far = now - last_proposal_;
  if ((last.era.id == 0 && founding_since_) || idle_rounds_ < kRoundsBeforeFounding ||
      so_far < kHandbacksTake)
    return std::nullopt;
  return Wait{
      "no server or host that can be reached still has the time; a new era begins once every "
      "older span must be past the refusal limit",
      "reconnect a host or server that kept running or, if no host survived, run `spanclock "
      "recover --no-host-survived`",
      so_far, std::max(era_wait(last, settings) - so_far, 0ns)};
}

}  // namespace sc
