#include "common/time/slot.h"

#include <array>
#include <ranges>
#include <utility>

namespace sc {
namespace {

// What an estimate may gain from being aged in several steps, each rounded outward.
constexpr Duration kRounding = 100ns;
// By then every edge is spent, and all spans widen alike.
constexpr Duration kLater = 2 * kDelay;
// An edge that gains less than this part of a span's width is not worth waking the agent for.
constexpr int kLeastGainOneIn = 50;

Duration width(const Span& span) { return span.latest - span.earliest; }

// The very largest factor, of one and a half, overflows when it is rounded up.
bool usable(const RateRange& rates) {
  return std::max(rates.slow.down(1s), rates.fast.down(1s)) < 1500ms - 1ns;
}

// The estimate behind `last`, aged to that of `next`. Nothing if the two can't be compared.
std::optional<Span> aged_to(const Slot& next, const DelayedSlot& last) {
  const Duration since = next.estimate.as_of - last.slot.estimate.as_of;
  if (!last.held || last.slot.era != next.era || since < 0ns || since > 1h ||
      last.slot.baseline.oscillator != next.baseline.oscillator)
    return std::nullopt;
  return SlotSpans(last.estimate, next.per_tick, {}, since, since).own;
}

void raise_upper_edges(DelayedSlot& slot, Duration by) {
  if (by <= 0ns || !slot.held) return;
  for (Span* span : {&slot.slot.estimate.span, &slot.estimate, &slot.held->edges})
    span->latest += by;
}

// The lower edge or the upper one.
struct Side {
  int inward = 0;
  ClusterTime Span::* edge = nullptr;
  Duration Undelayed::* age = nullptr;
  Scale RateRange::* rate = nullptr;
  int32_t Course::* lasts = nullptr;

