#pragma once

// Keeps the host's card true to its agent's reports.

#include "platform/config/node_config.h"
#include "protocol/agent/agent.h"
#include "protocol/sync/card.h"

namespace sc {

class CardKeeper {
 public:
  explicit CardKeeper(const AgentConfig& config);

  // Returns the card if it has changed, and otherwise null. There is none until the agent has had
  // a fair chance to sync, so that a start is not taken for trouble.
  const HostCard* update(const AgentReport& report, const Published& page, const HostKeys& keys,
                         bool doubtful);

 private:
  HostCard card_;
  bool issued_ = false;
  uint64_t syncs_ = 0;
  uint64_t synced_in_round_ = 0;
};

}  // namespace sc
