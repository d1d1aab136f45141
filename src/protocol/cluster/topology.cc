#include "protocol/cluster/topology.h"

#include "common/base/vectors.h"

namespace sc {
namespace {

template <class Map>
Map::mapped_type value_at(const Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? typename Map::mapped_type{} : found->second;
}

}  // namespace

Topology::Topology(const Roster& roster) {
  const Settings& settings = roster.settings;
  for (const Member& member : roster.members) {
    site_of_[member.id()] = member.site_id();
    ips_.insert({member.address.ip, member.wan_address.ip});
    Site& site = sites_[member.site_id()];
    ++site.servers;
    site.favoured = settings.anchor_sites.empty() || has(settings.anchor_sites, member.site);
  }
  for (auto& [id, site] : sites_) {
    site.sources_needed = roster.sources_needed(id);
    if (roster.gives_time(id)) site.scopes = settings.scopes_of(id);
    for (const auto& other : sites_) floors_[{id, other.first}] = settings.floor(id, other.first);
  }
}

SiteId Topology::site_of(ServerId server) const { return value_at(site_of_, server); }
PerScope<ScopeId> Topology::scopes_of(SiteId site) const { return value_at(sites_, site).scopes; }
Duration Topology::floor(SiteId a, SiteId b) const { return value_at(floors_, {a, b}); }
bool Topology::favours(SiteId site) const { return value_at(sites_, site).favoured; }

std::vector<SiteId> Topology::sites_beside(SiteId site) const {
  std::vector<SiteId> others;
  for (const auto& [id, other] : sites_) {
    if (id != site && other.scopes.cluster() != 0) others.push_back(id);
  }
  return others;
}

bool Topology::is_majority(SiteId site) const {
  return 2 * value_at(sites_, site).servers > site_of_.size();
}

size_t Topology::sources_needed(SiteId site) const { return value_at(sites_, site).sources_needed; }

}  // namespace sc
