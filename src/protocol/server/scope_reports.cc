#include "protocol/server/scope_reports.h"

#include <algorithm>
#include <utility>

namespace sc {
namespace {

ScopeSpans spans_in(const ProbeReply& reply, const Settings& settings) {
  ScopeSpans spans;
  for (const Scope scope : kScopes) {
    const Knowledge& known = reply.report.times[scope];
    if (const auto span = known.span(); span && !span->crossed()) {
      const ClusterTime basis = std::ranges::max(known.estimates, {}, &Estimate::basis).basis;
      const Era era =
          scope == reply.scope.scope ? reply.era : settings.era(reply.wider_eras[scope]);
      spans[scope] = {.id = known.id, .era = era, .span = *span, .basis = basis};
    }
  }
  return spans;
}

}  // namespace

ScopeReports::ScopeReports(ScopeKey key, std::vector<ProbeReply> replies, const Settings& settings)
    : key_(key), replies_(std::move(replies)) {
  for (ProbeReply& reply : replies_) {
    PerScope<Knowledge>& times = reply.report.times;
    if (times[key.scope].id != key.id) times[key.scope] = {};
    spans_.push_back(spans_in(reply, settings));
    times = {{Knowledge{kClusterScope, times[key.scope].estimates}}};
    reply.lost_frame = {};
  }
}

Era ScopeReports::era(bool own) const {
  Era era;
  for (const ProbeReply& reply : replies_) {
    if (reply.era.id > era.id && (own || reply.era.id == reply.wider_eras.cluster()) &&
        (reply.report.times.cluster().span() || reply.leased.span()))
      era = reply.era;
  }
  return era;
}

std::vector<ProbeReply> ScopeReports::with_leases(std::optional<ClusterTime> unbroken_since) const {
  std::vector<ProbeReply> replies = replies_;
  for (ProbeReply& reply : replies) {
    const auto span = reply.leased.span();
    if (!span ||
        !(is_live(*span, reply.expiry) || (unbroken_since && reply.expiry > unbroken_since)))
      continue;
    std::vector<Estimate>& estimates = reply.report.times.cluster().estimates;
    estimates.insert(estimates.end(), reply.leased.estimates.begin(), reply.leased.estimates.end());
  }
  return replies;
}

void ScopeReports::aim(std::map<ServerId, Duration>& leads) {
  for (size_t n = 0; n < replies_.size(); ++n) {
    Report& report = replies_[n].report;
    Duration& lead = leads[report.anchor];
    for (const Scope scope : kScopes) {
      const auto& wider = spans_[n][scope];
      if (scope < key_.scope && wider && wider->readable() && wider->span.earliest <= wider->basis)
        lead = wider->span.center() - report.wall;
    }
    if (plausible(report.wall + lead)) report.wall += lead;
  }
}

void ScopeReports::renumber(const Era& own, const Era& cluster) {
  if (own == cluster || !differ_only_by_id(own, cluster)) return;
  for (size_t n = 0; n < replies_.size(); ++n) {
    ProbeReply& reply = replies_[n];
    if (reply.era != own) continue;
    const auto& base = spans_[n][key_.scope];
    const auto leased = reply.leased.span();
    const bool readable = (base && base->readable()) || (leased && is_live(*leased, reply.expiry));
    reply.era = readable ? cluster : Era{};
  }
}

}  // namespace sc
