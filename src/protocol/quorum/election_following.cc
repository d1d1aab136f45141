// Election: following a steerer, and ceasing to be one.

#include "protocol/quorum/election.h"

namespace sc::quorum {

Election::Election(Context& context)
    : context_(&context),
      inquiries_(context),
      catch_up_(context),
      started_with_(context.store.head().position),
      histories_left_(context.store.histories_left()) {
  // A server that has just started can't tell yet whether there is a steerer. Nor does its note
  // prove that no copy of it ran elsewhere meanwhile, which only the hosts can tell it.
  turns_from_ = context.now + context.timing().listening();
  sticky_until_ = context.now + context.timing().stickiness();
}

void Election::on(const Heartbeat& heartbeat, const Sender& sender) {
  if (settle_split_brain(heartbeat.head, sender)) return;
  const Epoch epoch = heartbeat.head.position.epoch;
  if (leader_) {
    if (epoch <= leader_->epoch()) return;
    step_down("a later epoch has begun");
  }
  withdraw_failed_vote(heartbeat);
  if (epoch >= context_->store.state().promised) {
    follow(heartbeat, sender);
  }
  // A candidate waits for a fetch to end. But it may be standing because this steerer can't hear,
  // and then a fetch from it would never end.
  const bool futile = campaign_ && context_->store.seated() && !context_->store.head().untried() &&
                      heartbeat.head.membership != context_->store.head().membership;
  if (!futile) catch_up_.offer(heartbeat.head, sender);
  if (context_->store.head().position == heartbeat.head.position) seek_proof(heartbeat);
  acknowledge(epoch, heartbeat.beat, sender);
}

void Election::follow(const Heartbeat& heartbeat, const Sender& sender) {
  const Epoch epoch = heartbeat.head.position.epoch;
  const AwakeTime now = context_->now;
  const Timing timing = context_->timing();
  context_->store.promise(epoch, 0);
  // The steerer relays what it gets no direct answer to, even if later beats have overtaken it.
  if (sender.via != 0)
    context_->transport.use_relay(sender.server, sender.via, now + timing.takeover);
  if (epoch <= resigned_ || (epoch == last_leader_.epoch && heartbeat.beat <= last_leader_.beat))
    return;

  // A steerer that talks but isn't answered by a majority may be deaf, or its followers may be
  // starved of the processor. It can't tell which, but they can, since their clocks count only the
  // time in which they ran. So each follower makes the check of quorum for itself.
  if (epoch != last_leader_.epoch || heartbeat.confirmed > last_leader_.confirmed) {
    last_leader_.confirmed = heartbeat.confirmed;
    last_leader_.majority_due =
        now + (heartbeat.confirmed == 0 ? timing.longest_round_trip() : timing.quorum_check());
  }
  if (epoch != last_leader_.epoch) last_leader_.first_news = 0;
  last_leader_.sender = sender;
  last_leader_.epoch = epoch;
  last_leader_.beat = heartbeat.beat;
  last_leader_.committed_through = heartbeat.committed_through;
  last_leader_.successors = heartbeat.successors;
  last_leader_.transferee = heartbeat.transferee;
  last_leader_.outage = heartbeat.outage.cause;
  context_->monitor->seconds_to_era = heartbeat.outage.seconds_left;
  if (heartbeat.receipts) context_->receipts = *heartbeat.receipts;
  note_hearing(heartbeat);
  if (now < last_leader_.majority_due) support(heartbeat);
  if (heartbeat.resigning) {
    note_resignation(epoch, heartbeat.transferee != 0 && heartbeat.transferee != context_->self);
  }
}

// The steerer names the seats that it doesn't hear. A server has to ask for a new list of seats,
// so one that goes without it for as long isn't heard either.
void Election::note_hearing(const Heartbeat& heartbeat) {
  std::optional<AwakeTime>& since = last_leader_.lacks_membership_since;
  if (heartbeat.head.membership == context_->store.head().membership) {
    since.reset();
    context_->quiet = heartbeat.quiet_or_unheard();
    context_->roll = heartbeat.roll();
    last_leader_.deaf =
        context_->store.on_roster() &&
        has_seat(heartbeat.unheard, context_->membership().seat_of(context_->self).value());
  } else {
    since = since.value_or(context_->now);
    context_->quiet.reset();
    last_leader_.deaf |= context_->now - *since > context_->timing().resign_after();
  }
}

// Takes the heartbeat as a sign of a working steerer, and puts off any campaign.
void Election::support(const Heartbeat& heartbeat) {
  const AwakeTime now = context_->now;
  const Timing timing = context_->timing();
  turns_from_ = last_leader_.heard_until =
      std::min(now + timing.takeover, last_leader_.majority_due);
  voted_for_ = 0;
  sticky_until_ = last_leader_.heard_until - timing.takeover + timing.stickiness();
  rival_until_ = now;
  context_->end_order();
  inquiries_.stop();
  context_->note_contact();
  reported_steerer_ = 0;
  failed_ = false;
  turnout_.reset();
  ++signs_of_life_;
  context_->had_steerer = true;
  // A vote in a later epoch goes on to its end, since a majority may already have promised it.
  if (campaign_ && campaign_->epoch() <= heartbeat.head.position.epoch) campaign_.reset();
}

// For a heartbeat whose entry this server holds. Heartbeats that were held up since the process
// stopped can't prove it: a majority has answered none that is new to the last server to stop.
void Election::seek_proof(const Heartbeat& heartbeat) {
  const Head& head = heartbeat.head;
  if (head.position == started_with_ || head.position.epoch != last_leader_.epoch) return;
  if (last_leader_.first_news == 0) last_leader_.first_news = heartbeat.beat;
  const bool current = heartbeat.confirmed >= last_leader_.first_news;
  // An entry that admits a loss claims nothing, however late it comes.
  context_->proven |= current || head.untried();
  if (current) context_->confirmed_term = head.position.epoch;
  // It takes over the others' count of the time without frames. An earlier count would be void,
  // since copies may have steered while this server was down.
  if (current && context_->store.seated()) context_->store.count_frameless(heartbeat.frameless);
}

// A server that voted in an election that failed can't acknowledge the steerer that stayed. In Raft
// it would force a new election. Here it gives up its incarnation, and with it the promise, and is
// admitted again: that is as safe as a reboot, and costs no takeover.
void Election::withdraw_failed_vote(const Heartbeat& heartbeat) {
  const Epoch epoch = heartbeat.head.position.epoch;
  Store& store = context_->store;
  if (epoch >= store.state().promised) failed_vote_.reset();
  if (epoch >= store.state().promised || epoch < store.head().position.epoch) return;
  if (!failed_vote_ || failed_vote_->epoch != epoch) failed_vote_ = {epoch, 0, context_->now};
  if (context_->now < failed_vote_->since + context_->timing().quorum_check()) {
    failed_vote_->beat = std::max(failed_vote_->beat, heartbeat.beat);
  } else if (heartbeat.confirmed > failed_vote_->beat) {  // it has a majority without this server
    store.reincarnate(context_->fresh_id());
    failed_vote_.reset();
    campaign_.reset();
    resigned_ = std::min(resigned_, epoch - 1);
    context_->notice("the election that this server voted in failed, so it joins anew");
  }
}

void Election::acknowledge(Epoch epoch, uint64_t beat, const Sender& sender) {
  const Store& store = context_->store;
  const auto stall = context_->stall();
  context_->transport.reply(
      sender, Packed(Ack{.epoch = epoch,
                         .beat = beat,
                         .direct = sender.via == 0,
                         .incarnation = store.state().incarnation,
                         .promised = store.state().promised,
                         .held = store.head().position,
                         .saved = store.saved().position,
                         .heard = store.state().heard,
                         .stall = stall,
                         .wall = context_->stalled() ? context_->monitor->wall : 0ns,
                         .readers_disagree = stall && stall->watch.readers_disagree,
                         .unproven = !context_->proven,
                         .floor = stall ? store.head().floor : EraFloor{},
                         .had_frames = stall && stall->watch.had_frames,
                         .lag = stall ? stall->watch.lag : 0ns,
                         .once_read = stall ? stall->watch.once_read : std::nullopt}));
}

void Election::on(const Fetched& fetched, const Sender& /*sender*/) {
  if (catch_up_.on_fetched(fetched) && steerer() != 0) {
    acknowledge(last_leader_.epoch, last_leader_.beat, last_leader_.sender);
  }
}

void Election::on_saved() {
  if (!leader_ && steerer() != 0)
    acknowledge(last_leader_.epoch, last_leader_.beat, last_leader_.sender);
  if (const auto waiting = std::exchange(unsaved_vote_, std::nullopt)) {
    on(waiting->first, waiting->second);
  }
}

void Election::on(const Ack& ack, const Sender& sender) {
  if (!leader_) return;
  if (ack.held.epoch > leader_->epoch()) {
    step_down("a later epoch has begun");
    inquiries_.ask(sender);
  } else {
    leader_->on_ack(ack, sender);
  }
}

void Election::note_resignation(Epoch epoch, bool successor_known) {
  // An epoch above all that this server has promised may be a stray's. To record it would make this
  // server ignore every steerer below it.
  if (epoch <= resigned_ || epoch > context_->store.state().promised) return;
  resigned_ = epoch;
  if (epoch != last_leader_.epoch || last_leader_.heard_until <= context_->now) return;
  last_leader_.heard_until = context_->now;
  turns_from_ = context_->now + (successor_known ? context_->timing().takeover : 0ns);
  if (voted_for_ == 0) sticky_until_ = context_->now;
}

void Election::resign(ServerId transferee, std::string_view why) {
  const Heartbeat last = leader_->resign(transferee);
  step_down(why);
  follow(last, {context_->self});
}

void Election::step_down(std::string_view why) {
  context_->log(Event::Kind::stepped_down, leader_->epoch(), std::string(why));
  last_leader_ = {.sender = {context_->self}, .heard_until = context_->now};
  turns_from_ = context_->now + context_->timing().takeover;
  leader_.reset();
}

ServerId Election::steerer() const {
  if (leader_) return context_->self;
  const bool current = last_leader_.epoch == context_->store.state().promised;
  return current && context_->now < last_leader_.heard_until ? last_leader_.sender.server : 0;
}

Outage::Cause Election::outage() const {
  if (!context_->watch()) return Outage::Cause::none;
  if (steerer() == 0) return Outage::Cause::no_steerer;
  return leader_ ? leader_->followers().stall().cause : last_leader_.outage;
}

ServerId Election::known_steerer() const { return steerer() != 0 ? steerer() : reported_steerer_; }

}  // namespace sc::quorum
