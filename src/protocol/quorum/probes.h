#pragma once

// Followers have nothing to say to each other until their steerer stops, so a cut between them
// shows only when it is too late. An administrator can have them call each other before that.

#include <map>

#include "protocol/quorum/context.h"

namespace sc::quorum {

class Probes {
 public:
  explicit Probes(Context& context) : context_(&context) {}

  // Calls the members that are unheard, or soon would be.
  void probe();
  void hear(const Sender& sender);
  // The members that have sent nothing directly, in the last moments of probing.
  std::vector<ServerId> unheard() const { return unheard_since(LocalTime::min()); }

 private:
  std::vector<ServerId> unheard_since(LocalTime since) const;

  Context* context_;
  std::map<ServerId, LocalTime> heard_;
  LocalTime probe_at_;
  LocalTime listens_until_;
};

}  // namespace sc::quorum
