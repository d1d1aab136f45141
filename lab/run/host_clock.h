#pragma once

// One host's page as an application sees it: through libspanclock's public C interface alone.

#include <spanclock/spanclock.h>

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "time/scope.h"
#include "time/span.h"

namespace sc::lab {

struct Answer {
  std::optional<Span> span;  // absent: refused, or the host has no such scope
  ScopeId scope = 0;
};

class HostClock {
 public:
  // `scopes` has the name of each narrower scope that is to be waited in, or is empty there.
  // The page need not exist yet.
  static Result<HostClock> open(const std::string& page, const PerScope<std::string>& scopes = {});

  // Null if it was not opened in that scope.
  spanclock* handle(Scope scope = Scope::cluster) const { return handles_[scope].get(); }

  // One call, in the cluster's scope alone or in all that the host has.
  PerScope<Answer> read(bool all_scopes) const;
  // Whether each scope that it was opened in answers.
  bool is_ready() const;
  // How long until a read should be past `time`. Nothing if the host refuses.
  std::optional<Duration> until_past(Scope scope, ClusterTime time) const;

 private:
  struct Closer {
    void operator()(spanclock* clock) const { spanclock_close(clock); }
  };

  PerScope<std::unique_ptr<spanclock, Closer>> handles_;
};

}  // namespace sc::lab
