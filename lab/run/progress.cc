#include "run/progress.h"

#include "run/true_clock.h"

namespace sc::lab {

Progress::Progress() : started_(true_now()), last_line_(started_) {}

void Progress::on_start_up(const std::string& progress) {
  if (true_now() - last_line_ < 2s) return;
  last_line_ = true_now();
  fmt::print(stderr, "starting: {}\n", progress);
}

void Progress::on_begin(const Testbed& testbed, const Stampers& /*stampers*/) {
  if (testbed.scenario().duration > 5min) every_ = 30s;
  fmt::print(stderr, "all {} hosts have a reading, after {:.1f} s\n", testbed.hosts(),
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
