#pragma once

// The first pins of a site or region: rule 5 of spec/leases.md. They owe nothing to earlier ones,
// and so are narrow at once. Only the cluster's frames can show that a scope has had no pin in this
// era, so one of those commits them.

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/server/scope_reports.h"

namespace sc {

// The policy and the check: the frame that a steerer with no history makes of these replies.
using FirstFrame = std::function<std::optional<Frame>(
    const std::shared_ptr<const Roster>&, const Permit&, const std::vector<ProbeReply>&)>;

// By the cluster's steerer, for each new scope that this round allows. `frame` was made of these
// replies, and has its permits.
void give_births(const std::vector<ProbeReply>& replies, const Roster& roster, Frame& frame,
                 const FirstFrame& make);

// By the scope's own steerer. `roster` has only its servers.
std::optional<TetherRequest> birth_of(ScopeKey key, const ScopeReports& reports,
                                      const Permit& permit,
                                      const std::shared_ptr<const Roster>& roster,
                                      const FirstFrame& make);

// For a scope whose time has gone on into the era by leased pins: base pins that hold all of that.
std::optional<TetherRequest> birth_around_leases(ScopeKey key, const ScopeReports& reports,
                                                 const Permit& permit, const Roster& roster);

}  // namespace sc
