#include "sim/doubt_audit.h"

#include <algorithm>
#include <utility>

namespace sc::lab {

void DoubtAudit::on_start(Agent& agent, const Slot& slot, bool reboot) {
  book_ = reboot
              ? DoubtBook({.windows = book_.list().windows}, latest_, std::nullopt)
              : DoubtBook(book_.list(), latest_, tested_until(slot, Scope::cluster, last_report_));
  if (latest_.count > 0 && latest_.to == ClusterTime{kLargestDuration})
    agent.resume_doubt(Scope::cluster, last_report_.doubt);
}

void DoubtAudit::on_publish(const Slot& slot, const AgentReport& report, OscillatorId oscillator) {
  book_.enter(slot.era);
  if (std::exchange(oscillator_, oscillator) != oscillator && !report.untested) book_.begin_gap();
  latest_ = book_.latest(report.doubt, report.counts.jumps, slot.era);
  const auto span =
      slot.era.id != 0 ? std::optional(slot.estimate.span.padded(kReadMargin)) : std::nullopt;
  book_.note(latest_, span, tested_until(slot, Scope::cluster, report));
  changed_ = true;
}

// The list says nothing of the time before it is complete.
bool DoubtAudit::covers(const Span& read) const {
  const auto touches = [&](const Span& window) { return !intersect(read, window).crossed(); };
  const auto& [complete_since, windows] = book_.list();
  return !complete_since || read.earliest < *complete_since ||
         std::ranges::any_of(windows, touches) ||
         (latest_.count > 0 && touches({latest_.from, latest_.to}));
}

std::optional<Duration> DoubtAudit::conclude(const std::vector<WindowCheck::WrongRead>& more) {
  if (!std::exchange(changed_, false) && more.empty()) return std::nullopt;
  wrong_.insert(wrong_.end(), more.begin(), more.end());
  const auto missed =
      std::ranges::partition(wrong_, [this](const auto& read) { return covers(read.span); });
  if (missed.empty()) return std::nullopt;
  const Duration error = missed.front().error;
  wrong_.erase(missed.begin(), missed.end());
  return error;
}

}  // namespace sc::lab
