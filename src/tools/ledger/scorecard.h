#pragma once

// Judges claims of order, and counts the verdicts.

#include <array>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "tools/ledger/stamp.h"
#include "tools/ledger/turns.h"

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
  void add_resolution(uint64_t ns) { resolution_ns_ = std::max(resolution_ns_, ns); }
  void add(const Scorecard& other);

  uint64_t resolution_ns() const { return resolution_ns_; }  // the worst of any claim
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
  uint64_t resolution_ns_ = 0;
};

// The lowest and the highest of some spans' edges.
struct Bounds {
  Position first_start;
  Position first_end;
  Position last_start;
  Position last_end;

  void add(const Bounds& other) {
    *this = {.first_start = std::min(first_start, other.first_start),
             .first_end = std::min(first_end, other.first_end),
             .last_start = std::max(last_start, other.last_start),
             .last_end = std::max(last_end, other.last_end)};
  }
};

// Judges each event of a sequence against all before it, not just its neighbour: a wide span in
// between must not hide a contradiction. The earlier events of one origin are judged as one, and
// in each scope two of them settle it: the last to start, and the last to end.
class Chain {
 public:
  void add(const Stamp& stamp, Scorecard& score);
  // These two leave the chain as if the events had been added, but judge nothing.
  void remember(const Stamp& stamp);
  void append(const Chain& later);

  std::vector<std::pair<Origin, PerScope<Bounds>>> bounds() const;

 private:
  struct Extremes {
    Stamp starts_last;
    Stamp ends_last;
    Position first_start;
    Position first_end;

    void add(const Stamp& stamp, Scope scope);
  };
  struct Group {
    Origin origin;
    PerScope<Extremes> extremes;
  };

  std::vector<Group> groups_;
  Stamp previous_;
};

// Judges the pieces of a sequence on many threads, with the result that one Chain would give. A
// piece is summed up first, so that the next can start from its end before it has been judged.
class SharedChain {
 public:
  // With `by_file`, each file is a sequence of its own, and no piece may span two.
  SharedChain(unsigned workers, size_t examples, bool by_file)
      : by_file_(by_file), workers_(workers, {Scorecard(examples)}) {}

  // Workers may call this at the same time. Pieces are numbered from 0, and none may be left out.
  void add(unsigned worker, uint64_t piece, std::span<const Stamp> stamps);
  // Adds all verdicts to `score`, and returns the last sequence.
  Chain finish(Scorecard& score) const;

 private:
  struct alignas(64) Worker {
    Scorecard score;
  };

  bool by_file_;
  std::vector<Worker> workers_;
  Turns turns_;  // guards all that follows
  Chain chain_;
  size_t file_ = 0;
};

}  // namespace sc::ledger
