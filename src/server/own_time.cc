#include "server/own_time.h"

#include <algorithm>

#include "time/exchange.h"

namespace sc {

bool OwnTime::enter(const Era& era) {
  if (era.id > era_.id) {
    forget();
    era_ = era;
    restore();
  }
  return era.id != 0 && era == era_;
}

bool OwnTime::learn(Provenance source, const Estimate& news, const WidthParts& parts) {
  const auto before = served(news.as_of);
  const Span after = before ? intersect(before->span, news.span) : news.span;
  if (after.crossed()) return false;
  auto& held = held_[static_cast<size_t>(source)];
  held = held ? narrowed(*held, news, rates_) : news;
  if (!before || after != before->span) {
    parts_ = parts;
    parts_.hop = kLargestDuration;  // whatever the source's own parts don't explain
    parts_ = this->parts(after.half_width());
  }
  return true;
}

bool OwnTime::pin(const Pin& pin, LocalTime now, Duration frame_period) {
  if (!enter(pin.era) || (pin_ && pin.horizon <= pin_->horizon)) return true;
  pin_ = pin;
  return refresh(now, frame_period);
}

bool OwnTime::refresh(LocalTime now, Duration frame_period) {
  if (!pin_) return true;
  const Pin pin = *pin_;
  const Estimate estimate = pin.estimate(now, rates_);
  const Duration usual = pin.estimate(pin.at.ticks + 2 * frame_period, rates_).span.half_width();
  const WidthParts parts{.geography = pin.span.half_width(),
                         .frame_age = usual - pin.span.half_width(),
                         .takeover = kLargestDuration};
  if (learn(Provenance::home, estimate, parts)) return true;
  forget();
  pin_ = pin;
  learn(Provenance::home, estimate, parts);
  return false;
}

void OwnTime::forget() {
  held_ = {};
  pin_.reset();
}

void OwnTime::charge(const Slip& more) {
  if (pin_) pin_->span = more.widen(pin_->span);
  for (auto& held : held_) {
    if (held) held->span = more.widen(held->span);
  }
}

void OwnTime::carry_over(const Parting& parting) {
  pin_.reset();
  for (auto& held : held_) {
    if (held) held = carried(*held, parting, rates_);
  }
}

std::optional<Estimate> OwnTime::served(LocalTime now) const {
  return combined({Provenance::home, Provenance::away, Provenance::hosts}, now);
}

std::optional<Estimate> OwnTime::readable(LocalTime now) const {
  const auto all = served(now);
  return all && all->span.half_width() <= era_.refuse ? all : std::nullopt;
}

std::optional<Estimate> OwnTime::local(LocalTime now) const {
  return combined({Provenance::home, Provenance::hosts}, now);
}

std::optional<Estimate> OwnTime::combined(std::initializer_list<Provenance> sources,
                                          LocalTime now) const {
  std::optional<Estimate> all;
  for (const Provenance source : sources) {
    const auto& held = from(source);
    if (!held) continue;
    const Estimate present{now, held->at(now, rates_), held->basis};
    all = all ? narrowed(*all, present, rates_) : present;
  }
  return all;
}

std::vector<Estimate> OwnTime::each(LocalTime at) const {
  std::vector<Estimate> estimates;
  for (const auto& held : held_) {
    if (held) estimates.push_back({at, held->at(at, rates_), held->basis});
  }
  return estimates;
}

bool OwnTime::home_is_stale(LocalTime now) const {
  const auto& home = from(Provenance::home);
  return !home || home->at(now, rates_).earliest > home->basis + 500ms;
}

WidthParts OwnTime::parts(Duration half_width) const {
  const auto take = [&half_width](Duration part) {
    const Duration taken = std::clamp(part, 0ns, std::max(half_width, 0ns));
    half_width -= taken;
    return taken;
  };
  return {take(parts_.geography), take(parts_.frame_age), take(parts_.takeover), take(parts_.hop),
          half_width};
}

}  // namespace sc
