#include "server/gauge.h"

#include <algorithm>
#include <limits>

#include "base/planted.h"

namespace sc {
namespace {

// A new peer knows nothing of the time before, so those that do must have their turn first.
constexpr uint8_t kExchangesOfAJudge = 4;
// For this long it takes over what the others still hold back. More than that would compound.
constexpr uint8_t kExchangesOfAnHeir = 8;
// A peer that returns is worth more than a new one, which has to guess what is owed.
constexpr int kRoundsRemembered = 600;
constexpr int kFewRounds = 4;
constexpr size_t kMostLeads = 24;

bool judges(const Lead& lead, LocalTime from) {
  return lead.asked() >= from && lead.exchanges() >= kExchangesOfAJudge;
}

}  // namespace

std::optional<Slip> Gauge::add(const Link& exchange, Duration period, const Rates& rates) {
  const LocalTime asked = exchange.out.sent;
  const LocalTime known = complete_.value_or(asked);
  std::erase_if(leads_, [&](const Lead& lead) {
    // A judge is kept through a gap of this server's own, which it can then account for.
    return lead.exchanges() >= kExchangesOfAJudge
               ? known - lead.asked() > kRoundsRemembered * period
               : asked - lead.asked() > kFewRounds * period;
  });
  const auto lead = std::ranges::find(leads_, exchange.peer, &Lead::peer);
  if (lead == leads_.end()) {
    if (leads_.empty()) uncharged_ = owed_ = {};
    if (leads_.size() >= kMostLeads)
      leads_.erase(std::ranges::min_element(leads_, {}, &Lead::asked));
    leads_.emplace_back(exchange).inherit(owed_);
    return Slip{};
  }
  if (asked < lead->asked()) return Slip{};  // overtaken
  lead->add(exchange, rates);
  if (lead->exchanges() <= kExchangesOfAnHeir) lead->inherit(owed_);

  // This reaches back to the round before, whose peers may be about to answer again.
  const LocalTime from = asked - period * 7 / 4;
  LocalTime oldest = kNever;
  for (const Lead& each : leads_) {
    if (judges(each, from)) oldest = std::min(oldest, each.asked());
  }
  if (oldest != kNever) complete_ = std::max(known, oldest);
  const Duration parted = rates.parting(complete_.value_or(known) - known);
  allowance_ += parted * 5 / 4;
  const Movement leapt = seconded_leap(from);
  const Movement crept = due(from, leapt);
  // What is left of a microsecond falls due later.
  const int64_t gained = slip_.gained_us + (leapt.ahead + crept.ahead) / 1us;
  const int64_t lost = slip_.lost_us + (leapt.behind + crept.behind) / 1us;
  if (std::max(gained, lost) > std::numeric_limits<uint32_t>::max()) return std::nullopt;
  const Slip total{static_cast<uint32_t>(gained), static_cast<uint32_t>(lost)};
  const Slip more = total.since(slip_);
  slip_ = total;
  const Duration spent = std::max(more.gained() - leapt.ahead, more.lost() - leapt.behind);
  const Duration saved_at_most = rates.parting(kFewRounds * period) + 1us;
  allowance_ = std::min(allowance_ - std::max(spent, 0ns), saved_at_most);

  for (Lead& each : leads_) each.charge(more);
  forgive(period / 4);
  take_stock(from, parted, more);
  return more;
}

void Gauge::take_stock(LocalTime from, Duration parted, const Slip& charged) {
  uncharged_ = least_of_judges(from, &Lead::at_most).value_or(uncharged_);
  owed_ = {std::clamp(owed_.ahead + parted - charged.gained(), 0ns, uncharged_.ahead),
           std::clamp(owed_.behind + parted - charged.lost(), 0ns, uncharged_.behind)};
}

// If this counter is wrong then every peer's is right, so the one that it moved least against
// counts.
std::optional<Movement> Gauge::least_of_judges(LocalTime from,
                                               Movement (Lead::*measure)() const) const {
  std::optional<Movement> least;
  for (const Lead& lead : leads_) {
    if (!judges(lead, from)) continue;
    const Movement moved = (lead.*measure)();
    least = Movement{std::min(least.value_or(moved).ahead, moved.ahead),
                     std::min(least.value_or(moved).behind, moved.behind)};
  }
  return least;
}

// Two peers are enough to corroborate an instant, so a leap can't wait for the third.
Movement Gauge::seconded_leap(LocalTime from) const {
  Movement first;
  Movement second;
  for (const Lead& lead : leads_) {
    if (lead.asked() < from) continue;
    const Movement leapt = leap(lead.peer());
    second = {std::max(second.ahead, std::min(first.ahead, leapt.ahead)),
              std::max(second.behind, std::min(first.behind, leapt.behind))};
    first = {std::max(first.ahead, leapt.ahead), std::max(first.behind, leapt.behind)};
  }
  return second;
}

// The movement besides the leap. It is charged little faster than it can arise, which steering can
// make up for: a round trip's worth may come to light at once, when the fastest peer leaves.
Movement Gauge::due(LocalTime from, const Movement& leapt) const {
  const auto moved = least_of_judges(from, &Lead::moved);
  if (!moved || planted("slow-slip-ignored")) return {};
  return {std::clamp(moved->ahead - leapt.ahead, 0ns, allowance_),
          std::clamp(moved->behind - leapt.behind, 0ns, allowance_)};
}

// Or all that this counter ever gained on a slow peer would fall due when a fast one leaves.
void Gauge::forgive(Duration same_round) {
  for (const Lead& judge : leads_) {
    for (Lead& lead : leads_) {
      if (judges(judge, lead.asked() - same_round) && judge.asked() <= lead.asked() + same_round) {
        lead.forgive_beyond(judge.at_most());
      }
    }
  }
}

Slip Gauge::unsure() const {
  const auto beyond_margin = [](Duration lack) {
    return static_cast<uint32_t>(std::clamp<Duration>(lack - kReadMargin, 0ns, 1s) / 1us);
  };
  return leads_.empty() ? Slip{}
                        : Slip{beyond_margin(uncharged_.ahead), beyond_margin(uncharged_.behind)};
}

Unseen Gauge::completed(Unseen unseen, LocalTime now, const Rates& rates) const {
  if (!complete_ || leads_.empty()) return unseen;
  const Duration since = rates.parting(std::max(now - *complete_, 0ns));
  unseen.uncharged = {uncharged_.ahead + since, uncharged_.behind + since};
  unseen.fastest = std::ranges::min(leads_, {}, &Lead::fastest).fastest();
  return unseen;
}

void Gauge::waive(LocalTime until, Duration period) {
  if (complete_) complete_ = std::max(*complete_, until);
  const auto gone = [&](const Lead& lead) { return until - lead.asked() > kFewRounds * period; };
  if (std::ranges::all_of(leads_, gone)) leads_.clear();
}

Movement Gauge::leap(OscillatorId peer) const {
  const auto lead = std::ranges::find(leads_, peer, &Lead::peer);
  if (lead == leads_.end() || planted("small-leap-ignored")) return {};
  return {std::max(lead->leapt().ahead, 0ns), std::max(lead->leapt().behind, 0ns)};
}

}  // namespace sc
