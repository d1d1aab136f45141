#include "quorum/inquiries.h"

namespace sc::quorum {
namespace {

// Calls `use` with up to kFanOut of the numbers below `count`.
void with_a_few(size_t count, Random& random, const auto& use) {
  const size_t first = random.below(count);
  for (size_t n = 0; n < std::min(count, kFanOut); ++n) use((first + n) % count);
}

}  // namespace

// A member first gives the steerer time to send it a heartbeat.
Inquiries::Inquiries(Context& context, std::vector<Address> seeds)
    : context_(&context),
      seeds_(std::move(seeds)),
      round_(context.fresh_id()),
      ask_around_at_(context.now +
                     (context.store.on_roster() ? context.timing().heartbeat() : 0ns)) {}

Packed Inquiries::message() const {
  const Head& head = context_->store.head();
  return Packed(VoteRequest{.round = round_, .held = head.position, .history = head.history});
}

void Inquiries::keep_asking_if_unlisted() {
  if (context_->store.on_roster()) return;
  ask_around_at_ = std::min(ask_around_at_, context_->now + context_->timing().takeover);
}

void Inquiries::ask_around() {
  stop();
  keep_asking_if_unlisted();
  Transport& transport = context_->transport;
  const Packed inquiry = message();
  with_a_few(seeds_.size(), context_->random,
             [&](size_t seed) { transport.send_at(seeds_[seed].control(), 0, inquiry); });
  if (const Membership* membership = context_->store.membership()) {
    with_a_few(membership->seats().size(), context_->random, [&](size_t seat) {
      if (membership->id(seat) != context_->self) transport.send(membership->id(seat), inquiry);
    });
  }
}

void Inquiries::ask_sparingly(const Origin& origin) {
  if (context_->now < ask_sparingly_at_) return;
  ask_sparingly_at_ = context_->now + context_->timing().heartbeat();
  ask(origin);
}

void Inquiries::ask_unlisted_seed() {
  if (context_->now < ask_unlisted_at_) return;
  ask_unlisted_at_ = context_->now + context_->timing().longest_round_trip();
  if (seeds_.empty()) return;
  const Address& seed = seeds_[context_->random.below(seeds_.size())];
  const auto is_at_seed = [&](const Seat& seat) {
    return seat.member.address == seed || seat.member.wan_address == seed;
  };
  if (std::ranges::none_of(context_->membership().seats(), is_at_seed)) {
    context_->transport.send_at(seed.control(), 0, message());
  }
}

}  // namespace sc::quorum
