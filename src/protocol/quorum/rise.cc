#include "protocol/quorum/rise.h"

#include <utility>

namespace sc::quorum {
namespace {

constexpr Duration kTakenForDown = 3s;
// Time for three handovers, in which the narrower scopes widen by about 3 ms.
constexpr Duration kOlderCannotSteerAfter = 6s;

}  // namespace

void Rise::on(const Heartbeat& heartbeat) {
  if (!heartbeat.quiet) older_term_ = heartbeat.head.position.epoch;
}

void Rise::advance() {
  const Duration elapsed = context_->now - std::exchange(advanced_, context_->now);
  if (election_->leader() == nullptr) followed_until_ = context_->now;
  if (election_->steerer() == 0) return;
  if (older_term_ != context_->store.head().position.epoch) {
    newer_steered_ += elapsed;
  } else if (context_->store.frameless() == 0ns) {
    newer_steered_ = 0ns;
  }
}

// After a handover has failed, the cluster first gets some frames. A steerer that has resigned may
// have done so in order to be removed, so that request gets time to arrive.
bool Rise::may_take_over(ServerId older, const ChangeRequests& changes) const {
  const Timing timing = context_->timing();
  if (const auto handover = election_->last_handover()) {
    const Duration age = context_->now - handover->at;
    if (handover->to != context_->self && age < 3 * timing.longest_round_trip()) return false;
    if (handover->from == older && age < timing.longest_round_trip()) return false;
  }
  return !changes.is_to_leave(older) && election_->leader()->responsive(older, timing.takeover);
}

bool Rise::can_do_without_older(uint32_t level) const {
  const Leader& leader = *election_->leader();
  const Membership& membership = context_->membership();
  const Timing timing = context_->timing();
  const auto offers = [&](size_t seat) {
    return leader.responsive(membership.id(seat), timing.takeover) &&
           leader.followers().find(membership.id(seat)).feature_level >= level;
  };
  return newer_steered_ > kOlderCannotSteerAfter &&
         context_->now - followed_until_ > timing.longest_round_trip() && membership.enough(offers);
}

Rise::Step Rise::step_toward(uint32_t level, const ChangeRequests& changes) const {
  const Leader& leader = *election_->leader();
  bool all_offer = true;
  for (const Member& member : context_->store.roster()->members) {
    const Follower follower = leader.followers().find(member.id());
    const bool heard = follower.incarnation != 0;
    if ((heard && follower.feature_level >= level) ||
        context_->now - follower.heard > kTakenForDown)
      continue;
    all_offer = false;
    if (may_take_over(member.id(), changes)) return {.transferee = member.id()};
  }
  // Disks of kDatedErasLevel are taken to have missed no era that led the date.
  const bool dated =
      context_->settings().feature_level >= kDatedErasLevel || !context_->store.head().untried();
  return {.rises = dated && leader.roster_saved() && (all_offer || can_do_without_older(level))};
}

}  // namespace sc::quorum
