// Election: meeting a stray, or being one. A stray went on from disks that had all gone back to an
// earlier roster, which it couldn't tell from a reboot.

#include "quorum/election.h"

namespace sc::quorum {

bool Election::settle_split_brain(const Head& head, const Origin& origin) {
  const Head& own = context_->store.head();
  if (own.refutes(head)) {
    const VoteRequest as_if_asked{.held = head.position, .history = head.history};
    context_->transport.reply(origin, Packed(reply_to(as_if_asked, VoteResult::refused)));
    return true;
  }
  if (!head.refutes(own)) return false;
  stand_down();
  catch_up_.offer(head, origin);
  return true;
}

bool Election::accepts_from(const ChangeHistory& theirs, const Origin& origin) {
  const ChangeHistory& own = context_->store.head().history;
  if (own.resumed_in != theirs.resumed_in && own.prevails(theirs)) return false;
  ask_if_behind(theirs, origin);
  return true;
}

// Others may have no steerer to send heartbeats, but they still canvass and poll. A server that
// has no seat, or only one from the disks, asks them for the register that they speak of.
void Election::ask_if_behind(const ChangeHistory& theirs, const Origin& origin) {
  Store& store = context_->store;
  const bool unsure = !store.seated() || store.head().untried();
  if (!unsure || !theirs.prevails(store.head().history)) return;
  store.hear({theirs.saved});
  if (context_->now < ask_if_behind_at_) return;
  ask_if_behind_at_ = context_->now + context_->timing().heartbeat();
  context_->transport.reply(origin, inquiry());
}

// Hosts are heard only by a server that has no time, and matter only until the first payload. So
// they can't stop a cluster that works.
void Election::resign_if_disks_were_old() {
  const Store& store = context_->store;
  if (!store.head().untried()) return;
  if (store.contradicted()) {
    resign(0, "a later roster has been heard of than the disks had");
  } else if (store.state().heard.epoch > leader_->epoch()) {
    resign(context_->self, "hosts have known a higher epoch, which the disks had lost");
  }
}

// For long enough to fetch the others' register.
void Election::stand_down() {
  if (leader_) step_down("other servers have a change of roster that this one lacks");
  campaign_.reset();
  turns_from_ = std::max(turns_from_, context_->now + context_->timing().longest_round_trip());
}

void Election::leave_history() {
  histories_left_ = context_->store.histories_left();
  if (leader_) stand_down();
  campaign_.reset();
  unsaved_vote_.reset();
  last_leader_ = {};
  resigned_ = 0;
  forced_until_ = context_->now;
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
void Election::ask_unlisted_seed() {
  ask_unlisted_at_ = context_->now + context_->timing().longest_round_trip();
  if (seeds_.empty()) return;
  const Address& seed = seeds_[context_->random.below(seeds_.size())];
  const auto is_at_seed = [&](const Seat& seat) {
    return seat.member.address == seed || seat.member.wan_address == seed;
  };
  if (std::ranges::none_of(context_->membership().seats(), is_at_seed)) {
    context_->transport.send_at(seed.control(), 0, inquiry());
  }
}

}  // namespace sc::quorum
