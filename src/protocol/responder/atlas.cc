#include "protocol/responder/atlas.h"

#include <algorithm>

#include "common/base/random.h"

namespace sc {
namespace {

bool names_site(const Settings& settings, SiteId site) {
  const auto placed = [site](const Place& place) { return id_of(place.site) == site; };
  const auto linked = [site](const DeclaredFloor& floor) {
    return id_of(floor.site_a) == site || id_of(floor.site_b) == site;
  };
  return std::ranges::count(settings.host_sites, site, id_of) > 0 ||
         settings.region_of(site) != nullptr || std::ranges::any_of(settings.places, placed) ||
         std::ranges::any_of(settings.floors, linked);
}

}  // namespace

Atlas::Atlas(std::shared_ptr<const Roster> roster, std::vector<ServerId> anchors)
    : roster_(std::move(roster)), anchors_(std::move(anchors)) {
  if (!roster_) return;
  for (const Member& member : roster_->members) {
    auto site = std::ranges::find(sites_, member.site_id(), &Site::id);
    if (site == sites_.end()) site = sites_.insert(site, Site{member.site_id()});
    site->servers.push_back({member.id(), &member, std::ranges::count(anchors_, member.id()) > 0});
  }
  std::erase_if(sites_, [this](const Site& site) { return !roster_->gives_time(site.id); });
  for (Site& site : sites_) site.region = roster_->settings.scopes_of(site.id)[Scope::region];
}

uint32_t Atlas::digest_of(const Site& site, bool only_anchors) {
  uint64_t digest = 0;
  for (const Entry& entry : site.servers)
    digest += entry.anchor || !only_anchors ? Random{entry.id}() : 0;
  return static_cast<uint32_t>(digest);
}

ScopeServers Atlas::servers_of_scopes(SiteId home, ScopeId region) const {
  ScopeServers servers;
  if (roster_->settings.feature_level < kOwnScopesLevel) return servers;
  for (const Site& site : sites_) {
    if (site.id == home) servers.site = digest_of(site, /*only_anchors=*/false);
    if (region != 0 && site.region == region)
      servers.region += digest_of(site, /*only_anchors=*/false);
  }
  return servers;
}

uint32_t Atlas::anchors_digest(SiteId site) const {
  const auto found = std::ranges::find(sites_, site, &Site::id);
  return found == sites_.end() ? 0 : digest_of(*found, /*only_anchors=*/true);
}

// Rendezvous hashing: the servers that score lowest for this draw.
std::vector<const Atlas::Entry*> Atlas::drawn(const Site& site, uint64_t draw, size_t most) {
  std::vector<const Entry*> entries;
  entries.reserve(site.servers.size());
  for (const Entry& entry : site.servers) entries.push_back(&entry);
  const auto end = entries.begin() + static_cast<ptrdiff_t>(std::min(most, entries.size()));
  std::ranges::partial_sort(entries, end, {}, [draw](const Entry* entry) {
    return std::pair{!entry->anchor, Random{draw ^ entry->id}()};
  });
  entries.erase(end, entries.end());
  return entries;
}

// Floors take trigonometry, and nearly every host that asks a server is in the same site.
void Atlas::sort_sites_by_floor(SiteId from) {
  if (floors_from_ == from) return;
  floors_from_ = from;
  for (Site& site : sites_) site.floor = roster_->settings.floor(from, site.id);
  std::ranges::sort(sites_, {}, [](const Site& site) { return std::pair{site.floor, site.id}; });
}

Directory Atlas::directory(SiteId listed, SiteId hosts_site, uint64_t draw) {
  sort_sites_by_floor(hosts_site);
  Directory directory{
      .site = listed, .anchors = anchors_digest(listed), .host_poll = roster_->settings.host_poll};
  if (const Region* region = roster_->settings.region_of(hosts_site))
    directory.region = region->name;
  if (!roster_->settings.expected_widths.empty())
    directory.expected = roster_->settings.expected_in(hosts_site);
  const ScopeId region = directory.scopes(hosts_site)[Scope::region];
  directory.home_servers = servers_of_scopes(hosts_site, region);
  std::vector<Address> in_region;
  std::vector<Address> reserves;
  for (const Site& site : sites_) {
    const auto entries = drawn(site, draw, site.id == listed ? kListedServers : 2);
    const auto address = [&](const Entry* entry) {
      return entry->member->address_from(hosts_site);
    };
    if (site.id == listed) {
      directory.site_servers = static_cast<uint16_t>(site.servers.size());
      directory.floor = site.floor;
      directory.unmasked = roster_->sources_needed(site.id) == 1;
      for (const Entry* entry : entries)
        directory.servers.push_back({entry->id, address(entry), entry->anchor});
    }
    if (site.id == hosts_site) {
      directory.site_scope = true;
      continue;
    }
    const bool favoured =
        region != 0 && in_region.size() < kListedContacts / 2 && site.region == region;
    (favoured ? in_region : directory.contacts).push_back(address(entries[0]));
    if (entries.size() > 1) reserves.push_back(address(entries[1]));
  }
  directory.members = static_cast<uint16_t>(roster_->members.size());
  directory.site_known =
      roster_->members_in(hosts_site) > 0 || names_site(roster_->settings, hosts_site);
  auto& contacts = directory.contacts;
  // With no floors to rank the sites, each draw has its own order, so that hosts spread over them.
  for (auto* group : {&in_region, &contacts}) {
    if (group->empty() || sites_.back().floor > 0ns) continue;
    std::ranges::rotate(*group, group->begin() + static_cast<ptrdiff_t>(draw % group->size()));
  }
  // Only those can give the host its region's scope. The rest are for when the region is down.
  contacts.insert(contacts.begin(), in_region.begin(), in_region.end());
  // While no site gives time, a host must still know where to ask. Its seeds may be gone for good.
  if (sites_.empty()) {
    for (const Member& member : roster_->members)
      contacts.push_back(member.address_from(hosts_site));
  }
  contacts.insert(contacts.end(), reserves.begin(), reserves.end());
  contacts.resize(std::min(contacts.size(), kListedContacts));
  return directory;
}

}  // namespace sc
