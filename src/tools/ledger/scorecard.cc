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
  add_resolution(other.resolution_ns_);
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
      const Extremes& of = group.extremes[scope];
      return stamp.end(scope) < of.starts_last.start(scope) ? of.starts_last : of.ends_last;
    };
    const Ruling ruling = judge_in_shared_scopes(group.origin, stamp.origin, [&](Scope scope) {
      return judge(hardest(scope), stamp, scope);
    });
    score.add_resolution(resolution_of(ruling, group.origin, stamp.origin, [&](Scope scope) {
      return Edges{stamp.spans[scope].earliest,
                   group.extremes[scope].ends_last.spans[scope].latest};
    }));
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

void Chain::Extremes::add(const Stamp& stamp, Scope scope) {
  if (stamp.start(scope) >= starts_last.start(scope)) starts_last = stamp;
  if (stamp.end(scope) >= ends_last.end(scope)) ends_last = stamp;
  first_start = std::min(first_start, stamp.start(scope));
  first_end = std::min(first_end, stamp.end(scope));
}

void Chain::remember(const Stamp& stamp) {
  previous_ = stamp;
  const auto group = std::ranges::find(groups_, stamp.origin, &Group::origin);
  if (group == groups_.end()) {
    groups_.push_back({stamp.origin});
    for (const Scope scope : kScopes)
      groups_.back().extremes[scope] = {.starts_last = stamp,
                                        .ends_last = stamp,
                                        .first_start = stamp.start(scope),
                                        .first_end = stamp.end(scope)};
    return;
  }
  for (const Scope scope : kScopes)
    if (stamp.origin[scope] != 0) group->extremes[scope].add(stamp, scope);
}

void Chain::append(const Chain& later) {
  for (const Group& theirs : later.groups_) {
    const auto group = std::ranges::find(groups_, theirs.origin, &Group::origin);
    if (group == groups_.end()) {
      groups_.push_back(theirs);
      continue;
    }
    for (const Scope scope : kScopes) {
      if (theirs.origin[scope] == 0) continue;
      Extremes& a = group->extremes[scope];
      const Extremes& b = theirs.extremes[scope];
      if (b.starts_last.start(scope) >= a.starts_last.start(scope)) a.starts_last = b.starts_last;
      if (b.ends_last.end(scope) >= a.ends_last.end(scope)) a.ends_last = b.ends_last;
      a.first_start = std::min(a.first_start, b.first_start);
      a.first_end = std::min(a.first_end, b.first_end);
    }
  }
  if (!later.groups_.empty()) previous_ = later.previous_;
}

std::vector<std::pair<Origin, PerScope<Bounds>>> Chain::bounds() const {
  std::vector<std::pair<Origin, PerScope<Bounds>>> all;
  for (const Group& group : groups_) {
    PerScope<Bounds> bounds;
    for (const Scope scope : kScopes) {
      const Extremes& of = group.extremes[scope];
      bounds[scope] = {.first_start = of.first_start,
                       .first_end = of.first_end,
                       .last_start = of.starts_last.start(scope),
                       .last_end = of.ends_last.end(scope)};
    }
    all.emplace_back(group.origin, bounds);
  }
  return all;
}

void SharedChain::add(unsigned worker, uint64_t piece, std::span<const Stamp> stamps) {
  Chain own;
  for (const Stamp& stamp : stamps) own.remember(stamp);
  Chain before;
  turns_.take(piece, [&] {
    if (stamps.empty()) return;
    const size_t file = stamps[0].place.file();
    if (by_file_ && std::exchange(file_, file) != file) chain_ = {};
    before = chain_;
    chain_.append(own);
  });
  for (const Stamp& stamp : stamps) before.add(stamp, workers_[worker].score);
}

Chain SharedChain::finish(Scorecard& score) const {
  for (const Worker& worker : workers_) score.add(worker.score);
  return chain_;
}

}  // namespace sc::ledger
