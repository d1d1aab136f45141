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

bool Election::heeds(const Lineage& theirs, const Origin& origin) {
  const Lineage& own = context_->store.head().lineage;
  if (own.resumed_in != theirs.resumed_in && own.prevails(theirs)) return false;
  take_hint(theirs, origin);
  return true;
}

// Others may have no steerer to send heartbeats, but they still canvass and poll. A server that
// has no seat, or only one from the disks, asks them for the register that they speak of.
void Election::take_hint(const Lineage& theirs, const Origin& origin) {
  Store& store = context_->store;
  const bool unsure = !store.seated() || store.head().untried();
  if (!unsure || !theirs.prevails(store.head().lineage)) return;
  store.hear({theirs.saved});
  if (context_->now < hint_at_) return;
  hint_at_ = context_->now + context_->timing().beat();
  context_->link.reply(origin, inquiry());
}

// Hosts are heard only by a server that has no time, and matter only until the first payload. So
// they can't stop a cluster that works.
void Election::weigh_hearsay() {
  const Store& store = context_->store;
  if (!store.head().untried()) return;
  if (store.contradicted()) {
    resign(0, "a later roster has been heard of than the disks had");
  } else if (store.memory().heard.epoch > office_->epoch()) {
    resign(context_->self, "hosts have known a higher epoch, which the disks had lost");
  }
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
  if (const auto undone = context_->store.take_undone()) {
    context_->events.push_back(
        {Event::Kind::alarm, context_->store.head().position.epoch, 0,
         fmt::format("two histories of this cluster have met, and this server's gives way: its "
                     "last changes, up to roster version {} with {} members, are undone; check "
                     "`member list` and `settings`, and doubt the stamps from the time apart",
                     undone->version, undone->members.size())});
  }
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
