#pragma once

// What a host's page says of its span, its agent and its servers.

#include <memory>

#include "admin/view.h"
#include "agent/report.h"
#include "base/result.h"
#include "spanclock/spanclock.h"
#include "time/slot.h"

namespace sc::cli {

using ClockHandle = std::unique_ptr<spanclock, decltype(&spanclock_close)>;

// In these, an empty `page` means $SPANCLOCK_PAGE, or else the default.

Result<ClockHandle> open_clock(const std::string& page);
// One read, through the library as an application makes it.
Result<Span> read_span(const std::string& page);

inline Span span_of(const spanclock_span& span) {
  return {ClusterTime{Duration{span.earliest_ns}}, ClusterTime{Duration{span.latest_ns}}};
}

struct HostState {
  Result<Span> span;  // or why the read was refused
  AgentReport report;
  DoubtfulWindow doubtful;
  std::optional<LocalTime> now;  // absent if the clocks have left the page's oscillator
  std::optional<Duration> age;   // of the published span

  // The page claims a working sync, but has stood still for many rounds.
  bool agent_silent() const;
  // They add up to the half-width. Empty if the read was refused.
  NamedParts parts() const;
  Result<> health(Duration limit) const;
};

Result<HostState> inspect_host(const std::string& page);

}  // namespace sc::cli
