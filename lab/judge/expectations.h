#pragma once

#include <map>

#include "judge/hosts.h"
#include "judge/report.h"

namespace sc::lab {

// Adds a failure for each expectation that the report misses, or has no figure for.
void check_expectations(const Expect& expect, Report& report);
void check_favoured_waits(const Scenario& scenario, Report& report);

// Starts each failure or note about a known kind of width.
inline constexpr std::string_view kKnownWidthPrefix = "reads too wide by the known defect ";
// Adds a failure for each kind that was found and not expected, or expected and not found.
void check_known_widths(const Expect& expect, const std::map<KnownWidth, Violations>& found,
                        Report& report);

}  // namespace sc::lab
