#pragma once

// The rise to a feature level that some members don't offer.
//
// Below kBasePinsLevel only a server of 0.6.0 pins the narrower scopes, and the rise ends any way
// back to that release. So the steering is handed to such a server for as long as one can keep it.
// The level rises once they have all fallen silent, or those that answer have failed to steer.

#include "protocol/quorum/change_requests.h"

namespace sc::quorum {

class Rise {
 public:
  Rise(Context& context, Election& election) : context_(&context), election_(&election) {}

  void on(const Heartbeat& heartbeat);
  // After each event.
  void advance();
  struct Step {
    bool rises = false;
    std::optional<ServerId> transferee;
  };
  // For the steerer.
  Step step_toward(uint32_t level, const ChangeRequests& changes) const;

 private:
  bool may_take_over(ServerId older, const ChangeRequests& changes) const;
  bool can_do_without_older(uint32_t level) const;

  Context* context_;
  Election* election_;
  AwakeTime advanced_;
  AwakeTime followed_until_;         // this server has steered since
  std::optional<Epoch> older_term_;  // the last whose steerer was of 0.6.0
  Duration newer_steered_{};         // since the last frame of an older release
};

}  // namespace sc::quorum
