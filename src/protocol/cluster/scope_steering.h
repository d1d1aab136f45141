#pragma once

// What a server says of the steering of a site or region, and what an operator may tell its
// steerer. The rules are those of spec/scopes.md.

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster/scope_table.h"
#include "protocol/cluster/wait.h"

namespace sc {

struct ScopeSteering {
  ScopeKey key;
  Generation generation;
  ServerId steerer = 0;  // the one that this server has lately voted for; 0: none
  uint64_t era = 0;      // the newest on its disk
  bool sure = false;     // its vote counts toward a majority
  bool steered = false;  // frames are being committed

  // The rest is set only by the steerer.
  uint64_t ticket = 0;  // for a word. It changes with each, and whenever a voter joins or leaves
  std::vector<ServerId> silent;
  std::optional<Wait> wait;
  bool word_pending = false;
  std::string refusal;             // why the last word that was taken came to nothing
  uint64_t ticket_spent = 0;       // by that word
  bool changing = false;           // the old voters have yet to hand over
  bool lacks_old_voters = false;   // and too few of them answer
  bool lacks_sure_voters = false;  // a majority answers, but too few of those count
  Duration creditable{};           // as in ServerStatus

  void fields(auto& visit) {
    visit(key, generation, steerer, era, sure, steered, ticket, silent, wait, word_pending, refusal,
          ticket_spent, changing, lacks_old_voters, lacks_sure_voters, retired<bool>(), creditable,
          later());
  }
};

}  // namespace sc
