#pragma once

// Links between servers that are cut or narrow, in a view for which the servers have probed them.

#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "tools/admin/view.h"

namespace sc {

using Cut = std::pair<ServerId, ServerId>;  // the lower id first

// The pairs of members that both answer, though one doesn't hear the other.
std::set<Cut> cuts_in(const ClusterView& view);

// The members without which those cuts would leave no server in reach of a majority.
std::vector<std::string> bridges_in(const ClusterView& view);

// Nothing, if nothing is cut.
std::optional<std::string> cut_warning(const ClusterView& view);

// Nothing, unless some link carries small datagrams and drops the largest.
std::optional<std::string> mtu_warning(const ClusterView& view);

bool links_are_sound(const ClusterView& view);

}  // namespace sc
