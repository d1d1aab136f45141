#pragma once

// The cluster's steerer keeps the register's table of scopes: rules 6 and 8 of spec/scopes.md.
// The table follows the roster in entries of its own, so the roster never waits for a scope.

#include <map>
#include <optional>

#include "protocol/quorum/quorum.h"
#include "protocol/steering/frame.h"

namespace sc {

// What the table is revised by.
struct ScopeFacts {
  const Roster* roster = nullptr;
  const Frame* frame = nullptr;  // the cluster's, just committed. Null while it has no time
  Epoch resumed_in = 0;          // when the register last came from disks, which may have been old
  std::map<ScopeKey, ScopeReport> reports;
};

// Nothing, if the table can stay as it is.
std::optional<ScopeTable> revised(const ScopeTable& table, const ScopeFacts& facts,
                                  Generation next);

class Registrar {
 public:
  void on_report(const ScopeReport& report) { reports_[report.key] = report; }
  // After each event, and before the next frame is proposed. `frame` is the quorum's payload.
  void step(Quorum& quorum, const Frame& frame, Epoch resumed_in, LocalTime now, Actions& out);

 private:
  std::map<ScopeKey, ScopeReport> reports_;
  uint64_t roster_version_ = 0;  // at the last look
  LocalTime next_look_;
};

}  // namespace sc
