#pragma once

// One round of reports to the steerer of a site or region, as its policy and its check take them:
// the scope's time stands where the cluster's would.

#include <map>
#include <optional>
#include <vector>

#include "protocol/steering/messages.h"

namespace sc {

class ScopeReports {
 public:
  ScopeReports(ScopeKey key, std::vector<ProbeReply> replies, const Settings& settings);

  const std::vector<ProbeReply>& replies() const { return replies_; }
  const ScopeSpans& spans_of(size_t reply) const { return spans_[reply]; }
  // The newest of which an anchor has a span, in this scope or a wider one. Id 0: none.
  Era era(Scope scope) const;
  // The highest lower edge of the cluster's time that enough servers of one site can read.
  std::optional<ClusterTime> cluster_time(const Roster& roster) const;

  // Has the scope lean toward the narrowest of the wider scopes, from `from` up, that is steered
  // and near. `leads` keeps that one's lead over each anchor's wall clock, for when there is none.
  void aim(Scope from, std::map<ServerId, Duration>& leads);

  // The replies, with the spans that enough ties of one site give in place of the anchors' own.
  std::vector<ProbeReply> by_ties(const std::map<ServerId, Tie>& ties, const Era& era,
                                  const Roster& roster) const;
  std::vector<ProbeReply> by_birth(const BirthTie& birth) const;
  // Whether the birth's tie stays true beside a first frame that was made of these reports.
  bool keeps_to(const BirthTie& birth, const Frame& first, const Roster& roster) const;

 private:
  std::vector<ProbeReply> with_estimates(const Era& era, const auto& estimate_at) const;

  ScopeKey key_;
  std::vector<ProbeReply> replies_;
  std::vector<ScopeSpans> spans_;  // for each of those
};

}  // namespace sc
