// Election: following a steerer, and ceasing to be one.

#include "quorum/election.h"

namespace sc::quorum {

Election::Election(Context& context, std::vector<Address> seeds)
    : context_(&context),
      seeds_(std::move(seeds)),
      learner_(context),
      inquiry_round_(context.fresh_id()) {
  // A server that has just started can't tell yet whether a steerer is in office.
  Duration listening = context.timing().takeover;
  if (alone()) listening = context.store.seated() ? 0ns : context.timing().doubt();
  turns_from_ = context.now + listening;
  inquire_at_ = context.now + (context.store.on_roster() ? context.timing().beat() : 0ns);
  loyal_until_ = context.now + context.timing().loyalty();
}

void Election::on(const Heartbeat& heartbeat, const Origin& origin) {
  if (confront(heartbeat.head, origin)) return;
  const Epoch epoch = heartbeat.head.position.epoch;
  if (office_) {
    if (epoch <= office_->epoch()) return;
    step_down("a later epoch has begun");
  }
  notice_stranding(heartbeat);
  if (epoch >= context_->store.memory().promised) {
    follow(heartbeat, origin);
  }
  // A steerer that this server stands against may be deaf, and then no fetch from it would end.
  const bool doubted = campaign_ && context_->store.seated() && !context_->store.head().untried() &&
                       heartbeat.head.membership != context_->store.head().membership;
  if (!doubted) learner_.offer(heartbeat.head, origin);
  // So the count outlives any number of reboots, one after another.
  if (context_->store.head().position == heartbeat.head.position) {
    context_->store.count_frameless(heartbeat.frameless);
  }
  acknowledge(epoch, heartbeat.beat, origin);
}

void Election::follow(const Heartbeat& heartbeat, const Origin& origin) {
  const Epoch epoch = heartbeat.head.position.epoch;
  const LocalTime now = context_->now;
  const Timing timing = context_->timing();
  context_->store.promise(epoch, 0);
  if (epoch == reign_.epoch && heartbeat.beat < reign_.beat) return;
  if (origin.via != 0) context_->link.use_relay(origin.server, origin.via, now + timing.takeover);
  if (epoch <= resigned_ || (epoch == reign_.epoch && heartbeat.beat == reign_.beat)) return;

  if (epoch != reign_.epoch || heartbeat.confirmed > reign_.confirmed) {
    reign_.confirmed = heartbeat.confirmed;
    reign_.doubt_at = now + (heartbeat.confirmed == 0 ? timing.patience() : timing.doubt());
  }
  reign_.origin = origin;
  reign_.epoch = epoch;
  reign_.beat = heartbeat.beat;
  reign_.heirs = heartbeat.heirs;
  reign_.chosen = heartbeat.chosen;
  context_->note_hosts_time(heartbeat.hosts_time);
  if (now < reign_.doubt_at) stand_by(heartbeat);
  if (heartbeat.resigning) {
    end_reign(epoch, heartbeat.chosen != 0 && heartbeat.chosen != context_->self);
  }
}

// A steerer that talks but isn't answered may be deaf, or its followers may be starved of the
// processor. It can't tell which, but they can: a starved one hasn't been awake long enough to
// doubt.
void Election::stand_by(const Heartbeat& heartbeat) {
  const LocalTime now = context_->now;
  const Timing timing = context_->timing();
  turns_from_ = reign_.heard_until = std::min(now + timing.takeover, reign_.doubt_at);
  loyal_to_ = 0;
  loyal_until_ = reign_.heard_until - timing.takeover + timing.loyalty();
  rival_until_ = ordered_until_ = now;
  inquire_at_ = kNever;
  context_->note_contact();
  rumour_ = 0;
  failed_ = false;
  census_.reset();
  ++signs_of_life_;
  context_->had_steerer = true;
  // A vote goes on to its end, since a majority may already have left this steerer.
  if (campaign_ && campaign_->epoch() <= heartbeat.head.position.epoch) campaign_.reset();
}

// A server that voted in an election that failed can't acknowledge the steerer that stayed. Rather
// than force a takeover, it gives up its incarnation, promise and all, and is admitted again.
void Election::notice_stranding(const Heartbeat& heartbeat) {
  const Epoch epoch = heartbeat.head.position.epoch;
  Store& store = context_->store;
  if (epoch >= store.memory().promised) stranding_.reset();
  if (epoch >= store.memory().promised || epoch < store.head().position.epoch) return;
  if (!stranding_ || stranding_->epoch != epoch) stranding_ = {epoch, 0, context_->now};
  if (context_->now < stranding_->since + context_->timing().doubt()) {
    stranding_->beat = std::max(stranding_->beat, heartbeat.beat);
  } else if (heartbeat.confirmed > stranding_->beat) {  // it has a majority without this server
    store.reincarnate(context_->fresh_id());
    stranding_.reset();
    campaign_.reset();
    resigned_ = std::min(resigned_, epoch - 1);
    context_->notice("the election that this server voted in failed, so it joins anew");
  }
}

void Election::acknowledge(Epoch epoch, uint64_t beat, const Origin& origin) {
  const Store& store = context_->store;
  context_->link.reply(
      origin, Packed(Ack{epoch, beat, origin.via == 0, store.memory().incarnation,
                         store.memory().promised, store.head().position, store.saved().position,
                         store.memory().heard, kFeatureLevel, context_->stall()}));
}

void Election::on(const Fetched& fetched, const Origin& /*origin*/) {
  if (learner_.on_fetched(fetched) && steerer() != 0) {
    acknowledge(reign_.epoch, reign_.beat, reign_.origin);
  }
}

void Election::on_saved() {
  if (!office_ && steerer() != 0) acknowledge(reign_.epoch, reign_.beat, reign_.origin);
  if (const auto waiting = std::exchange(unsaved_vote_, std::nullopt)) {
    on(waiting->first, waiting->second);
  }
}

void Election::on(const Ack& ack, const Origin& origin) {
  if (!office_) return;
  if (ack.held.epoch > office_->epoch()) {
    step_down("a later epoch has begun");
    context_->link.reply(origin, inquiry());
  } else {
    office_->on_ack(ack, origin);
  }
}

void Election::end_reign(Epoch epoch, bool successor_known) {
  // An epoch that this server has never met may be a stray's, far above all that will follow.
  if (epoch <= resigned_ || epoch > context_->store.memory().promised) return;
  resigned_ = epoch;
  if (epoch != reign_.epoch || reign_.heard_until <= context_->now) return;
  reign_.heard_until = context_->now;
  turns_from_ = context_->now + (successor_known ? context_->timing().takeover : 0ns);
  if (loyal_to_ == 0) loyal_until_ = context_->now;
}

void Election::resign(ServerId chosen, std::string_view why) {
  const Heartbeat last = office_->resign(chosen);
  step_down(why);
  follow(last, {context_->self});
}

void Election::step_down(std::string_view why) {
  context_->events.push_back({Event::Kind::stepped_down, office_->epoch(), 0, std::string(why)});
  reign_ = {.origin = {context_->self}, .heard_until = context_->now};
  turns_from_ = context_->now + context_->timing().takeover;
  office_.reset();
}

ServerId Election::steerer() const {
  if (office_) return context_->self;
  const bool current = reign_.epoch == context_->store.memory().promised;
  return current && context_->now < reign_.heard_until ? reign_.origin.server : 0;
}

ServerId Election::lately_chosen() const {
  return context_->now < reign_.heard_until + context_->timing().patience() ? reign_.chosen : 0;
}

ServerId Election::rumoured_steerer() const { return steerer() != 0 ? steerer() : rumour_; }

}  // namespace sc::quorum
