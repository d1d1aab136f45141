#pragma once

// What a host's page says of its span, its agent and its servers.

#include <memory>

#include "common/base/result.h"
#include "common/time/doubt_list.h"
#include "common/time/lease.h"
#include "common/time/margin_list.h"
#include "library/reader/c_types.h"
#include "platform/page/page.h"
#include "protocol/agent/report.h"
#include "tools/admin/view.h"

namespace sc::cli {

using ClockHandle = std::unique_ptr<spanclock, decltype(&spanclock_close)>;

// In these, an empty `page` means $SPANCLOCK_PAGE, or else the default.

// The library's error in words. For an unknown scope, they list those that the host has.
std::string page_error(const std::string& page, const std::string& scope, int error);
Result<ClockHandle> open_clock(const std::string& page, const std::string& scope = "cluster");
// One read, through the library as an application makes it.
Result<Span> read_span(const std::string& page, const std::string& scope = "cluster");

// A host in one of its scopes.
struct HostState {
  Scope scope = Scope::cluster;
  std::string scope_name;    // "cluster", or the site's or the region's
  Result<Span> span;         // or why the read was refused
  int error = SPANCLOCK_OK;  // of that read
  std::shared_ptr<const PageContents> page;
  AgentReport report;
  Era era;                            // id 0: the page holds no span
  DoubtfulWindow doubtful;            // the latest
  std::optional<MarginList> margins;  // absent if the agent is from before release 0.7.0
  DoubtList doubts;
  bool own_scopes = false;  // their times may be any way apart
  std::optional<HeldLease> lease;
  // Of a region's or a site's time. Absent if the agent is from before release 0.7.0.
  std::optional<ClusterTime> unbroken_since;
  std::optional<LocalTime> now;  // absent if the clocks have left the page's oscillator
  std::optional<Duration> age;   // of the published span
  std::optional<Duration> idle;  // since the agent last looked at its clocks; absent if not known
  std::optional<std::string> unused_vmclock;
  // Of the cluster's stamps, as of now. Absent if the host has none, or no span.
  std::optional<UtcOffset> utc_offset;
  std::optional<Duration> utc_half_width;  // of a read of UTC; absent if that is refused

  // The agent has long left the page alone, or the page claims a working sync although no reply has
  // been noted on it for many rounds.
  bool agent_silent() const;
  // The agent's state is of the cluster's scope. It may get no time in a narrower one all the same.
  AgentState state() const;
  bool syncing() const;
  // Until reads go back to the base span, if no sync comes. Absent unless they are leased.
  std::optional<Duration> lease_left() const;
  // Of a read by the base span, while they are. Absent if it would be refused.
  std::optional<Duration> base_half_width() const;
  // They add up to the half-width. Empty if the read was refused.
  NamedParts parts() const;
  std::vector<std::string> warnings() const;
  // With no `limit`, the half-width that is expected of its scope.
  Result<> health(std::optional<Duration> limit = std::nullopt) const;
  // A silence that is longer than this is no ordinary gap between rounds.
  Duration patience() const;
};

// One for each of the host's scopes, the cluster's first.
using HostStates = std::vector<HostState>;
Result<HostStates> inspect_scopes(const std::string& page);
// The one that `scope` names, as the library takes it.
Result<HostState> choose_scope(const HostStates& states, const std::string& scope);
// The first that is unhealthy, or else the widest.
const HostState& worst_scope(const HostStates& states,
                             std::optional<Duration> limit = std::nullopt);
Result<HostState> inspect_host(const std::string& page, const std::string& scope = "cluster");

}  // namespace sc::cli
