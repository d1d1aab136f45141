#pragma once

// Commit waits under each placement, and the commands that choose one, for `init` and `status`.

#include <string>
#include <vector>

#include "tools/admin/commit_waits.h"
#include "tools/admin/status_json.h"

namespace sc::cli {

// `all` are as `placements` gives them.
std::string placements_text(const std::vector<Placement>& all, const Geography& geography);
Json placements_json(const std::vector<Placement>& all, const Geography& geography);

// Whether every site's wait is known, and rests on no guess.
bool is_measured(const Placement& placement, const Geography& geography);

// "7.2 ms to 8.2 ms", over all sites in the cluster's scope. Empty if none is known.
std::string wait_range_text(const SiteWaits& waits);

}  // namespace sc::cli
