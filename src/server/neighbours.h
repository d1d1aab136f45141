#pragma once

// Whom a server polls. The number is small and does not grow with the cluster.

#include <vector>

#include "cluster/roster.h"
#include "server/contacts.h"

namespace sc {

class Neighbours {
 public:
  void set_roster(const Roster& roster, const Member& self);

  // Adds a few running peers of the server's site to `targets`, trying others while it has too few.
  void add_local(const Contacts& contacts, std::vector<ServerId>& targets);
  // The same for one server of another site. With `search` it tries others in any case.
  void add_remote(bool search, const Contacts& contacts, std::vector<ServerId>& targets);

  // 0 for a server that is no member.
  SiteId site_of(ServerId server) const;

 private:
  struct Ring {
    std::vector<ServerId> servers;  // in roster order from this one, so that the load spreads
    size_t rounds = 0;

    // True if `targets` then has `wanted` running servers of this ring.
    bool add_running(size_t wanted, uint8_t patience, const Contacts& contacts,
                     std::vector<ServerId>& targets) const;
    void add_tries(size_t rounds_each, std::vector<ServerId>& targets);
  };

  Ring local_;
  Ring remote_;
  std::vector<std::pair<ServerId, SiteId>> sites_;
};

}  // namespace sc
