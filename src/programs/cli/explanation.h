#pragma once

// Why a host is as wide as it is, or refuses reads, and how long that will last.

#include "programs/cli/host.h"

namespace sc::cli {

struct Explanation {
  std::string cause;
  std::optional<Duration> ends_in;     // if it ends by itself at a known time; `cause` says so too
  std::optional<Duration> refuses_in;  // if the span goes on widening as it does

  std::string text() const;
};

Explanation explain(const HostState& state);

}  // namespace sc::cli
