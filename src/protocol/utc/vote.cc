#include "protocol/utc/vote.h"

#include <vector>

namespace sc {
namespace {

size_t majority_of(size_t references) { return references / 2 + 1; }

std::vector<UtcOffset> all_moved(std::span<const UtcOffset> votes, ClusterTime to,
                                 const RateRange& real_per_cluster) {
  std::vector<UtcOffset> moved(votes.begin(), votes.end());
  for (UtcOffset& vote : moved) vote = vote.moved(to, real_per_cluster);
  return moved;
}

// Votes that have a point in common all contain the highest of their lower edges.
size_t most_in_agreement(const std::vector<UtcOffset>& votes) {
  size_t most = 0;
  for (const UtcOffset& candidate : votes) {
    const UtcOffset point{candidate.at, candidate.least, candidate.least};
    const auto allows = [&](const UtcOffset& vote) { return !vote.misses(point); };
    most = std::max<size_t>(most, std::ranges::count_if(votes, allows));
  }
  return most;
}

}  // namespace

std::optional<UtcOffset> outvoted(std::span<const UtcOffset> heard, size_t references,
                                  const RateRange& real_per_cluster) {
  const size_t majority = majority_of(references);
  if (heard.size() < majority) return std::nullopt;
  std::vector<UtcOffset> votes(heard.begin(), heard.end());
  const auto by_majority = [&](auto better, auto field) {
    const auto last = votes.begin() + static_cast<ptrdiff_t>(majority - 1);
    std::ranges::nth_element(votes, last, better, field);
    return (*last).*field;
  };
  const ClusterTime at = by_majority(std::greater{}, &UtcOffset::at);
  votes = all_moved(heard, at, real_per_cluster);

  // The sound ones all contain the truth, so at least this many are wrong.
  if (votes.size() - most_in_agreement(votes) >= majority) return std::nullopt;
  return UtcOffset{.at = at,
                   .least = by_majority(std::greater{}, &UtcOffset::least),
                   .most = by_majority(std::less{}, &UtcOffset::most),
                   .leap = by_majority(std::less{}, &UtcOffset::leap)};
}

bool majority_agrees(std::span<const UtcOffset> heard, size_t references, ClusterTime at,
                     const RateRange& real_per_cluster) {
  return most_in_agreement(all_moved(heard, at, real_per_cluster)) >= majority_of(references);
}

}  // namespace sc
