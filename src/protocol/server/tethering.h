#pragma once

// Which tether a scope's steerer asks for: the narrowest that leaves its pins free, since a resume
// is as much wider than the wider time. This is rule 7 of spec/leases.md. Order rests only on the
// ties, which `tie_to` measures.

#include <optional>

#include "protocol/server/scope_reports.h"

namespace sc {

class Tethering {
 public:
  // After each round that had a permit. `frame` is what was made of it.
  std::optional<TetherRequest> review(ScopeKey key, const ScopeReports& reports,
                                      const Permit& permit, const std::optional<Frame>& frame,
                                      const Roster& roster, LocalTime now);

  // Its time may come from feature level 4, and so need not outlast a resume.
  void set_region_strays(bool strays) { region_strays_ = strays; }

 private:
  bool region_strays_ = true;
  ScopeKey choose_wider(ScopeKey key, const ScopeReports& reports, const Permit& permit,
                        const Roster& roster, LocalTime now);

  std::optional<LocalTime> region_missed_since_;
  std::optional<LocalTime> too_loose_since_;
  LocalTime next_request_ = LocalTime::min();
};

}  // namespace sc
