#include "protocol/cluster/trusted_roster.h"

#include <set>

namespace sc {
namespace {

// A floor that was measured on one path says nothing of the others.
Duration saved_floor(const Settings& held, const Roster* saved, SiteId a, SiteId b) {
  if (saved == nullptr || (held.allows_all_paths(a, b) && !saved->settings.allows_all_paths(a, b)))
    return 0ns;
  return saved->settings.floor(a, b);
}

}  // namespace

std::shared_ptr<const Roster> trusted_part(const std::shared_ptr<const Roster>& held,
                                           const Roster* saved) {
  if (saved == held.get()) return held;
  Roster trusted = *held;
  Settings& settings = trusted.settings;
  // A server that moves drops its region's time, and the new region has no voters until the save.
  if (saved != nullptr) settings.regions = saved->settings.regions;
  std::erase_if(settings.unmasked_sites, [&](const std::string& site) {
    return saved == nullptr || saved->sources_needed(id_of(site)) > 1;
  });
  std::set<std::string> sites;
  for (const Member& member : held->members) {
    if (!sites.insert(member.site).second) continue;
    for (const std::string& other : sites) {
      const Duration most = saved_floor(held->settings, saved, member.site_id(), id_of(other));
      // The first entry for a pair counts.
      if (settings.floor(member.site_id(), id_of(other)) > most)
        settings.floors.insert(settings.floors.begin(), {member.site, other, most});
    }
  }
  return settings == held->settings ? held : std::make_shared<const Roster>(std::move(trusted));
}

}  // namespace sc
