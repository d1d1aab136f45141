#pragma once

// What stamps prove about the order of a ledger's events. One event provably came before another
// only if its latest edge is below the other's earliest, in the narrowest scope that they share.
//
// Commit stamps have a serial order, that of their values. It is not their real order: commit wait
// ties the two only for an event that starts after the other's wait has ended.

#include <algorithm>
#include <string>
#include <vector>

#include "platform/os/process.h"
#include "tools/ledger/input.h"
#include "tools/ledger/scorecard.h"
#include "tools/ledger/small_file.h"

namespace sc::ledger {

// Where the claimed order comes from.
enum class By : uint8_t {
  seq,    // rising sequence numbers, over all files
  after,  // each event names those that it follows
  file,   // each file's own line order
};

inline constexpr unsigned kMostThreads = 256;

struct Options {
  std::vector<std::string> paths;  // "-" is standard input
  FieldNames names = usual_field_names();
  std::vector<std::string> doubtful_paths;  // hosts' lists of windows and clear times
  std::optional<By> by;                     // nothing: the first of the three that the ledger has
  size_t examples = 5;                      // of each kind
  unsigned threads = std::min(usable_cores(), kMostThreads);
  size_t memory_bytes = size_t{512} << 20;  // for merging or sorting
  Progress* progress = nullptr;
};

// A claim that `first` came before `second`.
struct Claim {
  Verdict verdict = Verdict::unproved;
  uint64_t distance_ns = 0;      // the gap between the spans; if unproved, their overlap
  std::optional<Mention> first;  // nothing: the ledger lacks the event that `second` names
  Mention second;
  std::optional<Scope> scope;  // that decided
  // For a pair with commit stamps, the verdict on their serial order. `verdict` is on the real one.
  std::optional<Verdict> serial;
  std::vector<Mention> in_gaps;  // for a pair, the events that show a lost list of its hosts
  bool may_cross_a_resume =
      false;  // so `distance_ns` is only as much of the gap as holds even then

  bool any_is(Trust trust) const {
    return second.trust == trust || (first && first->trust == trust);
  }
  bool any_lost_a_span() const { return second.lost_a_span || (first && first->lost_a_span); }
  bool any_is_unlisted() const { return any_is(Trust::unlisted) || any_is(Trust::beside_gap); }
};

// All that is needed of one sequence of events to judge it against those before and after it.
struct Outline {
  // The events that have the same timescales.
  struct Group {
    PerScope<std::optional<std::string>> timescales;
    PerScope<Bounds> bounds;
  };

  std::optional<std::pair<int64_t, int64_t>> seqs;  // the first and the last
  std::vector<Group> groups;
};

// An unlisted event may show that a list was lost, and a wrong stamp of that time may lie in any
// clear time. So it leaves a ledger unproved, even if no claim names it.
constexpr Verdict best_verdict_with(uint64_t unlisted_events) {
  return unlisted_events > 0 ? Verdict::unproved : Verdict::proved;
}

struct Findings {
  By by = By::file;
  bool serial = false;  // what was judged is the serial order of commit stamps, not the real order
  uint64_t events = 0;
  uint64_t files = 0;
  uint64_t proved = 0;  // these four count claims
  uint64_t unproved = 0;
  uint64_t unrelated = 0;
  uint64_t contradicted = 0;
  uint64_t doubtful = 0;  // these three count events
  uint64_t unlisted = 0;
  uint64_t partly_listed = 0;
  std::optional<Mention> first_unlisted;
  Neighbours neighbours;
  // Every two events that were further apart than this came in the claimed order.
  uint64_t resolution_ns = kNoResolution;
  bool has_narrower_scopes = false;  // whose time may step when they resume
  std::optional<Outline> outline;    // if the ledger claims one sequence
  std::vector<Claim> examples;  // the first claims of each verdict, from the worst to `unproved`

  Verdict verdict() const {
    if (contradicted > 0) return Verdict::contradicted;
    if (unrelated > 0) return Verdict::unrelated;
    return unproved > 0 ? Verdict::unproved : best_verdict_with(unlisted);
  }
};

Result<Findings> check_order(const Options& options);
// Judges the claim that the event with id `first` came before the one with id `second`.
Result<Claim> check_pair(const Options& options, std::string_view first, std::string_view second);
// The same for each question, in one pass over the ledger.
Result<std::vector<Claim>> check_pairs(const Options& options, std::span<const Question> questions);

}  // namespace sc::ledger
