#include "machines/checker.h"

namespace sc::lab {
namespace {

std::vector<Step> take_steps(Histogram& histogram) {
  std::vector<Step> steps;
  histogram.each([&](Duration top, uint64_t count) {
    steps.push_back(
        {static_cast<uint32_t>(std::min<Duration>(top, 4s).count()), static_cast<uint32_t>(count)});
  });
  histogram.clear();
  return steps;
}

}  // namespace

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

void MachineChecker::on_commit_wait(ClusterTime stamp, Duration took) {
  highest_ = std::max(highest_, stamp + 1ns);
  commit_waits_.add(took);
}

void MachineChecker::end_second() {
  record_.seconds.push_back(
      {take_steps(widths_), take_steps(commit_waits_), std::exchange(refusals_, 0)});
}

}  // namespace sc::lab
