#pragma once

// What a view shows of the sites and regions that steer themselves, and the one command that helps
// each that is in trouble.

#include <optional>
#include <string>
#include <vector>

#include "protocol/recovery/scope_word.h"
#include "tools/admin/view.h"

namespace sc {

// Spans that are narrow again sooner than this need no operator.
inline constexpr Duration kWorthACommand = 10s;

struct OwnScope {
  ScopeSummary summary;
  const Member* steerer = nullptr;  // null unless one answers that has a majority
  ScopeSteering steering;           // that one's account, or blank
  std::vector<std::string> silent;  // its members that don't answer
  bool in_reach = false;            // any of them does
  bool steered = false;             // by any voter's account
  bool cut_off = false;             // its steerer gets no frames of the cluster

  ScopeKey key() const { return {summary.kind, id_of(summary.name)}; }
  std::string title() const;  // "site east"
};

// In the order of `summarize_scopes`. Empty below kOwnScopesLevel.
std::vector<OwnScope> own_scopes(const ClusterView& view);

// Why a scope in reach gets no frames.
std::optional<Wait> wait_of(const OwnScope& scope);
// Leaves out those that the cluster's own remedy covers.
std::vector<SharedWait> scope_waits(const ClusterView& view);
// For those that an outage has left wide for long, and that a word would narrow at once.
std::vector<std::string> scope_narrowing_advice(const ClusterView& view);

struct ScopesInACut {
  std::vector<std::string> steered;
  std::vector<std::string> widening;
};
// Nothing, unless some go on while the cluster has no steerer.
std::optional<ScopesInACut> scopes_in_a_cut(const ClusterView& view);

// With all that its steerer needs to be told of silent voters.
ScopeWord word_for(const OwnScope& scope, Duration down_for);

}  // namespace sc
