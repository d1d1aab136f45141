#pragma once

// One host's page as an application sees it: through libspanclock's public C interface alone.

#include <spanclock/spanclock.h>

#include <memory>
#include <optional>
#include <string>

#include "common/base/result.h"
#include "run/host_time.h"

namespace sc::lab {

class HostClock final : public HostTime {
 public:
  // `scopes` has the name of each narrower scope that is to be waited in, or is empty there.
  // The page need not exist yet.
  static Result<HostClock> open(const std::string& page, const PerScope<std::string>& scopes = {});

  // Null if it was not opened in that scope.
  spanclock* handle(Scope scope = Scope::cluster) const { return handles_[scope].get(); }

  // Whether each scope that it was opened in answers.
  bool is_ready() const;

  PerScope<Answer> read(bool all_scopes) const override;
  bool waits_in(Scope scope) const override { return handle(scope) != nullptr; }
  std::optional<Duration> until_past(Scope scope, ClusterTime time) const override;

 private:
  struct Closer {
    void operator()(spanclock* clock) const { spanclock_close(clock); }
  };

  PerScope<std::unique_ptr<spanclock, Closer>> handles_;
};

}  // namespace sc::lab
