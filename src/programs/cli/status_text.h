#pragma once

#include <string>

#include "tools/admin/hosts.h"

namespace sc::cli {

// What `spanclock status` prints.
std::string status_text(const ClusterView& view, const Census& census);

// Its part on why the cluster waits. Empty if it doesn't.
std::string waits_text(const ClusterView& view);

// What the distance between two sites allows, as a sentence.
std::string limit_text(const SitePair& pair);

}  // namespace sc::cli
