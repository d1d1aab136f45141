#pragma once

// Answers administrators, or passes their requests to the steerer.

#include <deque>
#include <optional>

#include "quorum/election.h"

namespace sc::quorum {

class Desk {
 public:
  Desk(Context& context, Election& election) : context_(&context), election_(&election) {}

  // Anything but AskStatus. `forwarder` is the server that passed it on, if any.
  void on_request(const ForwardedRequest& request, const std::optional<Origin>& forwarder);
  // The one that administrators get. Null until known.
  const Roster* shown_roster() const;

 private:
  using Answer = decltype(AdminReply::answer);

  // A change that is being put together or carried out.
  struct Errand {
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
    bool ordered = false;
    bool declared = false;
    uint64_t beat = 0;  // the steerer's, when it last offered this
  };

  Answer answer(const AdminRequest& request);
  Answer page(const AskRoster& ask);
  Outcome change(const AskChange& ask, Office& office);
  Outcome begin(const Change& change, Errand& errand, Office& office);
  Outcome carry_out(Charter charter, Errand& errand, Office& office);
  Outcome make_way(uint64_t id, const Office& office);
  Outcome transfer(const AskTransfer& ask, const Office& office);
  Answer offer_recovery();
  bool founded() const;
  Outcome found();
  Outcome recover(Word word);
  Outcome order(Word word);
  std::optional<Outcome> test(Word word, const Watch& watch) const;

  Errand& errand(uint64_t id, const Office& office);
  Outcome hand_over(ServerId heir, const Office& office);
  Outcome outcome(Outcome::Kind kind, std::string text = {}) const;

  Context* context_;
  Election* election_;
  std::deque<Errand> errands_;
  uint64_t left_for_ = 0;  // the last request for its own removal that made this server resign
  std::optional<Ticket> ticket_;
};

}  // namespace sc::quorum
