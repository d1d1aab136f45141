// Through a set of pins run many valid T. Let C(t) be the highest and F(t) the lowest. A new pin is
// consistent with the set exactly if its lower edge is at most C and its upper edge at least F.
// After the pins' instants C rises at FAST and F at SLOW, except that a running hold may keep each
// to `held_per_real`. A new pin's own hold stays consistent, since its edges part at least as fast.

#include "protocol/steering/limits.h"

#include <algorithm>

namespace sc {
namespace {

constexpr Limit kNothingProved{ClusterTime::min(), ClusterTime::max()};
constexpr Limit kUnlimited{ClusterTime::max(), ClusterTime::min()};

// Two proofs about the same pins: the better one counts.
Limit looser(const Limit& a, const Limit& b) {
  return {std::max(a.highest_earliest, b.highest_earliest),
          std::min(a.lowest_latest, b.lowest_latest)};
}

// For how much real time after a row's instant the pins up to `horizon` may still hold.
Duration holding(const Row& row, ClusterTime horizon, const Rates& rates) {
  return rates.real_per_cluster.most(std::max(horizon - row.pin.earliest, 0ns));
}

// A limit at another instant, which may be earlier as long as it is after all the pins.
Limit after(const Limit& limit, const Elapsed& elapsed, Duration holds_for, const Rates& rates) {
  Limit there = kNothingProved;
  if (elapsed.least) {
    const Duration held = std::clamp(*elapsed.least, 0ns, holds_for);
    there.highest_earliest = limit.highest_earliest + rates.held_per_real.fast.down(held) +
                             rates.cluster_per_real.fast.down(*elapsed.least - held);
  }
  if (elapsed.most) {
    const Duration held = std::clamp(*elapsed.most, 0ns, holds_for);
    there.lowest_latest = limit.lowest_latest + rates.held_per_real.slow.up(held) +
                          rates.cluster_per_real.slow.up(*elapsed.most - held);
  }
  return there;
}

}  // namespace

Limit tighter(const Limit& a, const Limit& b) {
  return {std::min(a.highest_earliest, b.highest_earliest),
          std::max(a.lowest_latest, b.lowest_latest)};
}

Duration parted(Duration unsteered, const Rates& rates) {
  const RateRange& rate = rates.cluster_per_real;
  return std::max(rate.fast.down(unsteered) - rate.slow.up(unsteered), 0ns);
}

Proofs::Proofs(const Timeline& line, const Evidence& evidence, size_t report)
    : line_(&line),
      evidence_(&evidence),
      report_(report),
      own_(line.row(evidence.reports()[report].at.oscillator)) {
  if (own_) since_own_ = evidence.since(*own_, report);
  const Knowledge& known = evidence.reports()[report].times[line.scope];
  if (known.id == line.id) estimates_ = known.estimates;
}

// By the real time since the row's instant.
Limit Proofs::direct(const Row& row, const Bound& bound) const {
  const Rates& rates = evidence_->rates();
  const Duration holds_for = holding(row, bound.horizon, rates);
  const Limit plain = after(bound.limit, evidence_->since(row, report_), holds_for, rates);
  const auto same = evidence_->report_on(row.at.oscillator);
  if (!same || &bound != &row.own) return plain;
  // An oscillator's holds cost nothing on its own counter. So go by that as far as its new report,
  // and allow for them only in the short time between the two reports.
  const Duration ticks = evidence_->reports()[*same].at.ticks - row.at.ticks;
  const Limit reported{bound.limit.highest_earliest + rates.held_per_tick.fast.down(ticks),
                       bound.limit.lowest_latest + rates.held_per_tick.slow.up(ticks)};
  return looser(plain, after(reported, evidence_->between(*same, report_), holds_for, rates));
}

// By a span, which contains every valid T. Its lower edge also shows how long ago the frames ended
// that it derives from, and those up to `horizon`. C and F have been parting since.
Limit Proofs::by_estimates(ClusterTime horizon) const {
  Limit best = kNothingProved;
  for (const Estimate& estimate : estimates_) {
    const ClusterTime last = std::max(horizon, estimate.basis);
    const Duration apart = parted(std::max(estimate.span.earliest - last, 0ns), evidence_->rates());
    best = looser(best, {estimate.span.earliest + apart, estimate.span.latest - apart});
  }
  return best;
}

// By slewing from the oscillator's last pin, which was checked against all pins up to its frame.
// This needs no other oscillator, so a liar's row can stop a sound one from narrowing at once, but
// can't make it jump.
Limit Proofs::by_own_pin(ClusterTime horizon) const {
  if (!own_ || own_->own.horizon < horizon) return kNothingProved;
  const Rates& rates = evidence_->rates();
  return after({own_->pin.earliest, own_->pin.latest}, since_own_, holding(*own_, horizon, rates),
               rates);
}

// By a wider scope's time, near which the permits have kept every pin. It needs nothing of the
// scope itself, which can therefore always go on.
Limit Proofs::by_wider_time() const {
  return evidence_->reports()[report_].near_wider.value_or(kNothingProved);
}

// Whatever allows for old pins up to the gap's end leaves the real ones a word's credit to spare.
// Not so `by_wider_time`, nor any pin or span that has followed from it.
std::optional<Limit> Proofs::before_gap() const {
  const auto [end, credit, aided] = evidence_->credit();
  if (end == ClusterTime{}) return std::nullopt;
  const Rates& rates = evidence_->rates();
  Limit limit = aided ? kNothingProved : looser(by_estimates(end), by_own_pin(end));
  if (own_ && own_->before_gap)
    limit = looser(limit, after(*own_->before_gap, since_own_, holding(*own_, end, rates), rates));
  if (limit.highest_earliest == kNothingProved.highest_earliest ||
      limit.lowest_latest == kNothingProved.lowest_latest)
    return std::nullopt;
  return Limit{limit.highest_earliest + credit, limit.lowest_latest - credit};
}

Bound Proofs::unknown_up_to(ClusterTime horizon) const {
  const Limit limit = looser(looser(by_estimates(horizon), by_own_pin(horizon)), by_wider_time());
  const auto old = horizon <= evidence_->credit().up_to ? before_gap() : std::nullopt;
  return {looser(limit, old.value_or(limit)), horizon};
}

Bound Proofs::moved(const Row& row, const Bound& bound) const {
  return {looser(direct(row, bound), unknown_up_to(bound.horizon).limit), bound.horizon};
}

Limit Proofs::at_best(const Row& row, const Bound& bound) const {
  const Rates& rates = evidence_->rates();
  const auto [least, most] = evidence_->since(row, report_);
  if (!most) return kNothingProved;
  return after(bound.limit, {most, least}, holding(row, bound.horizon, rates), rates);
}

std::optional<Limit> Proofs::allowed() const {
  Limit limit = line_->lost_until ? unknown_up_to(*line_->lost_until).limit : kUnlimited;
  for (const Row& row : line_->rows) {
    limit = tighter(limit, moved(row, row.own).limit);
    if (row.legacy) limit = tighter(limit, moved(row, *row.legacy).limit);
  }
  if (limit.highest_earliest == kNothingProved.highest_earliest ||
      limit.lowest_latest == kNothingProved.lowest_latest)
    return std::nullopt;
  // The first frame may have pinned only a liar, whose row binds nobody.
  if (!line_->empty()) limit.lowest_latest = std::max(limit.lowest_latest, line_->not_before);
  return limit;
}

// This is stricter than the rule itself, which allows FAST forward and SLOW backward. The surplus
// lets an oscillator slew from its own pin as if the frame's other pins had all come before it.
std::optional<Duration> room(const Evidence& evidence, size_t low, size_t high) {
  const auto gap = evidence.between(high, low).least;
  if (!gap) return std::nullopt;
  return evidence.rates().cluster_per_real.least(*gap);
}

}  // namespace sc
