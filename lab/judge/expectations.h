#pragma once

#include "judge/report.h"

namespace sc::lab {

// Adds a failure for each expectation that the report misses, or has no figure for.
void check_expectations(const Expect& expect, Report& report);

}  // namespace sc::lab
