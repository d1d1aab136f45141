#pragma once

// The first pins of a site or region: rule 5 of spec/leases.md. They owe nothing to earlier ones,
// and so are narrow at once. Only the cluster's frames can show that a scope has had no pin in this
// era, so one of those commits them.

#include <memory>
#include <optional>
#include <vector>

#include "protocol/server/scope_reports.h"

namespace sc {

// By the cluster's steerer, for each unborn scope that this round allows. `frame` was made of these
// replies, and has its permits.
void give_births(const std::vector<ProbeReply>& replies, const Roster& roster, Frame& frame,
                 Mail& out);

// By the scope's own steerer. `roster` has only its servers.
std::optional<TetherRequest> birth_of(ScopeKey key, const ScopeReports& reports,
                                      const Permit& permit,
                                      const std::shared_ptr<const Roster>& roster, Mail& out);

}  // namespace sc
