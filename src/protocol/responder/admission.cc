#include "protocol/responder/admission.h"

#include <algorithm>
#include <set>
#include <utility>

namespace sc {

std::optional<std::vector<Ticket>> Admission::review(const Service& service, const ServerKeys& keys,
                                                     const Instant& now) {
  now_ = now.ticks;
  for (const Scope scope : kScopes) {
    std::optional<int64_t> period;
    const auto& estimate = service.times[scope].estimate;
    if (estimate && service.oscillator == now.oscillator) {
      const Span span = estimate->at(now.ticks, service.era_of(scope).rates());
      period = ticket_period(span.center());
    }
    changed_ |= std::exchange(periods_[scope], period) != period;
  }
  if (!std::exchange(changed_, false) || last_used_.empty()) return std::nullopt;

  if (last_used_.size() == kMostKeys)
    std::erase_if(last_used_, [&](const auto& key) { return abs(now_ - key.second) > kIdle; });
  std::set<int64_t> good;
  for (const auto& period : periods_.all) {
    if (period) good.insert({*period - 1, *period, *period + 1});
  }
  std::vector<Ticket> tickets;
  for (const auto& [name, used] : last_used_) {
    const auto master = std::ranges::find(keys.host_master, name.generation, &Key::generation);
    if (master == keys.host_master.end()) continue;
    const Key key = derive_host_key(*master, name.id);
    for (const int64_t period : good) tickets.push_back(ticket_for(period, key.secret));
  }
  std::ranges::sort(tickets);
  return tickets;
}

}  // namespace sc
