#pragma once

// `init` gives each first server a `state` file with the first roster. If servers that were removed
// came back on those files, they would make a second cluster among themselves. So the folder from
// `init` keeps them only for members, and only until one is added. One copy stays at its top, for
// when every disk is lost.

#include "platform/config/layout.h"

namespace sc::cli {

// The folder from `init` that an admin configuration is in, or else is a link into.
Layout layout_beside(const Path& config);

// Takes one server's file away. One that a server has written, or another cluster's, stays.
Result<> put_founding_record_aside(const Layout& layout, ClusterId cluster, const Path& file);

// Does it for all that `roster` lacks, and warns of any failure.
void put_founding_records_aside(const Layout& layout, ClusterId cluster, const Roster& roster);

}  // namespace sc::cli
