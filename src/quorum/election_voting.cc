// Election: answering candidates.

#include "quorum/election.h"

namespace sc::quorum {

void Election::on(const Canvass& canvass, const Origin& origin) {
  const Head& own = context_->store.head();
  const Head theirs{canvass.held, canvass.lineage};
  Verdict verdict = Verdict::refused;
  // Later payloads alone are no reason to wait: going on by the disks allows for their loss.
  const bool later_roster = theirs.lineage.changes > own.lineage.changes;
  if (theirs.refutes(own) || (alone() && later_roster && theirs.supersedes(own))) {
    stand_down();
    context_->link.reply(origin, inquiry());
  } else if (!own.refutes(theirs)) {
    if (office_ && theirs.supersedes(own)) {
      step_down("a later epoch has begun");
      context_->link.reply(origin, inquiry());
    }
    take_hint(theirs.lineage, origin);
    if (!office_) end_reign(canvass.resigned, true);
    verdict = judge(canvass, origin);
  }
  context_->link.reply(origin, Packed(ballot_for(canvass, verdict)));
}

Ballot Election::ballot_for(const Canvass& canvass, Verdict verdict) const {
  const Store& store = context_->store;
  const Memory& own = store.memory();
  Ballot ballot{canvass.round,   canvass.stage,         verdict,
                own.incarnation, own.promised,          std::max(own.ceiling, own.heard.epoch),
                own.testimony,   context_->contacted(), ChangesHeard{own.heard.changes}};
  if (steerer() != 0 && !(office_ && office_->doubted())) ballot.heard = SteererHeard{steerer()};
  if (store.head().supersedes({canvass.held, canvass.lineage})) ballot.newer = store.head();
  ballot.seated = store.seated();
  ballot.watch = context_->watch();
  return ballot;
}

Verdict Election::judge(const Canvass& canvass, const Origin& origin) {
  const Store& store = context_->store;
  const bool outsider = store.roster() && !store.membership()->seat_of(origin.server) &&
                        canvass.held <= store.head().position;
  if (canvass.stage == Stage::inquiry || outsider) return Verdict::refused;
  const bool repeated = canvass.stage == Stage::vote && canvass.round == store.memory().round &&
                        canvass.epoch == store.memory().promised;
  if (repeated) return vote(canvass, origin);

  const bool loyal = context_->now < loyal_until_ && origin.server != loyal_to_;
  if (office_ ? !office_->doubted() : loyal) return Verdict::refused;
  const bool ahead = outranks_us(canvass, origin.server);
  // A candidate that can't save its own vote must not hold the others up.
  const bool voting = campaign_ && campaign_->voting() &&
                      store.verdict_on(campaign_->epoch()) != Verdict::cannot_save;
  if (canvass.stage == Stage::poll) {
    if (voting) return Verdict::refused;
    if (ahead) rival_until_ = context_->now + context_->timing().patience();
    return store.verdict_in_poll();
  }
  if (canvass.epoch <= store.memory().promised) return Verdict::refused;
  if (voting && std::pair{canvass.epoch, ahead} < std::pair{campaign_->epoch(), true}) {
    return Verdict::refused;
  }
  campaign_.reset();
  if (office_) step_down("a majority no longer answers, and another server stands");
  return vote(canvass, origin);
}

Verdict Election::vote(const Canvass& canvass, const Origin& origin) {
  Store& store = context_->store;
  store.promise(canvass.epoch, canvass.round);
  if (reign_.epoch < canvass.epoch) {  // its result isn't known yet
    loyal_to_ = origin.server;
    loyal_until_ = turns_from_ = context_->now + context_->timing().takeover;
  }
  const Verdict verdict = store.verdict_on(canvass.epoch);
  if (verdict != Verdict::granted) unsaved_vote_ = {canvass, origin};
  return verdict;
}

bool Election::outranks_us(const Canvass& canvass, ServerId candidate) const {
  const uint32_t own = campaign_ ? campaign_->rank() : rank();
  return std::pair{canvass.rank, candidate} < std::pair{own, context_->self};
}

}  // namespace sc::quorum
