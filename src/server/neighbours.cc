#include "server/neighbours.h"

#include <algorithm>

#include "base/contains.h"

namespace sc {
namespace {

constexpr uint8_t kRemotePatience = 10;
constexpr size_t kTriesPerRound = 3;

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

bool Neighbours::Ring::add_running(size_t wanted, uint8_t patience, const Contacts& contacts,
                                   std::vector<ServerId>& targets) const {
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
  return running >= wanted;
}

void Neighbours::Ring::add_tries(size_t rounds_each, std::vector<ServerId>& targets) {
  const size_t first = rounds++ / rounds_each * kTriesPerRound;
  for (size_t n = 0; n < std::min(kTriesPerRound, servers.size()); ++n) {
    const ServerId server = servers[(first + n) % servers.size()];
    if (!has(targets, server)) targets.push_back(server);
  }
}

void Neighbours::add_local(const Contacts& contacts, std::vector<ServerId>& targets) {
  // Two corroborate; the third spares a wait when one of them fails.
  if (local_.add_running(3, Contacts::kLocalPatience, contacts, targets)) return;
  // After a cut, only the peers from before it can say what this clock did meanwhile.
  local_.add_running(3, Contacts::kGone, contacts, targets);
  local_.add_tries(1, targets);
}

void Neighbours::add_remote(bool search, const Contacts& contacts, std::vector<ServerId>& targets) {
  // Another site's answer counts only once a later one vouches for it, so each try is repeated.
  if (!remote_.add_running(1, kRemotePatience, contacts, targets) || search)
    remote_.add_tries(4, targets);
}

SiteId Neighbours::site_of(ServerId server) const {
  const auto found = std::ranges::find(sites_, server, &std::pair<ServerId, SiteId>::first);
  return found == sites_.end() ? 0 : found->second;
}

}  // namespace sc
