#pragma once

// What an application can ask of its host's clock.

#include <optional>

#include "common/time/scope.h"
#include "common/time/span.h"

namespace sc::lab {

struct Answer {
  std::optional<Span> span;  // absent: refused, or the host has no such scope
  ScopeId scope = 0;
};

class HostTime {
 public:
  // One call, in the cluster's scope alone or in all that the host has.
  virtual PerScope<Answer> read(bool all_scopes) const = 0;
  // A read will follow soon.
  virtual void expect_read() const {}
  virtual bool waits_in(Scope scope) const = 0;
  // How long until a read should be past `time`. Nothing if the host refuses.
  virtual std::optional<Duration> until_past(Scope scope, ClusterTime time) const = 0;

 protected:
  ~HostTime() = default;
};

}  // namespace sc::lab