  bool better(const Span& a, const Span& b) const { return inward * (a.*edge - b.*edge) > 0ns; }
  void follow(const SpanOnCourse& from, DelayedSlot& slot) const {
    slot.slot.estimate.span.*edge = from.span.*edge;
    slot.course.per_tick.*rate = from.course.per_tick.*rate;
    slot.course.*lasts = from.course.*lasts;
  }
  // An edge stays on its course, unless the new one is as good as the slot's span now, and as that
  // course at its end. True if it stays.
  bool keep_or_turn(const SpanOnCourse& went, const std::optional<SpanOnCourse>& goes,
                    const Rates& rates, DelayedSlot& slot) const {
    const Duration left{went.course.*lasts};
    if (goes && !better(slot.slot.estimate.span, goes->span) &&
        (left == 0ns || !better(went.at(left, rates), goes->at(left, rates)))) {
      follow(*goes, slot);
      return false;
    }
    if (left > 0ns) follow(went, slot);
    return left > 0ns;
  }
};
constexpr std::array kSides{
    Side{1, &Span::earliest, &Undelayed::earliest_age, &RateRange::slow, &Course::earliest_lasts},
    Side{-1, &Span::latest, &Undelayed::latest_age, &RateRange::fast, &Course::latest_lasts}};

// Delayed time by a trail, from the slot's instant on. Nothing unless it fits what is `offered`.
std::optional<SpanOnCourse> course_of(const std::optional<Trail>& trail, const Slot& slot,
                                      const Span& offered, const Rates& rates) {
  if (!trail) return std::nullopt;
  const Duration since = slot.estimate.as_of - trail->as_of;
  if (since < 0ns || since > kDelay) return std::nullopt;
  const SpanOnCourse goes = trail->delayed(slot.era, rates).after(since, rates);
  if (intersect(goes.span, offered).crossed()) return std::nullopt;
  return goes;
}

// When the estimate's own edge becomes as good as the older one that the slot holds. It narrows for
// longer than that one, so it stays as good.
LocalTime handover_of(const Side& side, const DelayedSlot& slot, const Undelayed& held) {
  const LocalTime as_of = slot.slot.estimate.as_of;
  if (held.*side.age == 0ns) return kNever;
  const Span later = slot.offered_at(as_of + kLater);
  const Span read_later = slot.at(as_of + kLater);
  // If the agent has let its other edge give way, the next slot needs this gain to pay for that.
  if (intersect(later, read_later.padded(kRounding)) != later ||
      !side.better(later.padded(width(read_later) / kLeastGainOneIn), read_later))
    return kNever;
  const auto ages = std::views::iota(int64_t{0}, kLater / 1ms);
  const auto overtaken = std::ranges::partition_point(ages, [&](int64_t ms) {
    return side.better(held.delayed(ms * 1ms, ms * 1ms), slot.offered_at(as_of + ms * 1ms));
  });
  return as_of + (overtaken - ages.begin()) * 1ms;
}

// What takes a leased slot's place. If the agent is late, readers have fallen back on the base
// estimate alone, and the chain's slot may be wider than that for want of a handover.
DelayedSlot no_wider_than_fallback(const DelayedSlot& base, LocalTime now) {
  const DelayedSlot fallback = DelayedSlot::of(base.undelayed(), {});
  const LocalTime at = std::min(now, base.slot.estimate.as_of + kLater);
  return width(fallback.at(at)) < width(base.at(at)) ? fallback : base;
}

}  // namespace

bool reasonable(const Span& span) {
  return span.earliest >= ClusterTime{-kLargestDuration} &&
         span.latest <= ClusterTime{kLargestDuration} && !span.crossed() &&
         span.latest - span.earliest <= kLongestElapsed;
}

bool reasonable(const Undelayed& held) {
  const auto small = [](Duration age) { return age >= -24h && age <= 24h; };
  const auto [lower, higher] = std::minmax(held.edges.earliest, held.edges.latest);
  return small(held.earliest_age) && small(held.latest_age) && reasonable(Span{lower, higher}) &&
         usable(held.real_per_tick) && usable(held.cluster_per_real);
}

bool reasonable(const Course& course) {
  return std::min(course.earliest_lasts, course.latest_lasts) >= 0 && usable(course.per_tick);
}

bool Slot::valid() const {
  const LocalTime as_of = estimate.as_of;
  return baseline.valid() && era.valid() && era.refuse <= kLargestDuration &&
         as_of >= LocalTime{-kLargestTicks} && as_of <= LocalTime{kLargestTicks} &&
         reasonable(estimate.span) && usable(per_tick);
}

DelayedSlot DelayedSlot::of(const Slot& undelayed, const DelayedSlot& last,
                            const std::optional<Trail>& trail) {
  if (undelayed.era.id == 0) return {undelayed};
  const auto& [now, estimate, basis] = undelayed.estimate;
  const Rates rates = undelayed.era.rates();
  const Undelayed news(estimate, rates);
  const Span offered = news.delayed(0ns, 0ns);
  DelayedSlot next{undelayed, news, estimate};
  next.slot.estimate.span = offered;
  const auto goes = course_of(trail, undelayed, offered, rates);
  DelayedSlot fresh = next;
  for (const Side& side : kSides) {
    if (goes && side.better(goes->span, offered)) side.follow(*goes, fresh);
  }
  const auto was_held = aged_to(undelayed, last);
  if (!was_held || estimate.half_width() > was_held->half_width() + kRounding) return fresh;
  const Span was_read = last.at(now);
  if (intersect(was_read, fresh.slot.estimate.span).crossed()) return fresh;

  const Duration since = now - last.slot.estimate.as_of;
  Undelayed old = *last.held;
  old.earliest_age += since;
  old.latest_age += since;
  const SpanOnCourse went = SpanOnCourse{last.slot.estimate.span, last.course}.after(since, rates);
  const Span both = intersect(was_read, offered);
  const Span later = news.delayed(kLater, kLater);
  const Span was_later = last.at(now + kLater);
  Span& span = next.slot.estimate.span;

  if (intersect(later, was_later.padded(kRounding)) != later) {
    // The agent has let an edge give way, in case its counter slipped, and so must readers. `room`
    // is the width from which a span can widen for ever and stay within the last slot's.
    const Duration room = width(was_later) - width(aged({}, kLater, kLater, rates));
    constexpr Duration kOneAging = 8ns;  // `room` has been rounded in one step only
    if (width(both) <= room + kOneAging) {
      span = intersect(offered, {std::min(both.earliest, both.latest - room),
                                 std::max(both.latest, both.earliest + room)});
    } else {
      // The news is too little to pay for that, until the last slot has stopped narrowing.
      span = was_read;
      next.held = old;
      for (const Side& side : kSides) {
        if (went.course.*side.lasts > 0) side.follow(went, next);
      }
    }
    return next;
  }

  span = both;
  const Span kept = old.delayed(0ns, 0ns);
  for (const Side& side : kSides) {
    const bool stays = side.keep_or_turn(went, goes, rates, next);
    // An edge that is still narrowing stays, unless the new one is better from the start. A span
    // that stays on its course can't take over from one that is spent.
    if ((stays || !old.spent(old.*side.age)) && side.better(kept, offered)) {
      next.held->edges.*side.edge = old.edges.*side.edge;
      (*next.held).*side.age = old.*side.age;
    }
  }
  return next;
}

// A slot of the base span can take no edge from the leased one, so its reads may be the wider for a
// while.
bool SlotChain::outlasts_lease(const DelayedSlot& base) {
  HeldLease& lease = lease_.value();
  const Slot plain = base.undelayed();
  const auto old = aged_to(plain, slot_);
  if (!old || !serves_hosts(*old, lease.expiry) || intersect(*old, base.estimate).crossed())
    return false;
  const LocalTime now = plain.estimate.as_of;
  const auto wider_at = [&](LocalTime at) { return width(base.at(at)) > width(slot_.at(at)); };
  // An estimate that was already there is from some time ago, and shows nothing of present reads.
  if (lease.base != plain.estimate && !wider_at(now) && !wider_at(now + kDelay)) return false;
  slot_.slot.baseline = plain.baseline;
  lease.base = plain.estimate;
  base_ = std::make_shared<const DelayedSlot>(base);
  lapses_ = now + (lease.expiry - kLeaseNotice - old->latest);
  return true;
}

void SlotChain::advance(const Slot& undelayed, bool doubted, Duration raised,
                        const std::optional<Trail>& trail, const std::optional<HeldLease>& lease) {
  const Duration more = raised - std::exchange(raised_, raised);
  raise_upper_edges(slot_, more);
  lapses_ = kNever;
  if (doubted) slot_ = {};
  // A leased span is of its scope's time for as long as it is live, whatever era the cluster
  // begins.
  if (lease_ && slot_.held && undelayed.era.id != 0) slot_.slot.era.id = undelayed.era.id;
  if (lease_ || lease) {
    DelayedSlot last_base = lease_ ? DelayedSlot{} : slot_;
    if (const auto kept = std::exchange(base_, nullptr); kept && !doubted) {
      last_base = *kept;
      raise_upper_edges(last_base, more);
      // After a lapse the estimate is seconds old, and only the baseline tells the present.
      const LocalTime now = std::max(undelayed.estimate.as_of, undelayed.baseline.reading.counter);
      if (aged_to(undelayed, last_base)) last_base = no_wider_than_fallback(last_base, now);
    }
    if (!lease && outlasts_lease(DelayedSlot::of(undelayed, last_base, trail))) return;
    if (lease && lease->base) {
      Slot base = undelayed;
      base.estimate = *lease->base;
      base_ = std::make_shared<const DelayedSlot>(DelayedSlot::of(base, last_base));
    }
    // Leased edges pass only into a leased slot, and only while they are live.
    const auto old = aged_to(undelayed, slot_);
    if (lease_ && (!lease || !old || !is_live(*old, lease_->expiry))) slot_ = last_base;
    lease_ = lease;
  }
  slot_ = DelayedSlot::of(undelayed, slot_, trail);
  plan_handovers();
}

void SlotChain::plan_handovers() {
  for (size_t n = 0; n < kSides.size(); ++n)
    handovers_.at(n) = slot_.held ? handover_of(kSides.at(n), slot_, *slot_.held) : kNever;
}

bool SlotChain::hand_over(LocalTime now) {
  if (now < next_handover() || !slot_.held) return false;
  if (now >= lapses_) {
    slot_ = no_wider_than_fallback(*std::exchange(base_, nullptr), now);
    lease_.reset();
    lapses_ = kNever;
    plan_handovers();
    return true;
  }
  for (size_t n = 0; n < kSides.size(); ++n) {
    if (now < handovers_.at(n)) continue;
    const Side& side = kSides.at(n);
    slot_.held->edges.*side.edge = slot_.estimate.*side.edge;
    (*slot_.held).*side.age = 0ns;
    handovers_.at(n) = kNever;
  }
  return true;
}

Slot DelayedSlot::undelayed() const {
  Slot plain = slot;
  if (held) plain.estimate.span = estimate;
  return plain;
}

// From kLater on, reads widen steadily, so a width stands for an age. Whatever else raises a read's
// upper edge widens it far more than age does. The limit is never the era's own, so an agent of
// 0.6.0 that takes over the page leaves this slot alone.
DelayedSlot DelayedSlot::until(ClusterTime expiry) const {
  const LocalTime later = slot.estimate.as_of + kLater;
  const ClusterTime latest =
      std::max(at(later).latest, estimate.latest + slot.per_tick.most(kLater));
  const Duration room =
      std::min<Duration>(expiry - kAcrossAResume - latest - kReadMargin - kRounding, 1h);
  DelayedSlot limited = *this;
  limited.slot.era.refuse = 0ns;
  if (room < 0ns) return limited;
  const LocalTime last = later + room - (slot.per_tick.most(room) - room);
  const Duration width = intersect(at(last), offered_at(last)).half_width();
  limited.slot.era.refuse =
      std::max(std::min(width + kReadMargin, slot.era.refuse) - kRounding, 0ns);
  return limited;
}

DelayedSlot DelayedSlot::with_base(const Estimate& base) const {
  Slot other = slot;
  other.estimate = base;
  return of(other, {});
}

Span DelayedSlot::offered_at(LocalTime counter) const {
  if (!held) return at(counter);
  Undelayed news = *held;
  news.edges = estimate;
  news.earliest_age = news.latest_age = counter - slot.estimate.as_of;
  return news.delayed(0ns, 0ns);
}

Span DelayedSlot::at(LocalTime counter) const {
  const Duration since = counter - slot.estimate.as_of;
  return SlotSpans(slot.estimate.span, slot.per_tick, held, since, since, course).both();
}

}  // namespace sc
