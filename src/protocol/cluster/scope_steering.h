#pragma once

// What a server says of the steering of a site or region, and what an operator may tell its
// steerer. The rules are those of spec/scopes.md.

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster/scope_table.h"
#include "protocol/cluster/status.h"

namespace sc {

struct ScopeSteering {
  ScopeKey key;
  Generation generation;
  ServerId steerer = 0;  // the one that this server has lately voted for; 0: none
  uint64_t era = 0;      // the newest on its disk
  bool sure = false;     // its vote counts toward a majority
  bool steered = false;  // frames are being committed

  // The rest is set only by the steerer.
  uint64_t ticket = 0;  // for a word. It changes whenever a voter joins or leaves
  std::vector<ServerId> silent;
  std::optional<Wait> wait;
  bool word_pending = false;
  std::string refusal;  // why the last word that was taken came to nothing

  void fields(auto& visit) {
    visit(key, generation, steerer, era, sure, steered, ticket, silent, wait, word_pending, refusal,
          later());
  }
};

}  // namespace sc
