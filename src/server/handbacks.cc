#include "server/handbacks.h"

#include <algorithm>

#include "steering/frame.h"
#include "time/exchange.h"

namespace sc {
namespace {

constexpr size_t kEnoughHosts = 15;
constexpr size_t kFewestMasked = 3;
constexpr Duration kWaitForMany = 400ms;
constexpr Duration kWaitForAny = 1s;

}  // namespace

void Handbacks::add(const Handback& handback, const Instant& now, LocalTime not_before) {
  if (!handback.echo || handback.era.id == 0 || handback.era.id < era_.id) return;
  const Handback::Echo& echo = *handback.echo;
  if (echo.replied.oscillator != now.oscillator || handback.received.oscillator != now.oscillator ||
      echo.replied.ticks < not_before || echo.replied.ticks > handback.received.ticks ||
      !plausible(handback.span) || !plausible(echo.latest_at_receipt) ||
      !plausible(handback.basis)) {
    return;
  }
  if (handback.era != era_) entries_.clear();
  era_ = handback.era;
  if (entries_.empty()) first_ = now.ticks;
  const Estimate estimate = learn({echo.latest_at_receipt, handback.span.earliest, handback.basis},
                                  echo.replied.ticks, handback.received.ticks, 0ns, era_.rates());
  const auto known = std::ranges::find(entries_, handback.host, &Entry::host);
  if (known != entries_.end()) {
    known->estimate = estimate;
  } else if (entries_.size() < kEnoughHosts) {
    entries_.push_back({handback.host, estimate});
  }
}

std::optional<Handbacks::Agreed> Handbacks::take(LocalTime now, bool desperate) {
  const size_t count = entries_.size();
  const bool ready = count >= kEnoughHosts ||
                     (count >= kFewestMasked && now - first_ >= kWaitForMany) ||
                     (count > 0 && desperate && now - first_ >= kWaitForAny);
  if (!ready) return std::nullopt;

  const Rates rates = era_.rates();
  std::vector<ClusterTime> lows;
  std::vector<ClusterTime> highs;
  ClusterTime basis = ClusterTime::min();
  for (const Entry& entry : entries_) {
    const Span span = entry.estimate.at(now, rates);
    lows.push_back(span.earliest);
    highs.push_back(span.latest);
    basis = std::max(basis, entry.estimate.basis);
  }
  entries_.clear();
  std::ranges::sort(lows, std::greater{});
  std::ranges::sort(highs);
  const Span median{lows[count / 2], highs[count / 2]};
  if (median.crossed()) return std::nullopt;
  return Agreed{era_, {now, median, basis}};
}

}  // namespace sc
