#include "common/time/best_edges.h"

#include <array>

#include "common/time/exchange.h"

namespace sc {

Estimate BestEdges::add(uint64_t source, const Estimate& news, const Estimate& held,
                        const Rates& rates) {
  Estimate result = held;
  for (Best* best : {&lower_, &upper_}) {
    if (std::chrono::abs(news.as_of - best->said.as_of) > kMemory) *best = {};
    if (best->source != 0 && best->source != source) {
      result = narrowed(result, outvoted(std::array{best->said, news}, news.as_of, rates), rates);
    }
    const Span before = best->said.at(news.as_of, rates);
    const bool better =
        best == &lower_ ? news.span.earliest >= before.earliest : news.span.latest <= before.latest;
    if (best->source == 0 || better) *best = {source, news};
  }
  return result;
}

Span BestEdges::best(Span held, LocalTime now, const Rates& rates) const {
  for (const Best* best : {&lower_, &upper_}) {
    if (best->source != 0 && std::chrono::abs(now - best->said.as_of) < kMemory)
      held = intersect(held, best->said.at(now, rates));
  }
  return held;
}

void BestEdges::forget(uint64_t source) {
  for (Best* best : {&lower_, &upper_}) {
    if (best->source == source) *best = {};
  }
}

}  // namespace sc
