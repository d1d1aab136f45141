#pragma once

// What an auditor asks of a period: how far stamps can have been from UTC, and when that was too
// far.

#include "tools/utc_log/archive.h"

namespace sc::utc_log {

struct Question {
  Span period;  // of stamps
  Duration limit{};
  Duration margin{};  // how far a recorded stamp may lie from the time itself
};

struct Stretch {
  Span period;
  std::optional<Duration> worst;  // the most that the divergence can have been; absent: unknown
  ClusterTime worst_at;
  bool certain = false;  // at some time it was surely past the limit
};

struct Findings {
  // The period is judged in steps of this length, each by its worst moment.
  static constexpr Duration kStep = 100ms;

  std::optional<Stretch> known;   // the worst, wherever the logs give any bound
  std::vector<Stretch> breaches;  // in which the logs don't prove that the limit held
  std::vector<Stretch> gaps;      // with no entries
  std::vector<Stretch> contradictions;
  std::set<Timescale> timescales;
  std::vector<std::string> corrupt_files;  // what they have lost might have shown a breach

  bool limit_held() const {
    return breaches.empty() && contradictions.empty() && corrupt_files.empty();
  }
};

Result<Findings> examine(Archive& archive, const Question& question);

}  // namespace sc::utc_log
