#pragma once

// What keeping and steering time need of a roster, worked out once.

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "protocol/cluster/roster.h"

namespace sc {

class Topology {
 public:
  Topology() = default;
  explicit Topology(const Roster& roster);

  // 0 for a server that is no member.
  SiteId site_of(ServerId server) const;
  // At that IP address, on any port.
  bool has_server_at(const Address& address) const { return ips_.contains(address.ip); }
  // All 0 for a site that gives no time.
  PerScope<ScopeId> scopes_of(SiteId site) const;
  bool gives_time(SiteId site) const { return scopes_of(site).cluster() != 0; }
  // The other sites that give time.
  std::vector<SiteId> sites_beside(SiteId site) const;
  // Whether most of the cluster's servers are there.
  bool is_majority(SiteId site) const;
  // As in Roster.
  size_t sources_needed(SiteId site) const;
  Duration floor(SiteId a, SiteId b) const;
  // Whether the settings ask for this site's pins to be narrow at the cost of the others'.
  bool favours(SiteId site) const;

 private:
  struct Site {
    size_t servers = 0;
    size_t sources_needed = 2;
    PerScope<ScopeId> scopes;
    bool favoured = false;
  };

  std::unordered_map<ServerId, SiteId> site_of_;
  std::set<decltype(Address::ip)> ips_;
  std::map<SiteId, Site> sites_;
  std::map<std::pair<SiteId, SiteId>, Duration> floors_;
};

}  // namespace sc
