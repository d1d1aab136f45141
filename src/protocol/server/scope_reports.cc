#include "protocol/server/scope_reports.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

// Eras that began apart differ by minutes. It would take months at the whole slew to close that.
constexpr Duration kFarOff = 5s;

ScopeSpans spans_in(const ProbeReply& reply, const Settings& settings) {
  ScopeSpans spans;
  for (const Scope scope : kScopes) {
    const Knowledge& known = reply.report.times[scope];
    if (const auto span = known.span(); span && !span->crossed()) {
      const ClusterTime basis = std::ranges::max(known.estimates, {}, &Estimate::basis).basis;
      const Era era =
          scope == reply.scope.scope ? reply.era : settings.era(reply.wider_eras[scope]);
      spans[scope] = {known.id, era, *span, basis};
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

Era ScopeReports::era(Scope scope) const {
  Era era;
  for (const ScopeSpans& spans : spans_) {
    if (spans[scope] && spans[scope]->era.id > era.id) era = spans[scope]->era;
  }
  return era;
}

std::optional<ClusterTime> ScopeReports::cluster_time(const Roster& roster) const {
  std::vector<Testimony<ClusterTime>> edges;
  for (size_t n = 0; n < replies_.size(); ++n) {
    const Report& report = replies_[n].report;
    if (const auto& cluster = spans_[n].cluster(); cluster && cluster->readable())
      edges.push_back({report.site, report.anchor, cluster->span.earliest});
  }
  return strongest_borne_out(std::move(edges), std::greater{}, roster);
}

void ScopeReports::aim(Scope from, std::map<ServerId, Duration>& leads) {
  for (size_t n = 0; n < replies_.size(); ++n) {
    Report& report = replies_[n].report;
    const auto& own = spans_[n][key_.scope];
    Duration& lead = leads[report.anchor];
    for (const Scope scope : kScopes) {
      const auto& wider = spans_[n][scope];
      if (scope >= key_.scope || scope > from || !wider || !wider->readable() ||
          wider->span.earliest > wider->basis)
        continue;
      if (!own || std::chrono::abs(wider->span.center() - own->span.center()) < kFarOff)
        lead = wider->span.center() - report.wall;
    }
    if (plausible(report.wall + lead)) report.wall += lead;
  }
}

std::vector<ProbeReply> ScopeReports::with_estimates(const Era& era,
                                                     const auto& estimate_at) const {
  std::vector<ProbeReply> replies = replies_;
  for (size_t n = 0; n < replies.size(); ++n) {
    Report& report = replies[n].report;
    replies[n].era = era;
    report.times.cluster().estimates = estimate_at(spans_[n], report.at.ticks);
    std::erase_if(report.times.cluster().estimates, [&](const Estimate& estimate) {
      return !plausible(estimate.span) || estimate.span.crossed() ||
             estimate.span.half_width() > era.refuse;
    });
  }
  return replies;
}

std::vector<ProbeReply> ScopeReports::by_ties(const std::map<ServerId, Tie>& ties, const Era& era,
                                              const Roster& roster) const {
  return with_estimates(era, [&](const ScopeSpans& now, LocalTime at) {
    std::map<SiteId, std::vector<Estimate>> sites;
    for (const auto& [server, tie] : ties) {
      const Member* member = roster.find(server);
      const auto& own = tie.spans[key_.scope];
      if (member == nullptr || !own || own->id != key_.id || own->era != era) continue;
      if (const auto span = carried_by_wider(tie.spans, now, key_.scope))
        sites[member->site_id()].push_back({at, *span, own->basis});
    }
    std::vector<Estimate> estimates;
    for (const auto& [site, sources] : sites) {
      if (const auto estimate = borne_out(sources, roster.sources_needed(site), at, era.rates()))
        estimates.push_back(*estimate);
    }
    return estimates;
  });
}

std::vector<ProbeReply> ScopeReports::by_birth(const BirthTie& birth) const {
  const Span instant{birth.at, birth.at};
  ScopeSpans then;
  then.cluster() = {kClusterScope, birth.era, instant};
  then[key_.scope] = {key_.id, birth.first_era(), instant.padded(birth.half_width)};
  return with_estimates(birth.first_era(), [&](const ScopeSpans& now, LocalTime at) {
    const auto span = carried_by_wider(then, now, key_.scope);
    return span ? std::vector<Estimate>{{at, *span, birth.at}} : std::vector<Estimate>{};
  });
}

// Every valid time of the scope passes through a sound pin, and every one of the cluster through
// that anchor's span. So the two are as close as the tie says if the furthest edges are.
bool ScopeReports::keeps_to(const BirthTie& birth, const Frame& first, const Roster& roster) const {
  Witnesses near;
  for (size_t n = 0; n < replies_.size(); ++n) {
    const Row* row = first.timelines.front().row(replies_[n].report.at.oscillator);
    const auto& cluster = spans_[n].cluster();
    if (row == nullptr || !cluster || cluster->era.id != birth.era.id) continue;
    if (std::max(row->pin.latest - cluster->span.earliest,
                 cluster->span.latest - row->pin.earliest) <= birth.half_width)
      near.add(row->site, row->anchor, roster);
  }
  return near.enough();
}

}  // namespace sc
