#pragma once

// Carries out administrators' requests to change the roster or the steerer.
//
// A change is reported done only once a majority of the old members and one of the new have it on
// disk. Each request names the roster version or the epoch that its sender saw, and is stale
// against any other, so a late or replayed copy undoes nothing.

#include <deque>

#include "protocol/quorum/election.h"

namespace sc::quorum {

class ChangeRequests {
 public:
  ChangeRequests(Context& context, Election& election) : context_(&context), election_(&election) {}

  Outcome change(const AskChange& ask, Leader& leader);
  Outcome transfer(const AskTransfer& ask, const Leader& leader);

 private:
  // A change that is being put together or carried out.
  struct PendingChange {
    uint64_t id = 0;
    Epoch epoch = 0;
    uint64_t beat = 0;  // when it was first seen
    Assembly assembly;
    uint64_t version = 0;  // that it gave the roster, once it has begun
  };

  PendingChange& pending(uint64_t id, const Leader& leader);
  Outcome begin(const Change& change, PendingChange& pending, Leader& leader);
  Outcome carry_out(Configuration configuration, PendingChange& pending, Leader& leader);
  Outcome make_way(uint64_t id, const Leader& leader);
  Outcome hand_over(ServerId successor, const Leader& leader);

  Context* context_;
  Election* election_;
  std::deque<PendingChange> pending_changes_;
  uint64_t left_for_ = 0;  // the last request for its own removal that made this server resign
};

}  // namespace sc::quorum
