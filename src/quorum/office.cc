#include "quorum/office.h"

namespace sc::quorum {
namespace {

// A recovery seats its voters at once. An ordered one also drops the absent, if it must.
Charter recovered_charter(const Membership& membership, const Victory& victory) {
  Charter charter = membership.charter();
  const bool outnumbered = !membership.enough([&](size_t n) { return victory.voters[n] != 0; });
  for (size_t n = 0; n < charter.seats.size(); ++n) {
    Seat& seat = charter.seats[n];
    if (victory.voters[n] != 0) {
      seat.holder = victory.voters[n];
    } else if (outnumbered) {
      seat.tenure = Tenure::leaving;
    }
  }
  if (outnumbered) {
    charter.conclude_change();
    charter.forget_empty_anchor_sites();
  }
  // An order may give up later rosters, whose versions hosts and witnesses still remember.
  if (outnumbered || victory.mandate == Mandate::order) charter.raise_version(victory.epoch);
  return charter;
}

// Hosts go by the count alone, so an order's must be above any that the absent servers have
// reached, by earlier orders too. Its epoch is, since epochs leap much further than counts rise.
Lineage resumed(Lineage lineage, const Victory& victory, const Hearsay& heard) {
  lineage.resumed_in = victory.epoch;
  if (victory.mandate == Mandate::order) {
    lineage.ordered_in = victory.epoch;
    lineage.count_changes_up_to(
        advanced(std::max({lineage.changes, heard.changes, victory.epoch})));
  }
  return lineage;
}

}  // namespace

Office::Office(Context& context, const Victory& victory)
    : context_(&context),
      epoch_(victory.epoch),
      followers_(context, victory.epoch),
      saving_since_(context.now),
      doubt_at_(context.now + context.timing().patience()) {
  context.store.promise(epoch_, 0);
  Head head = successor();
  std::optional<Charter> charter;
  if (victory.mandate != Mandate::majority) {
    charter = recovered_charter(context.membership(), victory);
    head.loss = std::max(head.loss, victory.loss);
    head.word = Word::none;  // hosts may have come since it was given
  }
  if (victory.mandate >= Mandate::disks)
    head.lineage = resumed(head.lineage, victory, context.store.memory().heard);
  // An unfinished save starts again under this epoch. Copies under the old one could lose, after a
  // power cut, to a rival value on a single disk.
  const bool durable = head.saving || charter;
  payload_entry_ = membership_entry_ = head.position.sequence;
  if (durable) saving_entry_ = roster_entry_ = head.position.sequence;
  append(std::move(head), durable, std::move(charter));
  lasting_roster_ = context.store.roster();
}

Head Office::successor() const {
  Head head = context_->store.head();
  head.position = {epoch_, advanced(head.position.sequence)};
  if (roster_entry_ != 0 && saved_ >= roster_entry_) head.lineage.saved = head.lineage.changes;
  return head;
}

void Office::append(Head head, bool durable, std::optional<Charter> charter) {
  if (durable) {
    if (!head.saving) saving_since_ = context_->now;
    head.durable = head.position;
    head.saving = true;
  }
  SharedMembership membership;
  if (charter) {
    membership = share(std::move(*charter));
    head.membership = membership->digest();
    membership_entry_ = head.position.sequence;
  }
  context_->store.adopt(std::move(head), std::move(membership));
  beat_at_ = context_->now;
}

void Office::on_ack(const Ack& ack, const Origin& origin) {
  const bool is_guest = guest_ && guest_->member.id() == origin.server;
  const Seat* seat = context_->membership().find(origin.server);
  if (ack.beat > beat_ || (!seat && !is_guest)) return;
  followers_.on_ack(ack, origin);
  if (context_->store.head().untried()) context_->store.hear(ack.heard);
  reseat_due_ = reseat_due_ || (seat != nullptr && seat->holder != ack.incarnation);
}

void Office::advance() {
  do {
    count();
  } while (take_step());
  if (context_->now >= beat_at_) broadcast(false, 0);
}

void Office::count() {
  const Head& head = context_->store.head();
  // What was held under an earlier membership was counted then, or doesn't count.
  if (committed_ < head.position.sequence) {
    const uint64_t held = followers_.reached(&Follower::held);
    if (held >= membership_entry_) committed_ = std::max(committed_, held);
  }
  if (head.saving) {
    saved_ = std::max(saved_, std::min(committed_, followers_.reached(&Follower::saved)));
  }
  if (roster_saved()) lasting_roster_ = context_->store.roster();
  const bool was_saved =
      context_->store.memory().testimony.roster_version == lasting_roster_->version;
  established_ = established_ || roster_saved() || (committed_ != 0 && was_saved);
  if (frame_pending_ && settled()) {
    frame_pending_ = false;
    context_->events.push_back({Event::Kind::frame_committed, epoch_, payload_entry_});
  }
}

bool Office::take_step() {
  const Head& head = context_->store.head();
  if (head.saving && saved_ >= head.durable.sequence) {
    Head next = successor();
    next.saving = next.payload_waits = false;
    append(std::move(next), false);
    return true;
  }
  if (const auto watch = head.word == Word::none ? std::nullopt : followers_.watch()) {
    if (const auto objection = watch->objection(head.word)) {
      context_->notice("an operator's word no longer holds: " + *objection);
      declare(Word::none);
      return true;
    }
  }
  if (committed_ < membership_entry_) return false;
  if (context_->membership().changing() && saved_ >= roster_entry_) {
    Charter charter = context_->membership().charter();
    charter.conclude_change();
    change(std::move(charter));
    return true;
  }
  return std::exchange(reseat_due_, false) && reseat();
}

// A seat passes to a new incarnation in two commits: it is vacated, then filled. Every majority
// before either step meets every majority after it, however many seats move at once.
bool Office::reseat() {
  const Membership& membership = context_->membership();
  std::optional<Charter> charter;
  for (size_t seat = 0; seat < membership.seats().size(); ++seat) {
    const Follower follower = followers_.find(membership.id(seat));
    const Incarnation holder = membership.seats()[seat].holder;
    if (follower.incarnation == 0 || follower.incarnation == holder) continue;
    if (holder == 0 && follower.held == 0) continue;  // it hasn't caught up
    if (!charter) charter = membership.charter();
    const bool fill = holder == 0;
    charter->seats[seat].holder = fill ? follower.incarnation : 0;
    if (fill) context_->notice(fmt::format("admitting {}", charter->seats[seat].member.name));
  }
  if (!charter) return false;
  append(successor(), false, std::move(charter));
  reseat_due_ = true;
  return true;
}

Heartbeat Office::broadcast(bool resigning, ServerId chosen) {
  const Timing timing = context_->timing();
  const uint64_t confirmed = std::min(beat_, followers_.reached(&Follower::beat));
  if (confirmed > confirmed_) {
    confirmed_ = confirmed;
    doubt_at_ = context_->now + timing.doubt();
  }
  if (auto heirs = followers_.heirs(); !resigning && !heirs.empty()) heirs_ = std::move(heirs);
  beat_ = advanced(beat_);
  beat_at_ = context_->now + timing.beat();

  const auto watch = followers_.watch();
  const auto hosts_time = watch ? watch->agreed_time(timing.takeover) : std::nullopt;
  context_->note_hosts_time(hosts_time);
  Heartbeat heartbeat{beat_,
                      confirmed_,
                      resigning,
                      chosen,
                      heirs_,
                      context_->store.head(),
                      followers_.frameless(),
                      hosts_time};
  const Packed message(heartbeat);
  followers_.broadcast(message);
  if (guest_ && context_->now >= guest_->until) guest_.reset();
  if (guest_ && !context_->membership().find(guest_->member.id())) {
    context_->link.send_at(context_->link.port_of(guest_->member), guest_->member.id(), message);
  }
  return heartbeat;
}

bool Office::deserted() const {
  const Timing timing = context_->timing();
  return context_->now >= doubt_at_ + timing.abdication() - timing.doubt();
}

Heartbeat Office::resign(ServerId chosen) {
  broadcast(true, chosen);  // twice, since nothing will repeat it
  return broadcast(true, chosen);
}

bool Office::settled() const {
  return committed_ >= payload_entry_ &&
         (!context_->store.head().payload_waits || saved_ >= payload_entry_);
}

bool Office::responsive(ServerId server, Duration within) const {
  const Follower follower = followers_.find(server);
  const Membership& membership = context_->membership();
  return membership.on_roster(server) && membership.seated(server, follower.incarnation) &&
         follower.held != 0 && followers_.heard_within(server, within);
}

std::optional<LocalTime> Office::waiting_for_disks() const {
  const bool held_up = context_->store.head().saving && committed_ >= payload_entry_;
  return held_up ? std::optional{saving_since_} : std::nullopt;
}

void Office::propose(Bytes payload, Durability durability) {
  check(settled(), "a proposal builds on a committed payload");
  check(payload.size() <= kLargestPayload, "a payload is within its limit");
  Head head = successor();
  head.payload_waits = durability == Durability::before_commit || head.payload.empty();
  head.payload = std::move(payload);
  head.loss = Loss::none;
  if (head.payload_waits || durability != Durability::none) head.word = Word::none;
  payload_entry_ = head.position.sequence;
  followers_.on_proposal(payload_entry_);
  frame_pending_ = true;
  context_->events.push_back({Event::Kind::frame_proposed, epoch_, payload_entry_});
  const bool durable = head.payload_waits || durability == Durability::soon;
  if (durable) saving_entry_ = payload_entry_;
  append(std::move(head), durable);
}

void Office::declare(Word word) {
  Head head = successor();
  head.word = word;
  declaration_entry_ = head.position.sequence;
  append(std::move(head), false);
}

bool Office::roster_saved() const {
  return committed_ >= membership_entry_ && !context_->membership().changing() &&
         saved_ >= roster_entry_;
}

void Office::change_roster(Charter charter) {
  charter.raise_version(epoch_);
  change(std::move(charter));
}

void Office::change_addresses(Charter charter) {
  charter.raise_version(epoch_);
  append(successor(), true, std::move(charter));
  roster_entry_ = membership_entry_;
}

void Office::change(Charter charter) {
  Head head = successor();
  head.lineage.count_changes_up_to(advanced(head.lineage.changes));
  append(std::move(head), true, std::move(charter));
  roster_entry_ = membership_entry_;
}

void Office::court(const Member& member) {
  guest_ = {member, context_->now + context_->timing().patience()};
}

}  // namespace sc::quorum
