#pragma once

// A census of hosts, as `status`, the status page and the metrics sum it up.

#include "tools/admin/client.h"
#include "tools/admin/status_json.h"
#include "tools/admin/view.h"
#include "tools/fleet/census.h"

namespace sc {

// The members that gave their status, so that a dead one is not waited for again.
CensusTarget census_target(const ClusterView& view, const AdminClient& client, Duration timeout);

// A silent host's has grown at the drift bound since its last card. Absent: it held no span.
std::optional<Duration> half_width_of(const HostRecord& host, const ClusterView& view);
// Its troubles, the gravest first, or else "left" or "ok".
std::vector<std::string_view> states_of(const HostRecord& host);

struct SiteHosts {
  std::string name;
  Spread spread;
  std::array<size_t, kTroubleNames.size()> in_trouble{};  // a host may count under several
  bool unknown = false;                                   // it is among the `lost_sites`
};

// Those that give time, and of which no server answered. Their hosts tell no other while they are
// cut off too, so nothing is known of them.
std::vector<std::string> lost_sites(const Census& census, const Roster& roster);

// Each site that has servers or hosts, in order of name.
std::vector<SiteHosts> summarize_hosts(const Census& census, const Roster& roster);

// One for each kind of trouble, and for each gap in the census that `view` doesn't show.
std::vector<std::string> host_warnings(const Census& census, const ClusterView& view);
// The gaps alone.
std::vector<std::string> census_warnings(const Census& census, const Roster& roster);

Json host_json(const HostRecord& host, const ClusterView& view);
// `status_json`, with the hosts' summary and warnings.
Json status_json(const ClusterView& view, const Census& census);

}  // namespace sc
