#pragma once

// What the members of a cluster said about themselves, and what follows from that.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/roster.h"
#include "cluster/status.h"

namespace sc {

struct ClusterView {
  Roster roster;
  std::map<ServerId, ServerStatus> statuses;  // of the members that answered

  const ServerStatus* status_of(ServerId server) const;
  size_t majority() const { return roster.members.size() / 2 + 1; }
  // The member that says it steers, if a majority say so too. Null otherwise.
  const Member* steerer() const;
  Epoch epoch() const;
  double drift_bound_ppm() const;
  // The status that speaks for the cluster: the steerer's, or else the most advanced. May be null.
  const ServerStatus* freshest() const;
  const Member* anchor_of(SiteId site) const;
};

struct SiteSummary {
  std::string name;
  const Member* anchor = nullptr;
  size_t servers = 0;
  size_t serving = 0;                  // those that answered, and have time to give
  std::optional<Duration> half_width;  // of its widest server
  WidthParts parts;                    // of that server
  bool unmasked = false;
};

// In order of name.
std::vector<SiteSummary> summarize_sites(const ClusterView& view);

struct SitePair {
  std::string site_a;
  std::string site_b;
  Duration round_trip{};
  Duration floor{};

  // Two anchored sites share what the floors leave unknown, so one of them is at least this wide.
  Duration least_half_width() const { return std::max(round_trip - 2 * floor, 0ns) / 4; }
};

// The round trips that the anchors measure, the most limiting first.
std::vector<SitePair> measured_pairs(const ClusterView& view);

// One reason to wait, with every server that gives it.
struct SharedWait {
  Wait wait;
  std::vector<std::string> servers;  // empty if it is inferred from who answered
};

std::vector<SharedWait> summarize_waits(const ClusterView& view);

// What is amiss although the cluster may go on.
std::vector<std::string> summarize_warnings(const ClusterView& view);

const char* name_of(Standing standing);

using NamedParts = std::vector<std::pair<std::string_view, Duration>>;
NamedParts named_parts(const WidthParts& parts);

}  // namespace sc
