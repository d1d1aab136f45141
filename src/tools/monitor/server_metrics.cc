#include "tools/monitor/server_metrics.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/vectors.h"
#include "tools/admin/hosts.h"
#include "tools/monitor/exposition.h"

namespace sc {
namespace {

double flag(bool holds) { return holds ? 1 : 0; }

// Such a server keeps a span for itself, but no host gets it.
bool votes_only(const ServerSnapshot& snapshot) {
  return snapshot.roster && snapshot.roster->find(snapshot.self.id()) != nullptr &&
         !snapshot.roster->gives_time(snapshot.self.site_id());
}

double expected_seconds(const ServerSnapshot& snapshot, Scope scope) {
  const SiteId site = snapshot.self.site_id();
  return in_seconds(snapshot.roster ? snapshot.roster->settings.expected_in(site)[scope]
                                    : kPromisedHalfWidth);
}

void add_roles(Exposition& out, const ServerSnapshot& snapshot) {
  const ServerStatus& status = snapshot.status;
  out.begin_gauge("state", "1 for the server's present state.");
  for (const Standing standing : {Standing::catching_up, Standing::following, Standing::candidate,
                                  Standing::steering, Standing::removed}) {
    out.sample({{"state", name_of(standing)}}, flag(standing == status.standing));
  }
  out.gauge("has_steerer", "1 while it knows of a steerer in office.", flag(status.steerer != 0));
  out.gauge("anchor", "1 while it is an anchor of its site.",
            flag(std::ranges::count(status.anchors, status.id, &SiteAnchor::anchor) > 0));
  out.gauge("epoch", "The steering epoch. It rises with each election.",
            static_cast<double>(status.epoch));
  out.gauge("members", "Servers in the cluster.",
            snapshot.roster ? static_cast<double>(snapshot.roster->members.size()) : 0);
  out.gauge("unmasked", "1 if its site is declared unmasked, so that all trust this server alone.",
            flag(snapshot.roster && snapshot.roster->sources_needed(snapshot.self.site_id()) == 1));
  out.gauge("votes_only", "1 if its site has too few members to give time.",
            flag(votes_only(snapshot)));
  out.gauge("waiting_seconds", "How long it has been unable to go on, or 0.",
            status.wait ? in_seconds(status.wait->so_far) : 0);
}

void add_software(Exposition& out, const ServerSnapshot& snapshot) {
  const ServerStatus& status = snapshot.status;
  add_version_and_keys(out, status.version, status.keys);
  out.gauge("offered_feature_level", "The highest that this program offers.", status.feature_level);
  if (snapshot.roster) {
    out.gauge("feature_level", "The one that the cluster uses.",
              snapshot.roster->settings.feature_level);
  }
  out.gauge("vmclock_unused", "1 if the machine has a VMClock that this server doesn't watch.",
            flag(snapshot.vmclock_unused));
}

void add_widths(Exposition& out, const ServerSnapshot& snapshot) {
  const ServerStatus& status = snapshot.status;
  const bool serving = status.span && !votes_only(snapshot);
  out.gauge("serving", "1 while it has time to give to hosts.", flag(serving));
  out.gauge("expected_half_width_seconds", "What its half-width should stay under.",
            expected_seconds(snapshot, Scope::cluster));
  if (serving) {
    out.gauge("half_width_seconds", "Half the width of its span.",
              in_seconds(status.span->half_width()));
    out.begin_gauge("half_width_part_seconds", "The parts that add up to the half-width.");
    out.sample(named_parts(status.parts));
  }
  if (!snapshot.roster || status.distances.empty()) return;
  out.begin_gauge("site_round_trip_seconds", "From this anchor to those of another site.");
  const auto& members = snapshot.roster->members;
  for (const SiteDistance& distance : status.distances) {
    const auto far = std::ranges::find(members, distance.site, &Member::site_id);
    if (far != members.end()) out.sample({{"to", far->site}}, in_seconds(distance.round_trip));
  }
}

// Every server gets the frames, so each can tell of a lost site without asking anyone.
void add_sites(Exposition& out, const ServerStatus& status, const Roster& roster) {
  if (status.steerer == 0 || status.anchors.empty()) return;
  out.begin_gauge("site_steered", "1 while steering frames give that site its time.");
  for (const std::string& site : sites_of(roster)) {
    if (roster.gives_time(id_of(site)))
      out.sample({{"host_site", site}}, flag(has(status.pinned_sites, id_of(site))));
  }
}

void add_verdicts(Exposition& out, const ServerStatus& status, const Roster& roster) {
  if (status.verdicts.empty()) return;
  out.begin_gauge("member_verdict", "1, with the steerer's verdict on that member as a label.");
  for (const auto& [server, fitness] : status.verdicts) {
    if (const Member* member = roster.find(server))
      out.sample({{"member", member->name}, {"verdict", name_of(fitness)}}, 1);
  }
}

void add_scopes(Exposition& out, const ServerSnapshot& snapshot) {
  if (votes_only(snapshot)) return;
  struct Own {
    Exposition::Labels labels;
    std::optional<ScopeStatus> time;
    ScopeSteering steering;
    double expected = 0;
  };
  const auto own = [&](Scope scope, std::string_view name) {
    const auto& all = snapshot.status.steering;
    const auto steering = std::ranges::find(all, ScopeKey{scope, id_of(name)}, &ScopeSteering::key);
    return Own{.labels = {{"kind", name_of(scope)}, {"scope", name}},
               .time = time_in(snapshot.status, scope),
               .steering = steering != all.end() ? *steering : ScopeSteering{},
               .expected = expected_seconds(snapshot, scope)};
  };
  std::vector<Own> scopes{own(Scope::site, snapshot.self.site)};
  const auto& roster = snapshot.roster;
  if (const Region* region =
          roster ? roster->settings.region_of(snapshot.self.site_id()) : nullptr) {
    scopes.push_back(own(Scope::region, region->name));
  }
  out.begin_gauge("scope_serving", "1 while it has time to give in its site's or region's scope.");
  for (const auto& [labels, time, steering, expected] : scopes)
    out.sample(labels, flag(time.has_value()));
  if (roster && roster->settings.feature_level >= kOwnScopesLevel) {
    out.begin_gauge("scope_steered", "1 while that scope's own steerer commits frames.");
    for (const Own& scope : scopes) out.sample(scope.labels, flag(scope.steering.steered));
    out.begin_gauge("scope_steerer", "1 while this server steers that scope.");
    for (const Own& scope : scopes) out.sample(scope.labels, flag(scope.steering.ticket != 0));
    out.begin_gauge("scope_era", "The newest era of that scope on its disk, or 0.");
    for (const Own& scope : scopes)
      out.sample(scope.labels, static_cast<double>(scope.steering.era));
  }
  out.begin_gauge("scope_expected_half_width_seconds",
                  "What its half-width there should stay under.");
  for (const Own& scope : scopes) out.sample(scope.labels, scope.expected);
  if (snapshot.status.scopes.empty()) return;
  out.begin_gauge("scope_half_width_seconds", "Half the width of its span in that scope.");
  for (const auto& [labels, time, steering, expected] : scopes) {
    if (time) out.sample(labels, in_seconds(time->span.half_width()));
  }
  out.begin_gauge("scope_half_width_part_seconds", "The parts that add up to that half-width.");
  for (const auto& [labels, time, steering, expected] : scopes) {
    if (time) out.sample(named_parts(time->parts), labels);
  }
}

void add_utc(Exposition& out, const ServerSnapshot& snapshot) {
  const UtcStatus& utc = snapshot.status.utc;
  const size_t references = snapshot.roster ? snapshot.roster->settings.utc_references.size() : 0;
  out.gauge("utc_references", "Servers that vote on UTC.", static_cast<double>(references));
  out.gauge("utc_known", "1 while it knows UTC to within the refusal limit.",
            flag(utc.offset && utc.offset->half_width() <= snapshot.status.era.refuse));
  if (utc.offset) {
    out.gauge("utc_offset_seconds", "UTC minus cluster time.", in_seconds(utc.offset->center()));
    out.gauge("utc_half_width_seconds", "How far that may be off.",
              in_seconds(utc.offset->half_width()));
    out.gauge("utc_age_seconds", "Since the references gave that.", in_seconds(utc.age));
  }
  if (utc.state == ReferenceState::none) return;
  out.begin_gauge("utc_reference_state", "1, with the state of its own chronyd as a label.");
  out.sample({{"state", wording(utc.state).name}}, 1);
  if (!utc.reference) return;
  out.gauge("utc_reference_offset_seconds", "UTC minus cluster time, by its own chronyd alone.",
            in_seconds(utc.reference->center()));
}

void add_hosts(Exposition& out, const Census& census, const Roster& roster) {
  const auto sites = summarize_hosts(census, roster);
  out.begin_gauge("hosts_heard", "A site's hosts with a span, at the server that hears most.");
  for (const SiteHosts& site : sites) out.sample({{"host_site", site.name}}, site.spread.hosts);
  out.begin_quantiles("hosts_half_width_seconds", "The half-widths of a site's hosts.");
  for (const SiteHosts& site : sites) {
    for (size_t n = 0; n < Spread::kQuantiles.size() && site.spread.hosts > 0; ++n) {
      out.sample({{"host_site", site.name}, {"quantile", fmt::to_string(Spread::kQuantiles.at(n))}},
                 in_seconds(site.spread.half_width_us.at(n) * 1us));
    }
  }
  out.begin_gauge("hosts_expected_half_width_seconds", "What those should stay under.");
  for (const SiteHosts& site : sites) {
    const PerScope<Duration> expected = roster.settings.expected_in(id_of(site.name));
    out.sample({{"host_site", site.name}}, in_seconds(std::ranges::max(expected.all)));
  }
  out.begin_gauge("hosts_in_trouble", "A site's hosts that `spanclock hosts` lists, by trouble.");
  for (const SiteHosts& site : sites) {
    for (size_t n = 0; n < kTroubleNames.size(); ++n) {
      out.sample({{"host_site", site.name}, {"trouble", kTroubleNames.at(n)}},
                 static_cast<double>(site.in_trouble.at(n)));
    }
  }
  out.begin_gauge("hosts_unknown", "1 while none of the servers that a site's hosts use answers.");
  for (const SiteHosts& site : sites) out.sample({{"host_site", site.name}}, flag(site.unknown));
  out.gauge("hosts_table_full", "1 while some server has no room for new hosts.",
            flag(!census.full.empty()));
}

}  // namespace

std::string server_metrics(const ServerSnapshot& snapshot, Duration age, const Census* census) {
  const std::string cluster = fmt::format("{:016x}", snapshot.admin.cluster);
  Exposition out(
      "spanclock_server_",
      {{"cluster_id", cluster}, {"site", snapshot.self.site}, {"server", snapshot.self.name}});
  out.gauge("snapshot_age_seconds", "The age of these values. It grows if the server is stuck.",
            in_seconds(age));
  add_roles(out, snapshot);
  add_software(out, snapshot);
  add_widths(out, snapshot);
  if (snapshot.roster) add_sites(out, snapshot.status, *snapshot.roster);
  if (snapshot.roster) add_verdicts(out, snapshot.status, *snapshot.roster);
  add_scopes(out, snapshot);
  add_utc(out, snapshot);
  add_oscillator(out, snapshot.status.oscillator);
  if (census != nullptr && snapshot.roster) add_hosts(out, *census, *snapshot.roster);
  const ServerStatus& status = snapshot.status;
  out.gauge("uptime_seconds", "Since its counts began.", in_seconds(snapshot.uptime));
  out.counter("frames_committed", "Steering frames committed.", status.frames_committed);
  out.counter("clock_faults", "Times that its own clocks misbehaved.", status.clock_faults);
  out.counter("alarms", "Times that an assumption was proved wrong.", status.alarms);
  out.counter("rejected_packets", "Control packets that were not authentic.",
              status.rejected_packets);
  for (const auto& [name, help, value] : snapshot.counters) out.counter(name, help, value);
  return out.text();
}

}  // namespace sc
