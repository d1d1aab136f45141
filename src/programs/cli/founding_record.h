#pragma once

// `init` gives each first server a `state` file with the first roster. If servers that were removed
// came back on those files, they would make a second cluster among themselves. So the folder from
// `init` keeps them only for members. One copy stays at its top, for when every disk is lost.

#include "platform/config/layout.h"

namespace sc::cli {

// Does that for one server. A file that a server has written, or another cluster's, stays.
Result<> put_founding_record_aside(const Layout& layout, ClusterId cluster, const Path& file);

// Does it for all that `roster` lacks, and warns of any failure.
void put_founding_records_aside(const Layout& layout, ClusterId cluster, const Roster& roster);

}  // namespace sc::cli
