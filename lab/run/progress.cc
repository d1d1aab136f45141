#include "run/progress.h"

#include "run/true_clock.h"

namespace sc::lab {

Progress::Progress() : started_(true_now()), last_line_(started_) {}

void Progress::on_plan(const Testbed& testbed) {
  constexpr size_t kHostsPerCore = 2000;  // in packs, with their share of the servers' work
  const size_t fitting = kHostsPerCore * std::max(testbed.placement().cores() - 1, 1U);
  if (testbed.hosts() <= fitting) return;
  fmt::print(stderr, "{} hosts will probably overload {} cores; --scale {:.2g} would fit\n",
             testbed.hosts(), testbed.placement().cores(),
             static_cast<double>(fitting) / static_cast<double>(testbed.hosts()) / 2);
}

void Progress::on_start_up(const std::string& progress) {
  if (true_now() - last_line_ < 2s) return;
  last_line_ = true_now();
  fmt::print(stderr, "starting: {}\n", progress);
}

void Progress::on_begin(const Testbed& testbed, const Stampers& /*stampers*/) {
  if (testbed.scenario().duration > 5min) every_ = 30s;
  fmt::print(stderr, "all {} hosts have a reading, after {:.1f} s\n", testbed.all_hosts(),
             to_seconds(true_now() - started_));
}

void Progress::on_second(RunTime now, const Judge& judge) {
  if (now % every_ == 0s) fmt::print(stderr, "{}\n", judge.progress(now));
}

void Progress::on_strike(const Strike& strike) {
  fmt::print(stderr, "  {:.2f} s: {}{}\n", to_seconds(strike.ended.value_or(strike.began)),
             strike.ended ? "end of " : "", strike.text);
}

}  // namespace sc::lab
