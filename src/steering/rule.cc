// Through a set of pins run many valid T. Let C(t) be the highest and F(t) the lowest. A new pin is
// consistent with the set exactly if its lower edge is at most C and its upper edge at least F.
// After the pins' instants C rises at FAST and F at SLOW, except that a running hold may keep each
// to `held_per_real`. A new pin's own hold stays consistent, since its edges part at least as fast.

#include "steering/rule.h"

#include <algorithm>

#include "base/planted.h"

namespace sc {
namespace {

constexpr Limit kNothingProved{ClusterTime::min(), ClusterTime::max()};
constexpr Limit kUnlimited{ClusterTime::max(), ClusterTime::min()};

// Two proofs about the same pins: the better one counts.
Limit looser(const Limit& a, const Limit& b) {
  return {std::max(a.ceiling, b.ceiling), std::min(a.floor, b.floor)};
}

// Two sets of pins: both count.
Limit tighter(const Limit& a, const Limit& b) {
  return {std::min(a.ceiling, b.ceiling), std::max(a.floor, b.floor)};
}

void merge(std::optional<Bound>& into, const Bound& more) {
  into =
      into ? Bound{tighter(into->limit, more.limit), std::max(into->horizon, more.horizon)} : more;
}

// Proof by a span, which contains every valid T. Its lower edge also shows how long ago the frames
// ended that it derives from, and those up to `horizon`. C and F have been parting since.
Limit by_estimates(const Report& report, ClusterTime horizon, const Rates& rates) {
  Limit best = kNothingProved;
  for (const Estimate& estimate : report.estimates) {
    const ClusterTime last =
        planted("credit-for-any-span") ? horizon : std::max(horizon, estimate.basis);
    const Duration unsteered = std::max(estimate.span.earliest - last, 0ns);
    const Duration parted = std::max(
        rates.cluster_per_real.fast.down(unsteered) - rates.cluster_per_real.slow.up(unsteered),
        0ns);
    best = looser(best, {estimate.span.earliest + parted, estimate.span.latest - parted});
  }
  return best;
}

// Proof by the time that passed since `limit` applied at a row's instant.
Limit by_gap(const Limit& limit, const Row& row, ClusterTime horizon, const Evidence& evidence,
             const Instant& at) {
  const Rates& rates = evidence.rates();
  const Duration ahead = planted("holds-ignored") ? 0ns : std::max(horizon - row.pin.earliest, 0ns);
  const Duration holding = ahead + ahead / 32;  // in real time: SLOW is above 32/33
  Limit carried = kNothingProved;

  const Duration least = std::max(evidence.least_gap(row.at, at).value_or(0ns), 0ns);
  carried.ceiling = limit.ceiling + rates.held_per_real.fast.down(std::min(least, holding)) +
                    rates.cluster_per_real.fast.down(std::max(least - holding, 0ns));
  if (const auto back = evidence.least_gap(at, row.at)) {
    const Duration most = std::max(-*back, 0ns);
    carried.floor = limit.floor + rates.held_per_real.slow.up(std::min(most, holding)) +
                    rates.cluster_per_real.slow.up(std::max(most - holding, 0ns));
  }
  return carried;
}

// Proof through a new report from the row's oscillator. Its own holds cost nothing on its own
// counter, which leaves only the short gap between the two reports to allow for them.
Limit by_own_counter(const Row& row, const Evidence& evidence, const Instant& at) {
  const auto same = std::ranges::find(evidence.reports(), row.at.oscillator,
                                      [](const Report& report) { return report.at.oscillator; });
  if (same == evidence.reports().end()) return kNothingProved;
  const auto least = evidence.least_gap(same->at, at);
  const auto back = evidence.least_gap(at, same->at);
  if (!least || !back) return kNothingProved;
  const Rates& rates = evidence.rates();
  const Duration ticks = same->at.ticks - row.at.ticks;
  const RateRange highest{rates.held_per_real.fast, rates.cluster_per_real.fast};
  const RateRange lowest{rates.cluster_per_real.slow, rates.held_per_real.slow};
  const Slip slip = same->slip.since(row.slip);
  return {
      row.own.limit.ceiling + rates.held_per_tick.fast.down(ticks - slip.gained()) +
          highest.least(*least),
      row.own.limit.floor + rates.held_per_tick.slow.up(ticks + slip.lost()) + lowest.most(-*back)};
}

// A site's own hosts have the slack to cover what its anchor's slip lacks. Another site's may not.
Limit less_unsure(Limit limit, const Row& row, const Evidence& evidence) {
  const auto same = std::ranges::find(evidence.reports(), row.site, &Report::site);
  if (same == evidence.reports().end()) return limit;
  if (limit.ceiling != kNothingProved.ceiling) limit.ceiling -= same->unsure.gained();
  if (limit.floor != kNothingProved.floor) limit.floor += same->unsure.lost();
  return limit;
}

// One of a row's bounds, moved to a report's instant.
Bound moved(const Bound& bound, const Row& row, const Frame& last, const Evidence& evidence,
            const Report& report) {
  Limit best = by_gap(bound.limit, row, bound.horizon, evidence, report.at);
  if (&bound == &row.own) best = looser(best, by_own_counter(row, evidence, report.at));
  if (row.site != report.site) best = less_unsure(best, row, evidence);
  best = looser(best, by_estimates(report, bound.horizon, evidence.rates()));
  const Row* own = last.row(report.site);
  if (own && (own->own.horizon >= bound.horizon || planted("slew-from-unchecked-pin"))) {
    // The site's last pin was checked against these pins, so it is safe to slew from there.
    best = looser(best, by_gap({own->pin.earliest, own->pin.latest}, *own, bound.horizon, evidence,
                               report.at));
  }
  return {best, bound.horizon};
}

// All of a row's pins, moved to a report's instant.
Bound whole_row(const Row& row, const Frame& last, const Evidence& evidence, const Report& report) {
  std::optional<Bound> all;
  if (row.legacy) all = moved(*row.legacy, row, last, evidence, report);
  merge(all, moved(row.own, row, last, evidence, report));
  return all.value_or(Bound{});
}

Row repinned(const History& history, const Evidence& evidence, const Plan::Choice& choice,
             ClusterTime horizon) {
  const Frame& last = history.frame;
  const Report& report = evidence.reports()[choice.report];
  Row row{.site = report.site,
          .anchor = report.anchor,
          .at = report.at,
          .pin = choice.pin,
          .own = {{choice.pin.latest, choice.pin.earliest}, horizon},
          .reserve = choice.reserve,
          .slip = report.slip,
          .unseen_us = static_cast<uint16_t>(std::min<int64_t>(report.unseen / 1us, UINT16_MAX))};
  if (history.lost_until) {
    row.legacy = {by_estimates(report, *history.lost_until, evidence.rates()), *history.lost_until};
  }
  const Row* before = last.row(report.site);
  if (!before || planted("history-forgotten")) return row;
  if (before->at.oscillator != report.at.oscillator) {
    row.legacy = whole_row(*before, last, evidence, report);
    return row;
  }
  row.own.limit = tighter(row.own.limit, moved(before->own, *before, last, evidence, report).limit);
  if (before->legacy) row.legacy = moved(*before->legacy, *before, last, evidence, report);
  return row;
}

Result<> check_pins(const History& history, const Evidence& evidence, const Plan& plan) {
  for (const Plan::Choice& choice : plan.choices) {
    const Report& report = evidence.reports().at(choice.report);
    const auto limit = allowed(history, evidence, report);
    if (!limit) return fail("a report is unrelated to the earlier pins");
    if (history.not_before != ClusterTime{} && choice.pin.earliest < history.not_before)
      return fail("a pin lies within an earlier era");
    if (choice.pin.crossed()) return fail("a pin's edges cross");
    if (choice.pin.earliest > limit->ceiling || choice.pin.latest < limit->floor) {
      return fail("a pin is out of reach of the earlier ones");
    }
    for (const Plan::Choice& other : plan.choices) {
      if (&other == &choice) continue;
      const Report& peer = evidence.reports().at(other.report);
      const auto most = room(evidence, report.at, peer.at);
      if (peer.site == report.site) return fail("a site has two pins");
      if (!most || choice.pin.earliest > other.pin.latest + *most) {
        return fail("two pins may not overlap");
      }
    }
  }
  return {};
}

}  // namespace

std::optional<Limit> allowed(const History& history, const Evidence& evidence,
                             const Report& report) {
  Limit limit = kUnlimited;
  if (history.lost_until) limit = by_estimates(report, *history.lost_until, evidence.rates());
  for (const Row& row : history.frame.rows) {
    limit = tighter(limit, whole_row(row, history.frame, evidence, report).limit);
  }
  if (limit.ceiling == kNothingProved.ceiling || limit.floor == kNothingProved.floor) {
    return std::nullopt;
  }
  return limit;
}

// This is stricter than the rule itself, which allows FAST forward and SLOW backward. The surplus
// lets a site slew from its own pin as if the frame's other pins had all come before it.
std::optional<Duration> room(const Evidence& evidence, const Instant& low, const Instant& high) {
  const auto gap = evidence.least_gap(high, low);
  if (!gap) return std::nullopt;
  return evidence.rates().cluster_per_real.least(*gap);
}

Result<Frame> next_frame(const History& history, const Evidence& evidence, const Plan& plan) {
  const Frame& last = history.frame;
  if (plan.choices.empty()) return fail("no site can be pinned");
  if (evidence.contradictory()) return fail("a chain of messages ends before it began");
  if (plan.hold < 0ns || (plan.hold > 0ns && last.era.slew_ppm < last.era.oscillator_ppm)) {
    return fail("pins can't hold while oscillators may part faster than they can slew");
  }
  if (auto checked = check_pins(history, evidence, plan); !checked)
    return fail("{}", checked.error());

  Frame next{.era = last.era,
             .horizon = history.lost_until.value_or(last.horizon) + 1ns,
             .saved_horizon = last.saved_horizon,
             .hold = plan.hold};
  for (const Plan::Choice& choice : plan.choices) {
    next.horizon = std::max(next.horizon,
                            choice.pin.latest + evidence.rates().cluster_per_tick.most(plan.hold));
  }
  for (const Plan::Choice& choice : plan.choices) {
    next.rows.push_back(repinned(history, evidence, choice, next.horizon));
  }
  const Report& heir = evidence.reports()[plan.choices.front().report];
  for (const Row& row : last.rows) {
    if (next.row(row.site)) continue;
    if (std::ranges::find(plan.retire, row.site) == plan.retire.end()) {
      next.rows.push_back(row);
    } else if (!planted("retired-row-forgotten")) {
      merge(next.rows.front().legacy, whole_row(row, last, evidence, heir));
    }
  }
  std::ranges::sort(next.rows, {}, &Row::site);
  if (!next.valid() || !std::ranges::all_of(next.rows, &Row::valid)) {
    return fail("the frame is too large");
  }
  return next;
}

}  // namespace sc
