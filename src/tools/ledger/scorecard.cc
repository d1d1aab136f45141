#include "tools/ledger/scorecard.h"

#include <algorithm>
#include <ranges>

namespace sc::ledger {

void Scorecard::add_claim(Ruling ruling, const Stamp* first, const Stamp& second) {
  Kind& kind = kinds_[static_cast<size_t>(ruling.verdict)];
  ++kind.count;
  if (ruling.verdict == Verdict::proved || most_examples_ == 0) return;
  const Rank rank{second.place, first ? std::optional(first->place) : std::nullopt};
  if (kind.kept.size() == most_examples_ && rank >= kind.kept.rbegin()->first) return;
  kind.kept.emplace(rank, Pair{ruling, first ? std::optional(*first) : std::nullopt, second});
  trim(kind);
}

void Scorecard::add_neighbours(const Stamp* first, const Stamp& second) {
  ++neighbours_.pairs;
  if (first == nullptr) return;
  const auto [verdict, scope] = judge(*first, second);
  if (verdict == Verdict::proved) ++neighbours_.proved[*scope];
}

void Scorecard::add(const Scorecard& other) {
  for (size_t i = 0; i < kinds_.size(); ++i) {
    Kind& kind = kinds_[i];
    kind.count += other.kinds_[i].count;
    kind.kept.insert(other.kinds_[i].kept.begin(), other.kinds_[i].kept.end());
    trim(kind);
  }
  neighbours_.pairs += other.neighbours_.pairs;
  for (const Scope scope : kScopes) neighbours_.proved[scope] += other.neighbours_.proved[scope];
}

std::vector<Scorecard::Pair> Scorecard::examples() const {
  std::vector<Pair> pairs;
  for (const Kind& kind : std::views::reverse(kinds_))
    for (const auto& [rank, pair] : kind.kept) pairs.push_back(pair);
  return pairs;
}

void Scorecard::trim(Kind& kind) const {
  while (kind.kept.size() > most_examples_) kind.kept.erase(std::prev(kind.kept.end()));
}

void Chain::add(const Stamp& stamp, Scorecard& score) {
  Ruling worst{Verdict::proved};
  const Stamp* worst_with = &previous_;
  for (const Group& group : groups_) {
    const auto hardest = [&](Scope scope) -> const Stamp& {
      const auto& [starts_last, ends_last] = group.extremes[scope];
      return stamp.end(scope) < starts_last.start(scope) ? starts_last : ends_last;
    };
    const Ruling ruling = judge_in_shared_scopes(group.origin, stamp.origin, [&](Scope scope) {
      return judge(hardest(scope), stamp, scope);
    });
    if (ruling.verdict <= worst.verdict) continue;
    worst = ruling;
    worst_with = ruling.scope ? &hardest(*ruling.scope) : &group.extremes.cluster().ends_last;
  }
  if (!groups_.empty()) {
    score.add_claim(worst, worst_with, stamp);
    score.add_neighbours(&previous_, stamp);
  }
  remember(stamp);
}

void Chain::remember(const Stamp& stamp) {
  previous_ = stamp;
  const auto group = std::ranges::find(groups_, stamp.origin, &Group::origin);
  if (group == groups_.end()) {
    groups_.push_back({stamp.origin});
    groups_.back().extremes.all.fill({stamp, stamp});
    return;
  }
  for (const Scope scope : kScopes) {
    if (stamp.origin[scope] == 0) continue;
    auto& [starts_last, ends_last] = group->extremes[scope];
    if (stamp.start(scope) >= starts_last.start(scope)) starts_last = stamp;
    if (stamp.end(scope) >= ends_last.end(scope)) ends_last = stamp;
  }
}

}  // namespace sc::ledger
