#include "tools/ledger/scorecard.h"

#include <algorithm>
#include <ranges>

namespace sc::ledger {

void Scorecard::add_claim(Verdict verdict, const Stamp* first, const Stamp& second) {
  Kind& kind = kinds_[static_cast<size_t>(verdict)];
  ++kind.count;
  if (verdict == Verdict::proved || most_examples_ == 0) return;
  const Rank rank{second.place, first ? std::optional(first->place) : std::nullopt};
  if (kind.kept.size() == most_examples_ && rank >= kind.kept.rbegin()->first) return;
  kind.kept.emplace(rank, Pair(first ? std::optional(*first) : std::nullopt, second));
  trim(kind);
}

void Scorecard::add_neighbours(const Stamp* first, const Stamp& second) {
  ++neighbours_.pairs;
  const auto scope = first ? narrowest_shared(first->origin, second.origin) : std::nullopt;
  if (scope && judge(first->spans[*scope], second.spans[*scope]) == Verdict::proved)
    ++neighbours_.proved[*scope];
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
  Verdict worst = Verdict::proved;
  const Stamp* worst_with = &previous_;
  for (const Group& group : groups_) {
    const auto scope = narrowest_shared(group.origin, stamp.origin);
    const Stamp* earlier = nullptr;
    Verdict verdict = Verdict::unrelated;
    if (scope) {
      const auto& [starts_last, ends_last] = group.extremes[*scope];
      const Edges& span = stamp.spans[*scope];
      earlier = span.latest < starts_last.spans[*scope].earliest ? &starts_last : &ends_last;
      verdict = judge(earlier->spans[*scope], span);
    }
    if (verdict <= worst) continue;
    worst = verdict;
    worst_with = scope ? earlier : &group.extremes.cluster().ends_last;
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
    const Edges& span = stamp.spans[scope];
    if (span.earliest >= starts_last.spans[scope].earliest) starts_last = stamp;
    if (span.latest >= ends_last.spans[scope].latest) ends_last = stamp;
  }
}

}  // namespace sc::ledger
