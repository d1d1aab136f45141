#pragma once

// Followers have nothing to say to each other until their steerer stops, so a cut between them
// shows only when it is too late. An administrator can have them call each other before that, with
// a small datagram and with the largest.

#include <map>

#include "protocol/quorum/context.h"

namespace sc::quorum {

class Probes {
 public:
  explicit Probes(Context& context) : context_(&context) {}

  // Calls the members that are unheard, or soon would be.
  void probe();
  void hear(const ReceivedMessage& received);
  // Fills in `unheard` and `drops_large_to`, by the last moments of probing.
  void describe(ServerStatus& status) const;

 private:
  using Times = std::map<ServerId, AwakeTime>;

  std::vector<ServerId> members_without(const Times& times,
                                        AwakeTime since = AwakeTime::min()) const;

  Context* context_;
  Times heard_;
  Times answered_large_;
  AwakeTime probe_at_;
  AwakeTime listens_until_;
};

}  // namespace sc::quorum
