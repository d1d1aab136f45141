#pragma once

// What the quorum has changed, for the layer above to apply in the order of the fields. As with
// etcd's `Ready`, each change is reported once, and what is absent is as it was.

#include <memory>
#include <optional>

#include "protocol/cluster/status.h"
#include "protocol/quorum/register.h"
#include "protocol/sync/forks.h"

namespace sc {

struct Ready {
  struct Members {
    std::shared_ptr<const Roster> roster;  // the pointer changes whenever the roster does
    ChangeCount changes;
    Forks forks;

    bool operator==(const Members&) const = default;
  };
  struct Role {
    Standing standing = Standing::catching_up;
    Epoch epoch = 0;
    ServerId steerer = 0;  // 0: none
    bool untried = false;  // as in `Head`
    Word word = Word::none;

    bool operator==(const Role&) const = default;
  };

  // The cluster's history is not the one that this server had a seat in. Whatever was derived from
  // the payloads until now is void.
  bool left_history = false;
  std::optional<Members> members;
  // The newest that this server holds, committed or not. Empty in a new cluster. Good until the
  // next event.
  std::optional<ByteView> payload;
  std::optional<quorum::Position> committed;  // the entries of its epoch, up to this one
  std::optional<Role> role;
};

}  // namespace sc
