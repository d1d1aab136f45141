#pragma once

// Joins the reports on parts of a ledger that were checked apart, such as the hours of a day.

#include <nlohmann/json_fwd.hpp>

#include "tools/ledger/order.h"

namespace sc::ledger {

struct Joined {
  // A part whose events are not all proved to follow those of the parts before it.
  struct Seam {
    std::string report;
    Verdict verdict = Verdict::unproved;
  };

  Verdict verdict = Verdict::proved;
  bool serial = false;
  uint64_t reports = 0;
  uint64_t events = 0;
  uint64_t unlisted = 0;
  uint64_t resolution_ns = 0;
  bool has_narrower_scopes = false;  // as in Findings
  std::vector<Seam> seams;
};

// For a report, from which `join_reports` reads it back.
nlohmann::ordered_json json_of_outline(const Outline& outline);

// Each line of these files is what `to_json` made of one part's findings. Parts that were checked
// by `seq` are put in that order, and others are taken as they come.
Result<Joined> join_reports(const std::vector<std::string>& paths);

}  // namespace sc::ledger
