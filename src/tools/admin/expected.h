#pragma once

// The half-width that each of a view's summaries should stay under.

#include <string>

#include "tools/admin/view.h"

namespace sc {

Duration expected_of(const SiteSummary& site, const Settings& settings);
Duration expected_of(const ScopeSummary& scope, const Settings& settings);
// Whether any of them doesn't.
bool is_too_wide(const ClusterView& view);

// As a setting gives it, with no unit.
std::string in_ms(Duration duration);

}  // namespace sc
