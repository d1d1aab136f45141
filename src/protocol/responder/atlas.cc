#include "protocol/responder/atlas.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/base/random.h"
#include "common/base/vectors.h"
#include "protocol/sync/server_digest.h"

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

Atlas::Atlas(std::shared_ptr<const Roster> roster, std::vector<ServerId> anchors,
             std::shared_ptr<const Roster> saved)
    : held_(std::move(roster)),
      saved_(std::move(saved)),
      roster_(held_),
      anchors_(std::move(anchors)) {
  if (!roster_) return;
  if (saved_ && saved_->settings.regions != held_->settings.regions) {
    Roster listed = *held_;
    listed.settings.regions = saved_->settings.regions;
    roster_ = std::make_shared<const Roster>(std::move(listed));
  }
  for (const Member& member : roster_->members) {
    auto site = std::ranges::find(sites_, member.site_id(), &Site::id);
    if (site == sites_.end()) site = sites_.insert(site, Site{member.site_id()});
    site->servers.push_back({member.id(), &member, std::ranges::count(anchors_, member.id()) > 0});
    addresses_.push_back({hash_of(member.address), member.id(), member.site_id()});
    addresses_.push_back({hash_of(member.wan_address), member.id()});
  }
  std::ranges::sort(addresses_, {}, &KnownAddress::hash);
  std::erase_if(sites_, [this](const Site& site) { return !roster_->gives_time(site.id); });
  for (Site& site : sites_) site.region = roster_->settings.scopes_of(site.id)[Scope::region];
}

SeedReport Atlas::report_on(std::span<const SeedHash> seeds, SiteId hosts_site,
                            const std::optional<std::vector<ServerId>>& unheard) const {
  SeedReport report{.count = static_cast<uint8_t>(seeds.size()), .digest = sc::digest_of(seeds)};
  for (size_t place = 0; place < seeds.size(); ++place) {
    for (const KnownAddress& known :
         std::ranges::equal_range(addresses_, seeds[place], {}, &KnownAddress::hash)) {
      if (known.only_from != 0 && known.only_from != hosts_site) continue;
      report.members |= uint64_t{1} << place;
      if (unheard && !has(*unheard, known.server)) report.following |= uint64_t{1} << place;
    }
  }
  return report;
}

uint32_t Atlas::digest_of(const Site& site, bool only_anchors) {
  uint32_t digest = 0;
  for (const Entry& entry : site.servers)
    digest += entry.anchor || !only_anchors ? share_in_digest(entry.id) : 0;
  return digest;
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

uint32_t Atlas::anchors_digest(const Site& site, bool all_anchors) const {
  const uint32_t digest = digest_of(site, /*only_anchors=*/!all_anchors);
  return roster_ == held_ ? digest : ~digest;
}

uint32_t Atlas::anchors_digest(SiteId site) const {
  const auto found = std::ranges::find(sites_, site, &Site::id);
  return found == sites_.end() ? 0 : anchors_digest(*found, /*all_anchors=*/false);
}

// Rendezvous hashing: the servers that score lowest for this draw.
std::span<const Atlas::Drawn> Atlas::drawn(const Site& site, uint64_t draw, size_t most,
                                           bool anchors_first) {
  drawn_.clear();
  for (const Entry& entry : site.servers)
    drawn_.push_back(
        {__uint128_t{anchors_first && !entry.anchor} << 64U | Random{draw ^ entry.id}(), &entry});
  const auto first = std::span(drawn_).first(std::min(most, drawn_.size()));
  for (auto place = drawn_.begin(); place != drawn_.begin() + std::ssize(first); ++place)
    std::iter_swap(place, std::ranges::min_element(place, drawn_.end(), {}, &Drawn::score));
  return first;
}

// Floors take trigonometry, and nearly every host that asks a server is in the same site.
void Atlas::sort_sites_by_floor(SiteId from) {
  if (floors_from_ == from) return;
  floors_from_ = from;
  for (Site& site : sites_) site.floor = roster_->settings.floor(from, site.id);
  std::ranges::sort(sites_, {}, [](const Site& site) { return std::pair{site.floor, site.id}; });
}

void Atlas::list_servers(const Site& site, SiteId hosts_site, uint64_t draw, bool all_anchors,
                         Directory& directory) {
  directory.site_servers = static_cast<uint16_t>(site.servers.size());
  directory.floor = site.floor;
  directory.unmasked = roster_->sources_needed(site.id) == 1;
  directory.anchors = anchors_digest(site, all_anchors);
  const auto chosen = drawn(site, draw, kListedServers, !all_anchors);
  directory.servers.reserve(chosen.size());
  for (const auto& [score, entry] : chosen)
    directory.servers.push_back(
        {entry->id, entry->member->address_from(hosts_site), entry->anchor || all_anchors});
}

Directory Atlas::directory(SiteId listed, SiteId hosts_site, uint64_t draw, bool crowd, bool afar) {
  sort_sites_by_floor(hosts_site);
  const bool all_anchors = afar && roster_->settings.feature_level >= kOwnScopesLevel;
  Directory directory{.site = listed, .host_poll = roster_->settings.host_poll};
  if (const Region* region = roster_->settings.region_of(hosts_site))
    directory.region = region->name;
  if (!roster_->settings.expected_widths.empty())
    directory.expected = roster_->settings.expected_in(hosts_site);
  const ScopeId region = directory.scopes(hosts_site)[Scope::region];
  directory.home_servers = servers_of_scopes(hosts_site, region);
  // The other sites, of which the first few give a contact. Only those of the host's region can
  // give it that scope. The rest are for when the region is down.
  std::vector<const Site*> others;
  others.reserve(sites_.size());
  ptrdiff_t in_region = 0;
  for (const Site& site : sites_) {
    if (site.id == listed) list_servers(site, hosts_site, draw, all_anchors, directory);
    if (site.id == hosts_site) {
      directory.site_scope = true;
      continue;
    }
    const bool favoured =
        region != 0 && std::cmp_less(in_region, kListedContacts / 2) && site.region == region;
    others.insert(favoured ? others.begin() + in_region++ : others.end(), &site);
  }
  directory.members = static_cast<uint16_t>(roster_->members.size());
  directory.site_known = directory.site_scope || roster_->members_in(hosts_site) > 0 ||
                         names_site(roster_->settings, hosts_site);
  // With no floors to rank the sites, each draw has its own order, so that hosts spread over them.
  for (const auto group :
       {std::span(others).first(in_region), std::span(others).subspan(in_region)}) {
    if (group.empty() || sites_.back().floor > 0ns) continue;
    std::ranges::rotate(group, group.begin() + static_cast<ptrdiff_t>(draw % group.size()));
  }
  auto& contacts = directory.contacts;
  contacts.reserve(kListedContacts);
  for (const Site* site : others | std::views::take(kListedContacts))
    contacts.push_back(drawn(*site, draw, 1, !crowd)[0].entry->member->wan_address);
  for (const Site& site : sites_) {
    if (contacts.size() < kListedContacts && site.id != hosts_site && site.servers.size() > 1)
      contacts.push_back(drawn(site, draw, 2, !crowd)[1].entry->member->wan_address);
  }
  // While no site gives time, a host must still know where to ask. Its seeds may be gone for good.
  if (sites_.empty()) {
    for (const Member& member : roster_->members | std::views::take(kListedContacts))
      contacts.push_back(member.address_from(hosts_site));
  }
  return directory;
}

}  // namespace sc
