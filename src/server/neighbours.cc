#include "server/neighbours.h"

#include <algorithm>

namespace sc {
namespace {

constexpr uint8_t kRemotePatience = 10;
constexpr size_t kTriesPerRound = 3;

bool has(const std::vector<ServerId>& servers, ServerId server) {
  return std::ranges::find(servers, server) != servers.end();
}

}  // namespace

void Neighbours::set_roster(const Roster& roster, const Member& self) {
  *this = {};
  for (const Member& member : roster.members) sites_.emplace_back(member.id(), member.site_id());
  std::ranges::rotate(sites_,
                      std::ranges::find(sites_, self.id(), &std::pair<ServerId, SiteId>::first));
  for (const auto& [server, site] : sites_) {
    if (server != self.id()) (site == self.site_id() ? local_ : remote_).servers.push_back(server);
  }
}

void Neighbours::Ring::add(size_t wanted, uint8_t patience, const Contacts& contacts,
                           std::vector<ServerId>& targets) {
  auto running = static_cast<size_t>(std::ranges::count_if(targets, [&](ServerId server) {
    return contacts.sound(server, patience) && has(servers, server);
  }));
  for (const Contact& contact : contacts.all()) {
    if (contact.silence >= patience || has(targets, contact.server) ||
        !has(servers, contact.server)) {
      continue;
    }
    // A dispute goes on being measured until it is settled.
    if (contact.disagreements == 0 && running >= wanted) continue;
    targets.push_back(contact.server);
    if (contact.disagreements == 0) ++running;
  }
  for (size_t tries = 0; running < wanted && tries < std::min(kTriesPerRound, servers.size());
       ++tries) {
    const ServerId server = servers[cursor++ % servers.size()];
    if (!has(targets, server)) targets.push_back(server);
  }
}

void Neighbours::add_local(size_t wanted, const Contacts& contacts,
                           std::vector<ServerId>& targets) {
  local_.add(wanted, Contacts::kLocalPatience, contacts, targets);
}

void Neighbours::add_remote(size_t wanted, const Contacts& contacts,
                            std::vector<ServerId>& targets) {
  remote_.add(wanted, kRemotePatience, contacts, targets);
}

SiteId Neighbours::site_of(ServerId server) const {
  const auto found = std::ranges::find(sites_, server, &std::pair<ServerId, SiteId>::first);
  return found == sites_.end() ? 0 : found->second;
}

}  // namespace sc
