#include "common/time/margin_list.h"

#include <algorithm>
#include <ranges>

namespace sc {
namespace {

using Steps = std::vector<MarginList::Step>;

// Makes a step end at that time, and returns the index of the next. Past the list's end, the new
// step has `margin`.
size_t split(Steps& steps, ClusterTime at, Duration margin) {
  auto step = std::ranges::lower_bound(steps, at, {}, &MarginList::Step::until);
  if (step == steps.end() || step->until != at)
    step = steps.insert(step, {at, step == steps.end() ? margin : step->margin});
  return static_cast<size_t>(step - steps.begin()) + 1;
}

// Joins that step and the next, under the higher margin.
void join(Steps& steps, size_t first) {
  steps[first + 1].margin = std::max(steps[first].margin, steps[first + 1].margin);
  steps.erase(steps.begin() + static_cast<ptrdiff_t>(first));
}

// The proofs that joining would lose. Recent times count for more, since ledgers are checked soon.
double cost_of_joining(const MarginList& list, size_t first) {
  const Steps& steps = list.steps;
  const size_t raised = steps[first].margin < steps[first + 1].margin ? first : first + 1;
  const std::chrono::duration<double> length =
      steps[raised].until - (raised == 0 ? list.since : steps[raised - 1].until);
  const Duration rise = std::chrono::abs(steps[first].margin - steps[first + 1].margin);
  return static_cast<double>(rise.count()) *
         (length / (steps.back().until - steps[raised].until + 1s));
}

}  // namespace

void MarginList::raise(const Span& time, Duration margin) {
  since = steps.empty() ? time.earliest : std::min(since, time.earliest);
  const size_t first = time.earliest > since ? split(steps, time.earliest, margin) : 0;
  const size_t last = split(steps, time.latest, margin);
  for (size_t i = first; i < last; ++i) steps[i].margin = std::max(steps[i].margin, margin);

  for (size_t i = steps.size() - 1; i > 0; --i) {
    if (steps[i - 1].margin == steps[i].margin) join(steps, i - 1);
  }
  // The last step is spared, since it is short only because it has just begun.
  while (steps.size() > kMostSteps) {
    join(steps, std::ranges::min(std::views::iota(size_t{0}, steps.size() - 2), {},
                                 [this](size_t i) { return cost_of_joining(*this, i); }));
  }
}

}  // namespace sc
