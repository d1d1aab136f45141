#pragma once

// What one server has of the cluster's committed frames for its own site and region: their permits,
// which it passes on to their steerers, and their first pins.

#include <optional>

#include "protocol/quorum/quorum.h"
#include "protocol/steering/messages.h"

namespace sc {

class HeldPermits {
 public:
  // `frame` is the quorum's payload, which may never be committed. `ids` are the server's scopes.
  void offer(const Frame& frame, bool is_new, const Quorum& quorum, const PerScope<ScopeId>& ids);
  // Takes what was offered, once `committed` covers it. Gives the first pins among it.
  PerScope<Pins> take_committed(const quorum::Position& committed);
  std::optional<Permit> of(ScopeKey key) const {
    return held_.ids[key.scope] == key.id ? held_.permits[key.scope] : std::nullopt;
  }

 private:
  struct Extract {
    quorum::Position position;
    PerScope<ScopeId> ids;
    PerScope<std::optional<Permit>> permits;
  };

  Epoch offered_in_ = 0;
  std::optional<Extract> offered_;
  Extract held_;
};

}  // namespace sc
