#include "server/contacts.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/planted.h"

namespace sc {
namespace {

constexpr size_t kMostContacts = 2 * kMostAnchors + 8;
// A dispute that no third server settles in this many replies has no odd one out.
constexpr uint8_t kLongestDispute = 20;

OscillatorId oscillator_of(const Contact& contact) { return contact.link.peer; }
}  // namespace

Contacts::Verdict Contacts::add(ServerId server, const Link& exchange, const Link& charged,
                                LocalTime vouched_there, const Frame& keep, const Rates& rates) {
  for (Contact& contact : contacts_) {
    if (contact.server == server) contact.silence = kGone;
  }
  auto found = std::ranges::find(contacts_, exchange.peer, oscillator_of);
  if (found == contacts_.end()) {
    if (contacts_.size() >= kMostContacts) {
      contacts_.erase(std::ranges::max_element(contacts_, {}, [&](const Contact& contact) {
        return keep.pins(contact.link.peer) ? -1 : int{contact.silence};
      }));
    }
    found = contacts_.insert(contacts_.end(),
                             {server, exchange, charged, exchange.back.received, exchange.back.sent,
                              exchange.out.sent, exchange.round_trip(rates)});
  }
  Contact& contact = *found;
  contact.silence = 0;

  if (contact.disagreements > 0 ||
      (contact.link.contradicts(exchange, rates) && !planted("no-jump-check"))) {
    if (++contact.disagreements < kLongestDispute) return Verdict::disagrees;
    contacts_.erase(found);
    return Verdict::forgotten;
  }
  contact.link.absorb(exchange, rates);
  contact.charged.charge_peer(charged.slip);
  Link news = charged;
  news.charge_peer(contact.charged.slip);
  contact.charged.absorb(news, rates);
  const Duration trip = exchange.round_trip(rates);
  contact.round_trip = std::min(trip, contact.round_trip + contact.round_trip / 32 + 100ns);
  // A stall is no jitter: the link keeps its better messages through it.
  contact.usual_round_trip = std::min(contact.usual_round_trip, 3 * contact.round_trip + 1ms);
  contact.usual_round_trip +=
      (std::min(trip, 3 * contact.round_trip) - contact.usual_round_trip) / 16;
  contact.agreed = std::max(contact.agreed, exchange.out.sent);
  contact.proven |= contact.first_there < vouched_there;
  return contact.proven ? Verdict::usable : Verdict::unproven;
}

void Contacts::charge(const Slip& more) {
  for (Contact& contact : contacts_) contact.charged.charge_own(more);
}

void Contacts::count_round() {
  for (Contact& contact : contacts_) {
    if (contact.silence < kGone) ++contact.silence;
  }
}

const Contact* Contacts::of(ServerId server) const {
  for (const Contact& contact : std::views::reverse(contacts_)) {
    if (contact.server == server) return &contact;
  }
  return nullptr;
}

bool Contacts::sound(ServerId server, uint8_t rounds) const {
  const Contact* contact = of(server);
  return contact != nullptr && contact->silence < rounds && contact->disagreements == 0;
}

Unseen Contacts::unseen(SiteId site, Duration period, const Rates& rates) const {
  std::vector<const Contact*> peers;
  for (const Contact& contact : contacts_) {
    if (contact.link.site == site && contact.silence < kLocalPatience) peers.push_back(&contact);
  }
  if (peers.size() < 2) return {};
  std::ranges::sort(peers, {}, &Contact::round_trip);
  const Contact& second = *peers[1];
  return {std::max(second.round_trip, 0ns), rates.parting(2 * period), second.jitter()};
}

Duration Contacts::blind_spot(const Link& exchange, Duration period, const Rates& rates) const {
  const auto known = std::ranges::find(contacts_, exchange.peer, oscillator_of);
  if (known == contacts_.end() || planted("blind-spot-ignored")) return 0ns;
  // The check allows for parting one way, while the two may have parted the other.
  return 2 * rates.parting(std::max(exchange.out.sent - known->agreed - period * 3 / 2, 0ns));
}

void Contacts::vouch(SiteId site, LocalTime now) {
  std::array<LocalTime, 2> newest{LocalTime::min(), LocalTime::min()};
  size_t witnesses = 0;
  size_t running = 0;
  bool disputed = false;
  bool had_peers = false;
  for (const Contact& contact : contacts_) {
    if (contact.link.site != site) continue;
    had_peers = true;
    if (contact.silence >= kLocalPatience) continue;
    ++running;
    disputed |= contact.disagreements > 0;
    // A peer first met after the last vouched instant could have missed a jump.
    if (contact.disagreements > 0 || contact.first_here > vouched_) continue;
    ++witnesses;
    newest = {std::max(newest[0], contact.agreed),
              std::max(newest[1], std::min(newest[0], contact.agreed))};
  }
  unmasked_ = running < 2;
  if (had_peers && running == 0) deserted_ = now;
  if (planted("no-corroboration") || (witnesses == 0 && !disputed)) {
    vouched_ = now;
  } else if (witnesses > 0) {
    vouched_ = std::max(vouched_, witnesses == 1 ? newest[0] : newest[1]);
  }
}

}  // namespace sc
