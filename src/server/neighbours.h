#pragma once

// Whom a server polls. The number is small and does not grow with the cluster.

#include <vector>

#include "cluster/roster.h"
#include "server/contacts.h"

namespace sc {

class Neighbours {
 public:
  void set_roster(const Roster& roster, const Member& self);

  // Adds `wanted` running peers of the server's site to `targets`, trying others while it has
  // fewer.
  void add_local(size_t wanted, const Contacts& contacts, std::vector<ServerId>& targets);
  // The same for other sites, counting those that `targets` already has.
  void add_remote(size_t wanted, const Contacts& contacts, std::vector<ServerId>& targets);

  // 0 for a server that is no member.
  SiteId site_of(ServerId server) const;

 private:
  struct Ring {
    std::vector<ServerId> servers;  // in roster order from this one, so that the load spreads
    size_t cursor = 0;

    void add(size_t wanted, uint8_t patience, const Contacts& contacts,
             std::vector<ServerId>& targets);
  };

  Ring local_;
  Ring remote_;
  std::vector<std::pair<ServerId, SiteId>> sites_;
};

}  // namespace sc
