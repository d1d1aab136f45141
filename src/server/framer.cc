#include "server/framer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/planted.h"

namespace sc {
namespace {

// An era's first pins take many seconds to reshape, so they wait for good links and for all sites.
constexpr Duration kWaitForAllSites = 3s;

std::vector<Report> reports_in(const Era& era, const std::vector<ProbeReply>& replies) {
  std::vector<Report> reports;
  for (const ProbeReply& reply : replies) {
    reports.push_back(reply.report);
    if (reply.era != era) reports.back().estimates.clear();
  }
  return reports;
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
  History history = eras_.history(last, replies, quorum);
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
    auto fresh = eras_.begin(history, quorum);
    if (!fresh) return std::nullopt;
    history = std::move(*fresh);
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
  const bool durable = founding || history.lost_until || quorum.word() != Word::none;
  // A steerer that wakes from a pause may have no majority. Its frame could still reach the disks,
  // and after a power cut the whole pause would count as steered. So it repeats the last one first.
  const bool after_gap = !durable && frame->horizon > frame->saved_horizon;
  if (!std::exchange(repeated_, after_gap) && after_gap) return Proposal{last};
  const auto durability = saved_horizon_.cover(*frame, durable);
  idle_rounds_ = 0;
  eras_.on_frame();
  if (!durability) return std::nullopt;
  founding_since_.reset();
  return Proposal{std::move(*frame), *durability};
}

}  // namespace sc
