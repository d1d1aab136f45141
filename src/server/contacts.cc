#include "server/contacts.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/planted.h"

namespace sc {
namespace {

constexpr size_t kMostContacts = 2 * kMostAnchors + 8;
// A dispute that no third server settles in this many replies has no odd one out.
constexpr uint8_t kLongestDispute = 20;
constexpr uint8_t kGone = std::numeric_limits<uint8_t>::max();

}  // namespace

Contacts::Verdict Contacts::add(ServerId server, const Link& exchange, LocalTime vouched_there,
                                const Frame& keep, const Rates& rates) {
  for (Contact& contact : contacts_) {
    if (contact.server == server) contact.unanswered = kGone;
  }
  auto found = std::ranges::find(contacts_, exchange.peer,
                                 [](const Contact& contact) { return contact.link.peer; });
  if (found == contacts_.end()) {
    if (contacts_.size() >= kMostContacts) {
      const auto spare =
          std::find_if(contacts_.rbegin(), contacts_.rend(),
                       [&](const Contact& contact) { return !keep.pins(contact.link.peer); });
      contacts_.erase(std::prev(spare.base()));
    }
    found = contacts_.insert(contacts_.end(), {server, exchange, exchange.back.received,
                                               exchange.back.sent, exchange.out.sent});
  }
  std::rotate(contacts_.begin(), found, found + 1);
  Contact& contact = contacts_.front();
  contact.unanswered = 0;

  if (contact.disagreements > 0 ||
      (contact.link.contradicts(exchange, rates) && !planted("no-jump-check"))) {
    if (++contact.disagreements < kLongestDispute) return Verdict::disagrees;
    contacts_.erase(contacts_.begin());
    return Verdict::forgotten;
  }
  contact.link.absorb(exchange, rates);
  contact.agreed = std::max(contact.agreed, exchange.out.sent);
  contact.proven |= contact.first_there < vouched_there;
  return contact.proven ? Verdict::usable : Verdict::unproven;
}

void Contacts::polled(ServerId server) {
  const auto found = std::ranges::find(contacts_, server, &Contact::server);
  if (found != contacts_.end() && found->unanswered < kGone) ++found->unanswered;
}

void Contacts::dismiss_all_but(const Roster& roster) {
  for (Contact& contact : contacts_) {
    const Member* member = roster.find(contact.server);
    if (!member || member->site_id() != contact.link.site) contact.unanswered = kGone;
  }
}

const Contact* Contacts::of(ServerId server) const {
  const auto found = std::ranges::find(contacts_, server, &Contact::server);
  return found == contacts_.end() ? nullptr : &*found;
}

bool Contacts::sound(ServerId server, uint8_t rounds) const {
  const Contact* contact = of(server);
  return contact && contact->unanswered < rounds && contact->disagreements == 0;
}

void Contacts::vouch(SiteId site, LocalTime now) {
  std::array<LocalTime, 2> newest{LocalTime::min(), LocalTime::min()};
  size_t witnesses = 0;
  size_t running = 0;
  bool disputed = false;
  for (const Contact& contact : contacts_) {
    if (contact.link.site != site || contact.unanswered >= kLocalPatience) continue;
    ++running;
    disputed |= contact.disagreements > 0;
    // A peer first met after the last vouched instant could have missed a jump.
    if (contact.disagreements > 0 || contact.first_here > vouched_) continue;
    ++witnesses;
    newest = {std::max(newest[0], contact.agreed),
              std::max(newest[1], std::min(newest[0], contact.agreed))};
  }
  unmasked_ = running < 2;
  if (planted("no-corroboration") || (witnesses == 0 && !disputed)) {
    vouched_ = now;
  } else if (witnesses > 0) {
    vouched_ = std::max(vouched_, witnesses == 1 ? newest[0] : newest[1]);
  }
}

}  // namespace sc
