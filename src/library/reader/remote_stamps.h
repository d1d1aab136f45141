#pragma once

// Ids and commit waits on top of remote reads. No clock of this machine bears on their results.

#include <atomic>
#include <functional>

#include "library/reader/token.h"

namespace sc {

// One remote read within `timeout`, which also gives the half-width at which reads are refused.
// Results here are spanclock_error values.
using ReadRemotely = std::function<int(Duration timeout, spanclock_reading& out, Duration& limit)>;

// Thread-safe without locks.
class RemoteIds {
 public:
  int next(const ReadRemotely& read, const std::optional<Token>& after, Duration timeout,
           spanclock_id& id, Token& token);

 private:
  std::atomic<ClusterTime> last_ = ClusterTime::min();
};

int wait_past(const ReadRemotely& read, ClusterTime time, Duration timeout);

}  // namespace sc
