// Election: meeting a stray, or being one. A stray went on from disks that had all gone back to an
// earlier roster, which it couldn't tell from a reboot.

#include "quorum/election.h"

namespace sc::quorum {

bool Election::confront(const Head& head, const Origin& origin) {
  const Head& own = context_->store.head();
  if (own.refutes(head)) {
    const Canvass as_if_asked{.held = head.position, .lineage = head.lineage};
    context_->link.reply(origin, Packed(ballot_for(as_if_asked, Verdict::refused)));
    return true;
  }
  if (!head.refutes(own)) return false;
  stand_down();
  learner_.offer(head, origin);
  return true;
}

// For long enough to fetch the others' register.
void Election::stand_down() {
  if (office_) step_down("other servers have a change of roster that this one lacks");
  campaign_.reset();
  turns_from_ = std::max(turns_from_, context_->now + context_->timing().patience());
}

void Election::leave_history() {
  histories_left_ = context_->store.histories_left();
  if (office_) stand_down();
  campaign_.reset();
  unsaved_vote_.reset();
  reign_ = {};
  resigned_ = 0;
  ordered_until_ = context_->now;
  context_->notice(
      "the others have gone on without the seat that this server had, so it joins anew");
}

// The real cluster may have removed this steerer, and then has no reason to write to it.
void Election::ask_strangers() {
  ask_strangers_at_ = context_->now + context_->timing().patience();
  if (seeds_.empty()) return;
  const Address& seed = seeds_[context_->random.below(seeds_.size())];
  const auto is_at_seed = [&](const Seat& seat) {
    return seat.member.address == seed || seat.member.wan_address == seed;
  };
  if (std::ranges::none_of(context_->membership().seats(), is_at_seed)) {
    context_->link.send_at(seed.control(), 0, inquiry());
  }
}

}  // namespace sc::quorum
