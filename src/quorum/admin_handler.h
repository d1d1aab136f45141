#pragma once

// Answers administrators, or passes their requests to the steerer.

#include <deque>
#include <optional>

#include "quorum/election.h"

namespace sc::quorum {

class AdminHandler {
 public:
  AdminHandler(Context& context, Election& election) : context_(&context), election_(&election) {}

  // Anything but AskStatus. `forwarder` is the server that passed it on, if any.
  void on_request(const ForwardedRequest& request, const std::optional<Origin>& forwarder);
  // The one that administrators get. Null until known.
  const Roster* shown_roster() const;

 private:
  using Answer = decltype(AdminReply::answer);

  // A change that is being put together or carried out.
  struct PendingChange {
    uint64_t id = 0;
    Epoch epoch = 0;
    uint64_t beat = 0;  // when it was first seen
    Assembly assembly;
    uint64_t version = 0;  // that it gave the roster, once it has begun
  };
  struct Ticket {
    uint64_t value = 0;
    uint64_t signs_of_life = 0;  // any more show that the cluster isn't stuck after all
    LocalTime expires;
    bool needed = false;
    bool forced = false;
    bool declared = false;
    uint64_t beat = 0;  // the steerer's, when it last offered this
  };

  Answer answer(const AdminRequest& request);
  Answer page(const AskRoster& ask);
  Outcome change(const AskChange& ask, Leader& leader);
  Outcome begin(const Change& change, PendingChange& pending, Leader& leader);
  Outcome carry_out(Configuration configuration, PendingChange& pending, Leader& leader);
  Outcome make_way(uint64_t id, const Leader& leader);
  Outcome transfer(const AskTransfer& ask, const Leader& leader);
  Answer offer_recovery();
  bool founded() const;
  Outcome found();
  Outcome recover(Word word);
  Outcome force(Word word);
  std::optional<Outcome> test(Word word, const Watch& watch) const;

  PendingChange& pending(uint64_t id, const Leader& leader);
  Outcome hand_over(ServerId successor, const Leader& leader);
  Outcome outcome(Outcome::Kind kind, std::string text = {}) const;

  Context* context_;
  Election* election_;
  std::deque<PendingChange> pending_changes_;
  uint64_t left_for_ = 0;  // the last request for its own removal that made this server resign
  std::optional<Ticket> ticket_;
};

}  // namespace sc::quorum
