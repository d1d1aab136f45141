#pragma once

// The rule for believing servers: it takes enough of one site.
//
// Any one server in each site may lie, so servers of different sites don't add up, and no server
// counts twice. Among as many of one site as `Roster::sources_needed` says, one is sound.

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/cluster/roster.h"

namespace sc {

// Servers that all say the same thing.
class Witnesses {
 public:
  // `sites` is a Roster or a Topology.
  void add(SiteId site, ServerId server, const auto& sites) {
    note({site, server}, sites.sources_needed(site));
  }

  bool empty() const { return all_.empty(); }
  size_t count_in(SiteId site) const;
  // Whether some site has enough of them, so that what they say is true.
  bool enough() const { return !enough_in_.empty(); }
  bool enough_in(SiteId site) const;
  // How many there are in the sites that have enough.
  size_t count_where_enough() const;

 private:
  struct Witness {
    SiteId site = 0;
    ServerId server = 0;

    bool operator==(const Witness&) const = default;
  };

  void note(const Witness& witness, size_t needed);

  std::vector<Witness> all_;
  std::vector<SiteId> enough_in_;
};

// A bound that one server gives. It vouches for every weaker one too.
template <class Bound>
struct Testimony {
  SiteId site = 0;
  ServerId server = 0;
  Bound bound{};
};

// The strongest bound that enough servers of one site vouch for, if any site has enough.
template <class Bound>
std::optional<Bound> strongest_borne_out(std::vector<Testimony<Bound>> all, const auto& stronger,
                                         const auto& sites) {
  std::ranges::sort(all, stronger, &Testimony<Bound>::bound);
  Witnesses witnesses;
  for (const Testimony<Bound>& one : all) {
    witnesses.add(one.site, one.server, sites);
    if (witnesses.enough()) return one.bound;
  }
  return std::nullopt;
}

}  // namespace sc
