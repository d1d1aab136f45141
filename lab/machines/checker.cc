#include "machines/checker.h"

namespace sc::lab {

MachineChecker::MachineChecker(const Era& era) : loose_era_(era) {
  loose_era_.oscillator_ppm = 2 * era.oscillator_ppm + 1;
}

void MachineChecker::on_read(Duration began, Duration ended, const std::optional<Span>& span) {
  if (!span) {
    ++refusals_;
    return;
  }
  widths_.add(span->half_width());
  if (span->latest < highest_) ++record_.order_violations;
  if (const auto heard = std::exchange(just_heard_, std::nullopt)) {
    record_.chain_slack = std::min(record_.chain_slack, span->latest - *heard);
  }
  highest_ = std::max(highest_, span->earliest);
  // The clock was read somewhere in the call, so only a lower edge from before it holds at its
  // start.
  const Span at_start{span->earliest - (ended - began) * 11 / 10, span->latest};
  if (rates_.add(loose_era_, RealTime{began}, at_start, 0)) ++record_.rate_violations;
}

void MachineChecker::on_chain(ClusterTime highest) {
  ++record_.chains;
  just_heard_ = std::max(just_heard_.value_or(highest), highest);
  highest_ = std::max(highest_, highest);
}

void MachineChecker::end_second(uint64_t requests) {
  MachineRecord::Second second{.refusals = std::exchange(refusals_, 0), .requests = requests};
  widths_.each([&](Duration top, uint64_t reads) {
    second.steps.push_back(
        {static_cast<uint32_t>(std::min<Duration>(top, 4s).count()), static_cast<uint32_t>(reads)});
  });
  widths_.clear();
  record_.seconds.push_back(std::move(second));
}

}  // namespace sc::lab
