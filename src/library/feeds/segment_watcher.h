#pragma once

// ClockBound's readers trust a segment for 5 s after it was last written, and can't see that the
// wall clock has been stepped since. So a small process outlives the agent for that long, however
// the agent ends, and sets the segments to "unknown" whenever the agent would have. It also
// does so at a step while the agent lives, in case that is paused.

#include "common/base/result.h"
#include "platform/os/files.h"

namespace sc {

// Forks the watcher, which takes the agent for ended once the returned descriptor is closed. Call
// it before mapping the page: the watcher would keep the lock that goes with the mapping.
Result<Fd> start_segment_watcher(const Path& page, const Path& segments_folder);

}  // namespace sc
