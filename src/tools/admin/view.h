#pragma once

// What the members of a cluster said about themselves, and what follows from that.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster/roster.h"
#include "protocol/cluster/status.h"
#include "tools/admin/geography.h"
#include "tools/admin/width.h"

namespace sc {

struct ClusterView {
  Roster roster;
  std::map<ServerId, ServerStatus> statuses;  // of the members that answered
  size_t outsiders = 0;                       // other servers that answered
  Duration round_trip{};                      // to the furthest member that answered
  // A server of the other half, if a `recover` has split the cluster.
  std::optional<Address> rival;
  bool rival_steers = false;
  // None of the latest members answers, and these servers lack a change that those had saved.
  bool strays = false;
  // They may be strays: they have gone on from a `recover`, or from old disks, that this machine
  // has not seen. It holds the addresses known here that they go without, which may be none.
  std::optional<std::set<std::string>> unvouched;

  const ServerStatus* status_of(ServerId server) const;
  bool answered(ServerId server) const { return statuses.contains(server); }
  std::vector<Member> silent() const;
  // Whether it answered, and gives hosts the time.
  bool serves(ServerId server) const;
  size_t majority() const { return roster.members.size() / 2 + 1; }
  // The member that says it steers, if a majority say so too. Null otherwise.
  const Member* steerer() const;
  // The member that the freshest names. Null if a majority answers, and shows that to be wrong.
  const Member* named_steerer() const;
  Epoch epoch() const;
  double drift_bound_ppm() const;
  // The status that speaks for the cluster: the steerer's, or else the most advanced. May be null.
  const ServerStatus* freshest() const;
  Era era() const;  // id 0: none
  std::vector<const Member*> anchors_of(SiteId site) const;
  const Member* anchor_of(SiteId site) const;  // the first of those, or null
  bool is_anchor(const Member& member) const;
};

// Every site that the roster names, with servers or without.
std::set<std::string> sites_of(const Roster& roster);

// A server's time in its scope of one kind, if it has any.
std::optional<ScopeStatus> time_in(const ServerStatus& status, Scope scope);

// What some servers give in one scope.
struct Serving {
  size_t servers = 0;
  size_t serving = 0;                  // those that answered, and have time to give
  std::optional<Duration> half_width;  // of the widest
  WidthParts parts;                    // of that server
  size_t answered = 0;
};

// In the cluster's scope.
struct SiteSummary : Serving {
  std::string name;
  std::vector<const Member*> anchors;
  bool unmasked = false;    // one of its servers is believed
  bool votes_only = false;  // it has too few members to give time, so none counts as serving
};

// In order of name.
std::vector<SiteSummary> summarize_sites(const ClusterView& view);

struct ScopeSummary : Serving {
  Scope kind = Scope::site;
  std::string name;
  std::vector<std::string> sites;
};

// The regions and then the sites, in their own scopes. One that gives no time has none.
std::vector<ScopeSummary> summarize_scopes(const ClusterView& view);

// The round trips that the anchors measure, the most limiting first.
std::vector<SitePair> measured_pairs(const ClusterView& view);
// Those, the ones within sites, and guesses for the rest.
Geography geography_of(const ClusterView& view);

// One reason to wait, with every server that gives it.
struct SharedWait {
  Wait wait;
  std::vector<std::string> servers;  // empty if it is inferred from who answered
};

// If the view has a `rival`. Only the operator knows which of the two is the cluster.
std::optional<Wait> split_wait(const ClusterView& view);

// If the view is of `strays`.
std::optional<Wait> stray_wait(const ClusterView& view);

// If the view is `unvouched`. Only changes wait for that.
std::optional<Wait> unvouched_wait(const ClusterView& view);

std::vector<SharedWait> summarize_waits(const ClusterView& view);

// What the roster alone says of a site that is unmasked, or only votes.
std::vector<std::string> source_warnings(const Roster& roster);

// What is amiss although the cluster may go on.
std::vector<std::string> summarize_warnings(const ClusterView& view);

const char* name_of(Standing standing);
const char* name_of(Scope scope);

// Nothing unless a member runs a release that this one doesn't run beside.
std::optional<std::string> outdated_servers_warning(const ClusterView& view);
// Nothing while stamps read as the date.
std::optional<std::string> lead_warning(const ClusterView& view);

}  // namespace sc
