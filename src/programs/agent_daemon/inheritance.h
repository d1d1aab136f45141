#pragma once

// What an agent takes over from the page that the last one left.

#include <optional>
#include <vector>

#include "platform/page/page.h"
#include "programs/agent_daemon/lists.h"
#include "protocol/agent/agent.h"

namespace sc {

struct Inheritance {
  Published published;
  PerScope<DelayedSlot> slots;  // of the scopes whose time is in `published`
  Lists lists;
  std::vector<Address> servers;
  PerScope<std::optional<Doubt>> open_doubts;  // where the latest window has no end yet
  std::optional<Untested> untested;
  std::optional<LocalTime> tested;
};

// Nothing, if the page was another cluster's. Only the cluster's time comes from another site's.
std::optional<Inheritance> inherit(const PageContents& left, ClusterId cluster, SiteId site,
                                   uint64_t boot);

// The highest that the page shows the counter to have reached.
Instant last_instant(const PageContents& left);

// What the notes have no room for.
ScopeMemory scope_memory_of(const AgentReport& report, const HostMemory& memory);

}  // namespace sc
