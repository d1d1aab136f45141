#include "protocol/cluster/roster.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc {

uint64_t id_of(std::string_view name) {
  uint64_t hash = 0xcbf29ce484222325;  // FNV-1a
  for (const char letter : name) hash = (hash ^ static_cast<uint8_t>(letter)) * 0x100000001b3;
  return std::max<uint64_t>(hash, 1);
}

PerScope<Duration> Settings::expected_in(SiteId site) const {
  const auto in = [this](std::string_view scope) {
    const auto found = std::ranges::find(expected_widths, scope, &ExpectedWidth::scope);
    return found != expected_widths.end() ? found->half_width : kPromisedHalfWidth;
  };
  const Region* region = region_of(site);
  return {{in("cluster"), region != nullptr ? in(region->name) : kPromisedHalfWidth, in("site")}};
}

const Member* Roster::find(ServerId id) const {
  const auto found = std::ranges::find(members, id, &Member::id);
  return found == members.end() ? nullptr : &*found;
}

size_t Roster::members_in(SiteId site) const {
  return std::ranges::count(members, site, &Member::site_id);
}

// A roster from before the setting existed declares each of its sites of one server.
size_t Roster::sources_needed(SiteId site) const {
  const bool unmasked = settings.feature_level < kDeclaredSitesLevel
                            ? members_in(site) == 1
                            : std::ranges::count(settings.unmasked_sites, site, id_of) > 0;
  return unmasked ? 1 : 2;
}

bool Roster::any_site_gives_time() const {
  return std::ranges::any_of(members,
                             [this](const Member& member) { return gives_time(member.site_id()); });
}

void Roster::declare_sites_of_one() {
  for (const Member& member : members) {
    if (members_in(member.site_id()) == 1 && !has(settings.unmasked_sites, member.site))
      settings.unmasked_sites.push_back(member.site);
  }
}

Roster Roster::of_scope(Scope scope, ScopeId id) const {
  Roster own = *this;
  std::erase_if(own.members, [&](const Member& member) {
    return settings.scopes_of(member.site_id())[scope] != id;
  });
  return own;
}

Roster Roster::with(Settings changed) const {
  Roster next{version, std::move(changed), members};
  if (settings.feature_level < kDeclaredSitesLevel &&
      next.settings.feature_level >= kDeclaredSitesLevel)
    next.declare_sites_of_one();
  return next;
}

const Region* Settings::region_of(SiteId site) const {
  const auto found = std::ranges::find_if(regions, [&](const Region& region) {
    return std::ranges::count(region.sites, site, id_of) > 0;
  });
  return found == regions.end() ? nullptr : &*found;
}

PerScope<ScopeId> Settings::scopes_of(SiteId site) const {
  const Region* region = region_of(site);
  return {{kClusterScope, region ? id_of(region->name) : 0, site}};
}

std::vector<ServerId> Settings::reference_ids() const { return mapped(utc_references, id_of); }

}  // namespace sc
