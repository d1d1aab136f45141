#pragma once

// A stamp with its timescale, and its text: "sc1-CLUSTER-ERA-SCOPE-SCOPEID-TIME". Each number has a
// fixed count of hexadecimal digits, so a text that was cut short is no token.
//
// The format grows in two ways. Fields that a reader may ignore follow a dot, and this release
// skips them. One that it must not ignore takes another digit after "sc", which this one refuses.

#include <optional>

#include "common/time/scope.h"
#include "common/time/span.h"
#include "spanclock/spanclock.h"

namespace sc {

struct Token {
  ClusterTime time;
  spanclock_timescale timescale{};

  // Reads at most SPANCLOCK_TOKEN_SIZE bytes.
  static std::optional<Token> parse(const char* text);
  void write(char out[SPANCLOCK_TOKEN_SIZE]) const;  // NOLINT(*-avoid-c-arrays): C's buffer

  Scope scope() const { return static_cast<Scope>(timescale.scope); }
  // Whether a host can have made it by the time of `reading`, in that scope. `refuse` is the
  // cluster's limit there, since the handle that made it may have had no other. A spanclock_error.
  int check_against(const spanclock_reading& reading, Duration refuse) const;
};

}  // namespace sc
