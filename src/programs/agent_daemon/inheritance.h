#pragma once

// What an agent takes over from the page that the last one left.

#include <optional>
#include <vector>

#include "platform/page/page.h"
#include "protocol/agent/agent.h"

namespace sc {

struct Inheritance {
  Published published;
  PerScope<DelayedSlot> slots;  // of the scopes whose time is in `published`
  DoubtfulWindow doubtful;
  std::vector<Address> servers;
  std::optional<Doubt> open_doubt;  // if that window has no end yet
  std::optional<Untested> untested;
};

// Nothing, if the page was another cluster's. Only the cluster's time comes from another site's.
std::optional<Inheritance> inherit(const PageContents& left, ClusterId cluster, SiteId site);

}  // namespace sc
