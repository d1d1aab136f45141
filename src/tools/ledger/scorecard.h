#pragma once

// Judges claims of order, and counts the verdicts.

#include <array>
#include <map>
#include <utility>
#include <vector>

#include "tools/ledger/stamp.h"

namespace sc::ledger {

// Pairs of events with none claimed between them.
struct Neighbours {
  uint64_t pairs = 0;
  PerScope<uint64_t> proved;  // by the scope that decided
};

// Keeps, of each verdict but `proved`, the claims that stand first in the input.
class Scorecard {
 public:
  struct Pair {
    Ruling ruling;
    std::optional<Stamp> first;  // missing if the ledger lacks the event that the second names
    Stamp second;
  };

  explicit Scorecard(size_t examples) : most_examples_(examples) {}

  // These two take null for a missing event.
  void add_claim(Ruling ruling, const Stamp* first, const Stamp& second);
  void add_neighbours(const Stamp* first, const Stamp& second);
  void add(const Scorecard& other);

  uint64_t count(Verdict verdict) const { return kinds_[static_cast<size_t>(verdict)].count; }
  const Neighbours& neighbours() const { return neighbours_; }
  std::vector<Pair> examples() const;  // the worst verdict first

 private:
  using Rank = std::pair<Location, std::optional<Location>>;
  struct Kind {
    uint64_t count = 0;
    std::map<Rank, Pair> kept;
  };

  void trim(Kind& kind) const;

  size_t most_examples_;
  std::array<Kind, kVerdicts> kinds_;
  Neighbours neighbours_;
};

// Judges each event of a sequence against all before it, not just its neighbour: a wide span in
// between must not hide a contradiction. The earlier events of one origin are judged as one, and
// in each scope two of them settle it: the last to start, and the last to end.
class Chain {
 public:
  void add(const Stamp& stamp, Scorecard& score);

 private:
  struct Extremes {
    Stamp starts_last;
    Stamp ends_last;
  };
  struct Group {
    Origin origin;
    PerScope<Extremes> extremes;
  };

  void remember(const Stamp& stamp);

  std::vector<Group> groups_;
  Stamp previous_;
};

}  // namespace sc::ledger
