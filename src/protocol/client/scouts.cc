#include "protocol/client/scouts.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sc {
namespace {

// The most rounds between two requests to a contact that has offered better than the site in use;
// to one that gives no time, since its site may be the best once it is back; and to any other.
constexpr int kIfBetter = 3;
constexpr int kIfDown = 8;
constexpr int kIfWorse = 64;

bool is_among(const Contact& contact, std::span<const Source> sources) {
  return std::ranges::any_of(
      sources, [&](const Source& source) { return source.server.address == contact.address; });
}

}  // namespace

Inquiry Contact::ask_afresh(LocalTime now, uint64_t random) {
  nonce = nonce_from(random);
  asked = now;
  first = 0;
  repeated = false;
  state = State::unanswered;
  return {address, nonce, Listing::servers_site};
}

void Scouts::turn_round(std::span<const Address> contacts) {
  if (!std::ranges::equal(contacts, contacts_ | std::views::take(contacts.size()), {}, {},
                          &Contact::address)) {
    const std::vector<Contact> before = std::exchange(contacts_, {});
    for (const Address& address : contacts) {
      const auto known = std::ranges::find(before, address, &Contact::address);
      contacts_.push_back(known != before.end() ? *known : Contact{address});
    }
    // A directory may name other servers of the best site.
    const auto best = std::ranges::min_element(before, {}, &Contact::offer);
    if (best != before.end() && best->offer < kLargestDuration &&
        std::ranges::count(contacts, best->address) == 0)
      contacts_.push_back(*best);
  }
  for (Contact& contact : contacts_) {
    contact.rested = std::min(contact.rested + 1, UINT8_MAX);
    had_offer_ |= contact.offer < kLargestDuration;
  }
}

void Scouts::ask(size_t most, const auto& due, LocalTime now, Random& random,
                 std::vector<Inquiry>& out) {
  for (; most > 0; --most) {
    Contact* next = nullptr;
    for (Contact& contact : contacts_) {
      if (due(contact) && contact.rested > (next != nullptr ? next->rested : 0)) next = &contact;
    }
    if (next == nullptr) return;
    // A site that has just come back may be wide at first, so only answers make the rests long.
    const bool answered = next->state == Contact::State::answered;
    next->patience = std::clamp(4 * next->patience, kIfBetter + 1, answered ? kIfWorse : kIfDown);
    // A request that may still be on its way is repeated, so that quick rounds don't outrun it.
    next->repeated = next->awaited() && std::chrono::abs(now - next->asked) <= kFarthestReply;
    next->rested = 0;
    out.push_back(next->repeated ? Inquiry{next->address, next->nonce, Listing::servers_site}
                                 : next->ask_afresh(now, random()));
  }
}

void Scouts::search(const Search& search, Duration to_beat, std::span<const Source> in_use,
                    LocalTime now, Random& random, std::vector<Inquiry>& out) {
  const auto due = [&](const Contact& contact) {
    if (is_among(contact, in_use)) return false;
    const bool down = contact.state != Contact::State::answered;
    const int rest = clearly_narrower(contact.offer, to_beat)
                         ? kIfBetter
                         : std::min<int>(contact.patience, down ? kIfDown : kIfWorse);
    return contact.rested >= std::min(rest, search.longest_rest);
  };
  ask(search.most, due, now, random, out);
}

// The first contact is in the region if any is, though it may have had no time there when asked.
void Scouts::seek_region(std::span<const Source> in_use, LocalTime now, Random& random,
                         std::vector<Inquiry>& out) {
  const auto due = [&](const Contact& contact) {
    return (contact.may_be_in_region || &contact == contacts_.data()) &&
           contact.rested >= kIfBetter && !is_among(contact, in_use);
  };
  ask(1, due, now, random, out);
}

void Scouts::forget_regions() {
  for (Contact& contact : contacts_) contact.may_be_in_region = true;
}

bool Scouts::awaits_replies() const { return std::ranges::any_of(contacts_, &Contact::awaited); }

void Scouts::retry_silent(bool afresh) {
  for (Contact& contact : contacts_) {
    if (!contact.answered_plainly() || contact.first != 0) contact.patience = 0;
    if (!contact.answered_plainly() && afresh) contact.nonce = 0;
  }
}

bool Scouts::awaits_offers(std::span<const Source> in_use) const {
  return std::ranges::any_of(contacts_, [&](const Contact& contact) {
    return !is_among(contact, in_use) && (!contact.answered_plainly() || contact.first != 0);
  });
}

Contact* Scouts::find(uint64_t nonce) {
  const auto found = std::ranges::find(contacts_, nonce, &Contact::nonce);
  return nonce == 0 || found == contacts_.end() ? nullptr : &*found;
}

}  // namespace sc
