#include "server/framer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "steering/policy.h"

namespace sc {
namespace {

// An era's first pins take many seconds to reshape, so they wait for all sites.
constexpr Duration kWaitForAllSites = 3s;
// One anchor alone moves the horizon by this much only after so many rounds in which no other
// spoke.
constexpr Duration kLongAdvance = 1s;
constexpr uint64_t kLoneAdvances = 8;

std::vector<Report> reports_in(const Era& era, const std::vector<ProbeReply>& replies,
                               const Topology& topology) {
  std::vector<Report> reports;
  for (const ProbeReply& reply : replies) {
    if (topology.site_of(reply.report.anchor) != reply.report.site) continue;
    reports.push_back(reply.report);
    if (reply.era != era) reports.back().times = {};
  }
  return reports;
}

// Whether one liar in each site with at least `fewest` reports would account for all
// contradictions.
bool liars_explain(const Evidence& evidence, ptrdiff_t fewest) {
  const std::vector<Report>& reports = evidence.reports();
  std::vector<bool> blamed(reports.size());
  std::vector<SiteId> sites_blamed;
  while (true) {
    size_t worst = 0;
    std::pair<bool, size_t> most{};  // whether it may be blamed, and its contradictions
    for (size_t a = 0; a < reports.size(); ++a) {
      size_t count = 0;
      for (size_t b = 0; b < reports.size(); ++b)
        count += !blamed[a] && !blamed[b] && evidence.contradict(a, b) ? 1 : 0;
      const SiteId site = reports[a].site;
      const std::pair rank{count > 0 && !has(sites_blamed, site) &&
                               std::ranges::count(reports, site, &Report::site) >= fewest,
                           count};
      if (rank > most) std::tie(worst, most) = std::pair{a, rank};
    }
    if (!most.first) return most.second == 0;
    blamed[worst] = true;
    sites_blamed.push_back(reports[worst].site);
  }
}

// A liar's pins are outvoted, but they move the horizon, and while that is ahead no hold ends. With
// two pins in the frame the policy has compared them.
bool advances_far_on_one_word(const Frame& next, const Frame& last) {
  const auto fresh = [&](const Row& row) { return next.is_fresh(row); };
  return next.horizon > last.horizon + kLongAdvance &&
         std::ranges::count_if(next.timelines.front().rows, fresh) < 2;
}

bool begins_a_scope(const Frame& next, const Frame& last) {
  return std::ranges::any_of(
      next.timelines, [&](const Timeline& line) { return !last.timeline(line.scope, line.id); });
}

}  // namespace

// Where two others can stand in for a liar, it loses its pin. In a smaller site the floors go for
// as long as the contradiction lasts. They go for good only if no liars could have caused it.
Evidence Framer::weigh(const Frame& last, const std::vector<Report>& reports, Mail& out) {
  Evidence evidence(last, reports, topology_, !floors_disproved_);
  if (floors_disproved_ || liars_explain(evidence, 3)) return evidence;
  Evidence plain(last, reports, topology_, false);
  if (liars_explain(evidence, 1) || !liars_explain(plain, 1)) return plain;
  floors_disproved_ = true;
  out.alarm(
      "messages between sites were faster than the floors allow; steering goes on without floors "
      "until the settings change");
  return plain;
}

std::optional<Frame> Framer::continued(History history, const std::vector<ProbeReply>& replies,
                                       const std::vector<ServerId>& anchors, Mail& out) {
  const Settings& settings = roster_->settings;
  const Era era = history.frame.era;
  if (era.id == 0) return std::nullopt;
  const std::vector<Report> reports = reports_in(era, replies, topology_);
  const Frame last = opened(std::move(history), reports, topology_);
  const Evidence evidence = weigh(last, reports, out);
  const Duration lean = settings.frame_period * 2 * era.slew_ppm / 1'000'000;
  const Plan plan{plan_pins(last, evidence, lean), anchors, hold_for(era, settings)};
  if (plan.timelines.front().empty()) return std::nullopt;
  auto next = next_frame(last, evidence, plan);
  if (next) return std::move(*next);
  out.alarm(fmt::format("the check refused a frame: {}", next.error()));
  return std::nullopt;
}

bool Framer::awaits_sites(const Frame& first, const Quorum& quorum, LocalTime now) {
  if (!founding_since_) founding_since_ = now;
  const auto unpinned = [&](const Member& member) {
    // A silent site has had its time during the wait for the era.
    return (quorum.frameless() < kWaitForAllSites ||
            quorum.responsive(member.id(), kWaitForAllSites, now)) &&
           std::ranges::count(first.timelines.front().rows, member.site_id(), &Row::site) == 0;
  };
  return now - *founding_since_ < kWaitForAllSites &&
         std::ranges::any_of(roster_->members, unpinned);
}

std::optional<Framer::Proposal> Framer::build(const Frame& last,
                                              const std::vector<ProbeReply>& replies,
                                              const std::vector<ServerId>& anchors,
                                              const Quorum& quorum, LocalTime now, Mail& out) {
  if (const auto before = std::exchange(roster_, quorum.roster()); before != roster_) {
    topology_ = Topology(*roster_);
    floors_disproved_ &= before && before->settings == roster_->settings;
  }
  if (!quorum.payload_incomplete())
    saved_horizon_.observe(last, quorum.payload_saved(), roster_->settings.frame_period, now);
  if (replies.empty()) return std::nullopt;
  const History history = eras_.history(last, replies, quorum);

  auto frame = continued(history, replies, anchors, out);
  const bool founding = !frame;
  if (founding) {
    if (const auto fresh = eras_.begin(history, quorum))
      frame = continued(*fresh, replies, anchors, out);
    if (!frame || awaits_sites(*frame, quorum, now)) return std::nullopt;
  }
  lone_advances_ = !founding && advances_far_on_one_word(*frame, last) ? lone_advances_ + 1 : 0;
  if (lone_advances_ > 0 && lone_advances_ < kLoneAdvances) return std::nullopt;
  if (founding) out.notice(fmt::format("era {} begins", frame->era.id));
  const bool durable =
      founding || history.lost_until || quorum.word() != Word::none || begins_a_scope(*frame, last);
  // A steerer that wakes from a pause may have no majority. Its frame could still reach the disks,
  // and after a power cut the whole pause would count as steered. So it repeats the last one first.
  const bool after_gap = !durable && frame->horizon > frame->saved_horizon;
  if (!std::exchange(repeated_, after_gap) && after_gap) return Proposal{last};
  const auto durability = saved_horizon_.cover(*frame, durable);
  eras_.on_frame();
  if (!durability) return std::nullopt;
  founding_since_.reset();
  return Proposal{std::move(*frame), *durability};
}

}  // namespace sc
