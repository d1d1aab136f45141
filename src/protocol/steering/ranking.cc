#include "protocol/steering/ranking.h"

#include <algorithm>
#include <map>

#include "protocol/steering/verdicts.h"

namespace sc {
namespace {

// The two that a host needs, and one to outvote a liar.
constexpr size_t kLeadersPerSite = 3;

struct Merit {
  bool pays = false;
  bool unfavoured = false;
  bool extra = false;
  Duration round_trip{};  // the mean, to all others
  size_t index = 0;

  auto operator<=>(const Merit&) const = default;
};

}  // namespace

Ranking rank(Group& group, const Evidence& evidence) {
  std::vector<Merit> merits;
  for (const Candidate& one : group) {
    merits.push_back({.pays = !shares_distance(one.fitness),
                      .unfavoured = !evidence.topology().favours(one.report->site),
                      .round_trip = mean_round_trip(one, group, evidence),
                      .index = merits.size()});
  }
  std::ranges::sort(merits);
  std::map<SiteId, size_t> seen;
  for (Merit& merit : merits)
    merit.extra = ++seen[group[merit.index].report->site] > kLeadersPerSite;
  std::ranges::sort(merits);

  Ranking ranking;
  Group sorted;
  for (const Merit& merit : merits) {
    sorted.push_back(group[merit.index]);
    std::vector<Duration>& row = ranking.room.emplace_back();
    for (const Merit& high : merits)
      row.push_back(room(evidence, sorted.back().index, group[high.index].index).value_or(0ns));
    ranking.quick += merit.pays ? 0 : 1;
    ranking.leading +=
        !merit.pays && !merit.extra && merit.unfavoured == merits.front().unfavoured ? 1 : 0;
  }
  group = std::move(sorted);
  return ranking;
}

}  // namespace sc
