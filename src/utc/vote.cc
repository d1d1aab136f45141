#include "utc/vote.h"

#include <utility>
#include <vector>

namespace sc {

std::optional<UtcOffset> outvoted(std::span<const UtcOffset> heard, size_t references,
                                  const RateRange& real_per_cluster) {
  const size_t majority = references / 2 + 1;
  if (heard.size() < majority) return std::nullopt;
  std::vector<UtcOffset> votes(heard.begin(), heard.end());
  const auto by_majority = [&](auto better, auto field) {
    const auto last = votes.begin() + static_cast<ptrdiff_t>(majority - 1);
    std::ranges::nth_element(votes, last, better, field);
    return (*last).*field;
  };
  const ClusterTime at = by_majority(std::greater{}, &UtcOffset::at);
  for (UtcOffset& vote : votes) vote = vote.moved(at, real_per_cluster);

  // The sound ones all contain the truth, and so the highest of their lower edges.
  const auto could_be_true = [&](const UtcOffset& candidate) {
    const UtcOffset point{at, candidate.least, candidate.least};
    const auto misses = [&](const UtcOffset& vote) { return vote.misses(point); };
    return std::cmp_less(std::ranges::count_if(votes, misses), majority);
  };
  if (std::ranges::none_of(votes, could_be_true)) return std::nullopt;
  return UtcOffset{at, by_majority(std::greater{}, &UtcOffset::least),
                   by_majority(std::less{}, &UtcOffset::most),
                   by_majority(std::less{}, &UtcOffset::leap)};
}

}  // namespace sc
