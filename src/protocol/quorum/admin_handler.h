#pragma once

// Answers administrators, or passes their requests to the steerer.

#include <optional>

#include "protocol/quorum/change_requests.h"
#include "protocol/quorum/recovery_requests.h"

namespace sc::quorum {

class AdminHandler {
 public:
  AdminHandler(Context& context, Election& election)
      : context_(&context),
        election_(&election),
        changes_(context, election),
        recoveries_(context, election) {}

  // Anything but AskStatus. `forwarder` is the server that passed it on, if any.
  void on_request(const ForwardedRequest& request, const std::optional<Sender>& forwarder);
  // The one that administrators get. Null until known.
  const Roster* shown_roster() const;
  const ChangeRequests& changes() const { return changes_; }
  RecoveryRequests& recoveries() { return recoveries_; }
  const RecoveryRequests& recoveries() const { return recoveries_; }

 private:
  AdminReply::Answer answer(const AdminRequest& request);
  AdminReply::Answer page(const AskRoster& ask) const;
  void finish(Outcome& outcome) const;

  Context* context_;
  Election* election_;
  ChangeRequests changes_;
  RecoveryRequests recoveries_;
};

}  // namespace sc::quorum
