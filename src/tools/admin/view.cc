#include "tools/admin/view.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "common/base/vectors.h"
#include "common/base/version.h"
#include "protocol/quorum/waits.h"
#include "protocol/recovery/word.h"
#include "tools/admin/cuts.h"
#include "tools/admin/expected.h"
#include "tools/admin/oscillators.h"
#include "tools/admin/scopes.h"
#include "tools/admin/text.h"
#include "tools/admin/utc.h"

namespace sc {
namespace {

// Stamps that are nearer than this to the date read as dates.
constexpr Duration kLeadWorthTelling = 1s;

template <class T>
Duration median(const std::vector<T>& all, Duration T::* part) {
  auto values = mapped(all, part);
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

void add_server(Serving& sum, const ServerStatus* status, Scope scope, ScopeId id) {
  ++sum.servers;
  if (status == nullptr) return;
  ++sum.answered;
  const auto time = time_in(*status, scope);
  if (!time || time->id != id) return;
  ++sum.serving;
  if (time->span.half_width() > sum.half_width) {
    sum.half_width = time->span.half_width();
    sum.parts = time->parts;
  }
}

ScopeSummary summarize_scope(const ClusterView& view, Scope kind, const Region& scope) {
  ScopeSummary summary{{}, kind, scope.name, scope.sites};
  for (const Member& member : view.roster.members) {
    if (has(scope.sites, member.site) && view.roster.gives_time(member.site_id()))
      add_server(summary, view.status_of(member.id()), kind, id_of(scope.name));
  }
  return summary;
}

void add_site_warnings(const SiteSummary& site, const Era& era, Duration expected,
                       std::vector<std::string>& warnings) {
  if (site.half_width >= expected) {
    warnings.push_back(fmt::format("site {} is wider than the expected {} ms: {}", site.name,
                                   in_ms(expected), cause_text(named_parts(site.parts), era)));
  } else if (const std::string left = recovery_text(site.parts, era); !left.empty()) {
    warnings.push_back(fmt::format("in site {}, {}", site.name, left));
  }
  if (site.unmasked) return;
  if (site.serving == 1) {
    warnings.push_back(fmt::format(
        "site {} gives no time, since only one of its servers has any, and it takes two",
        site.name));
  } else if (site.serving == 2) {
    warnings.push_back(fmt::format(
        "site {} gives time from only two servers, and none if either stops or has a bad clock",
        site.name));
  }
}

// Only what the warnings about cluster time leave unsaid.
void add_scope_warnings(const ClusterView& view, std::vector<std::string>& warnings) {
  const auto sites = summarize_sites(view);
  for (const ScopeSummary& scope : summarize_scopes(view)) {
    Serving cluster;
    for (const SiteSummary& site : sites) {
      if (!has(scope.sites, site.name)) continue;
      cluster.serving += site.serving;
      cluster.half_width = std::max(cluster.half_width, site.half_width);
    }
    const std::string name = fmt::format("the scope of {} {}", name_of(scope.kind), scope.name);
    const PerScope<Duration> expected =
        view.roster.settings.expected_in(id_of(scope.sites.front()));
    if (scope.serving == 0 && cluster.serving > 0) {
      warnings.push_back(name + " has no time");
    } else if (scope.serving < cluster.serving) {
      warnings.push_back(fmt::format("{} server(s) give cluster time, but none in {}",
                                     cluster.serving - scope.serving, name));
    } else if (scope.half_width >= expected[scope.kind] &&
               cluster.half_width < expected.cluster()) {
      warnings.push_back(fmt::format("{} is wider than the expected {} ms: {}", name,
                                     in_ms(expected[scope.kind]),
                                     cause_text(named_parts(scope.parts), view.era())));
    }
  }
}

void add_upgrade_warnings(const ClusterView& view, std::vector<std::string>& warnings) {
  std::set<std::string> versions;
  bool keys_differ = false;
  for (const auto& [id, status] : view.statuses) {
    versions.insert(status.version);
    keys_differ = keys_differ || status.keys != view.statuses.begin()->second.keys;
  }
  if (versions.size() > 1) {
    warnings.push_back(
        fmt::format("servers run different versions: {}", fmt::join(versions, ", ")));
  }
  if (auto outdated = outdated_servers_warning(view)) warnings.push_back(std::move(*outdated));
  if (keys_differ) warnings.emplace_back("servers are at different steps of a rotation of keys");
}

// It is no wait, since the cluster goes on, and narrows by itself too.
std::optional<std::string> narrowing_advice(const ClusterView& view) {
  if (view.steerer() == nullptr) return std::nullopt;
  Duration excess{};
  for (const auto& [id, status] : view.statuses) {
    const Member* member = view.roster.find(id);
    const auto expected =
        view.roster.settings.expected_in(member != nullptr ? member->site_id() : 0);
    for (const Scope scope : kScopes) {
      const auto time = time_in(status, scope);
      if (!time) continue;
      excess = std::max(excess, std::min({status.creditable, time->parts.recovery,
                                          time->span.half_width() - expected[scope]}));
    }
  }
  if (time_to_slew(excess, view.era()) <= kWorthACommand) return std::nullopt;
  return fmt::format(
      "spans are wide because other servers may have steered during an outage; to narrow them at "
      "once, {}",
      kRunDownFor);
}

// For when no server gives a reason of its own.
Wait inferred_wait(const ClusterView& view) {
  // Only a member can recover, or any server that had been removed could evict the cluster.
  if (view.statuses.empty() && view.outsiders > 0) {
    const Member& first = view.roster.members.front();
    return {fmt::format("no member answers, but only {} server(s) that their own roster lacks",
                        view.outsiders),
            fmt::format("start or reconnect the members. If all are gone for good, set name = {:?} "
                        "and site = {:?} in one server.toml and restart that server; then run "
                        "`spanclock recover`, which vouches for that, and add the others again",
                        first.name, first.site)};
  }
  if (view.statuses.size() >= view.majority()) {
    return {"no steerer has a majority yet, and no server gives a reason",
            "look again, since an election takes under a second; if it lasts, read their logs"};
  }
  return {fmt::format("only {} of {} servers answer, and a majority is {}", view.statuses.size(),
                      view.roster.members.size(), view.majority()),
          fmt::format("start or reconnect the others; if they are down and will stay so, {}",
                      quorum::way_on_without(mapped(view.silent(), &Member::id), view.roster))};
}

}  // namespace

const ServerStatus* ClusterView::status_of(ServerId server) const {
  const auto found = statuses.find(server);
  return found == statuses.end() ? nullptr : &found->second;
}

bool ClusterView::serves(ServerId server) const {
  const ServerStatus* status = status_of(server);
  return status != nullptr && status->span && status->standing != Standing::catching_up;
}

std::vector<Member> ClusterView::silent() const {
  std::vector<Member> members = roster.members;
  std::erase_if(members, [this](const Member& member) { return answered(member.id()); });
  return members;
}

const Member* ClusterView::steerer() const {
  for (const auto& [id, status] : statuses) {
    if (status.standing != Standing::steering) continue;
    const auto agreeing = std::ranges::count_if(statuses, [&claim = status](const auto& other) {
      return other.second.steerer == claim.id && other.second.epoch == claim.epoch;
    });
    if (static_cast<size_t>(agreeing) >= majority()) return roster.find(id);
  }
  return nullptr;
}

const Member* ClusterView::named_steerer() const {
  if (statuses.empty()) return nullptr;
  const ServerId named = freshest()->steerer;
  const ServerStatus* own = status_of(named);
  if (own == nullptr || statuses.size() < majority()) return roster.find(named);
  const auto against = std::ranges::count_if(statuses, [&](const auto& other) {
    return other.second.steerer != named || other.second.epoch != own->epoch;
  });
  const bool may_have_majority = roster.members.size() - static_cast<size_t>(against) >= majority();
  return own->standing == Standing::steering && may_have_majority ? roster.find(named) : nullptr;
}

Epoch ClusterView::epoch() const {
  const ServerStatus* status = freshest();
  return status != nullptr ? status->epoch : 0;
}

double ClusterView::drift_bound_ppm() const {
  const ServerStatus* status = freshest();
  return status != nullptr && status->era.id != 0
             ? sc::drift_bound_ppm(status->era.oscillator_ppm, status->era.slew_ppm)
             : sc::drift_bound_ppm(roster.settings.oscillator_ppm, roster.settings.slew_ppm);
}

const ServerStatus* ClusterView::freshest() const {
  if (const Member* leader = steerer()) return status_of(leader->id());
  const auto best = std::ranges::max_element(statuses, {}, [](const auto& entry) {
    const ServerStatus& status = entry.second;
    return std::tuple{status.epoch, status.roster_version, status.era.id, status.steerer != 0};
  });
  return best == statuses.end() ? nullptr : &best->second;
}

Era ClusterView::era() const {
  const ServerStatus* status = freshest();
  return status != nullptr ? status->era : Era{};
}

std::vector<const Member*> ClusterView::anchors_of(SiteId site) const {
  std::vector<const Member*> anchors;
  const ServerStatus* status = freshest();
  if (status == nullptr) return anchors;
  for (const SiteAnchor& pinned : status->anchors) {
    const Member* member = pinned.site == site ? roster.find(pinned.anchor) : nullptr;
    if (member != nullptr) anchors.push_back(member);
  }
  return anchors;
}

const Member* ClusterView::anchor_of(SiteId site) const {
  const auto anchors = anchors_of(site);
  return anchors.empty() ? nullptr : anchors.front();
}

bool ClusterView::is_anchor(const Member& member) const {
  return has(anchors_of(member.site_id()), &member);
}

std::set<std::string> sites_of(const Roster& roster) {
  const Settings& settings = roster.settings;
  std::set<std::string> sites(settings.host_sites.begin(), settings.host_sites.end());
  for (const Member& member : roster.members) sites.insert(member.site);
  for (const Place& place : settings.places) sites.insert(place.site);
  for (const DeclaredFloor& floor : settings.floors) sites.insert({floor.site_a, floor.site_b});
  for (const Region& region : settings.regions)
    sites.insert(region.sites.begin(), region.sites.end());
  return sites;
}

std::optional<ScopeStatus> time_in(const ServerStatus& status, Scope scope) {
  if (scope == Scope::cluster && status.span)
    return ScopeStatus{
        .scope = scope, .id = kClusterScope, .span = *status.span, .parts = status.parts};
  const auto found = std::ranges::find(status.scopes, scope, &ScopeStatus::scope);
  return found != status.scopes.end() ? std::optional(*found) : std::nullopt;
}

std::vector<ScopeSummary> summarize_scopes(const ClusterView& view) {
  auto scopes = mapped(view.roster.settings.regions, [&](const Region& region) {
    return summarize_scope(view, Scope::region, region);
  });
  for (const std::string& site : sites_of(view.roster)) {
    scopes.push_back(summarize_scope(view, Scope::site, {site, {site}}));
  }
  std::erase_if(scopes, [](const ScopeSummary& scope) { return scope.servers == 0; });
  return scopes;
}

std::vector<SiteSummary> summarize_sites(const ClusterView& view) {
  std::map<std::string, SiteSummary> by_name;
  for (const Member& member : view.roster.members) {
    SiteSummary& site = by_name[member.site];
    if (site.servers == 0) {
      site.name = member.site;
      site.anchors = view.anchors_of(member.site_id());
      site.unmasked = view.roster.sources_needed(member.site_id()) == 1;
      site.votes_only = !view.roster.gives_time(member.site_id());
    }
    const ServerStatus* status = view.status_of(member.id());
    add_server(site, site.votes_only ? nullptr : status, Scope::cluster, kClusterScope);
    if (site.votes_only && status != nullptr) ++site.answered;
  }
  return mapped(by_name, [](const auto& entry) { return entry.second; });
}

std::vector<SitePair> measured_pairs(const ClusterView& view) {
  std::map<std::pair<std::string, std::string>, std::vector<SitePair>> reports;
  for (const auto& [id, status] : view.statuses) {
    const Member* near = view.roster.find(id);
    for (size_t n = 0; n < status.distances.size(); ++n) {
      const auto& [site, round_trip] = status.distances[n];
      const auto far = std::ranges::find(view.roster.members, site, &Member::site_id);
      if (near == nullptr || far == view.roster.members.end() || near->site == far->site) continue;
      const auto [a, b] = std::minmax(near->site, far->site);
      const Duration skew = n < status.skews.size() ? status.skews[n] : 0ns;
      reports[{a, b}].push_back({.site_a = a,
                                 .site_b = b,
                                 .round_trip = round_trip,
                                 .floor = {},
                                 .skew = a == near->site ? skew : -skew});
    }
  }
  std::vector<SitePair> pairs;
  pairs.reserve(reports.size());
  for (const auto& [sites, all] : reports) {
    SitePair& pair = pairs.emplace_back(std::ranges::min(all, {}, &SitePair::round_trip));
    pair.skew = median(all, &SitePair::skew);
    // Pins must fit every link, and each report is already the best of one server's.
    pair.lateness = std::ranges::max(all, {}, &SitePair::round_trip).round_trip - pair.round_trip;
  }
  return ranked(std::move(pairs), view.roster);
}

Geography geography_of(const ClusterView& view) {
  Geography geography{expected_pairs(view.roster, measured_pairs(view))};
  std::map<std::string, std::vector<LocalTrip>> trips;
  for (const auto& [id, status] : view.statuses) {
    const Member* member = view.roster.find(id);
    if (member != nullptr && status.local_trip.usual > 0ns)
      trips[member->site].push_back(status.local_trip);
  }
  for (const auto& [site, all] : trips) {
    geography.local_trips[site] = {median(all, &LocalTrip::least), median(all, &LocalTrip::usual)};
  }
  return geography;
}

std::optional<Wait> split_wait(const ClusterView& view) {
  if (!view.rival) return std::nullopt;
  return Wait{fmt::format("a `recover` has split the cluster: the server at {} is of another half",
                          view.rival->text()),
              "stop the servers of the half that you give up, and empty their data folders"};
}

std::optional<Wait> stray_wait(const ClusterView& view) {
  if (!view.strays) return std::nullopt;
  return Wait{"only strays answer, which lack a saved change that has been seen from here",
              "start or reconnect the cluster's servers; if all are gone for good, delete the "
              "`.latest` file beside admin.toml"};
}

std::optional<Wait> unvouched_wait(const ClusterView& view) {
  if (!view.unvouched) return std::nullopt;
  return Wait{
      fmt::format("the servers that answer have gone on from a `recover` or from old disks{}{}, "
                  "and this machine can't tell them from strays",
                  view.unvouched->empty() ? "" : " without ", fmt::join(*view.unvouched, ", ")),
      "if they are the cluster, vouch for that with `spanclock recover`, and put only members "
      "among the seeds; otherwise start or reconnect the cluster's servers"};
}

std::vector<SharedWait> summarize_waits(const ClusterView& view) {
  std::vector<SharedWait> waits;
  if (const auto split = split_wait(view)) waits.push_back({*split});
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status == nullptr || !status->wait) continue;
    const Wait& wait = *status->wait;
    auto shared = std::ranges::find(waits, wait.why, [](const auto& w) { return w.wait.why; });
    if (shared == waits.end()) shared = waits.insert(waits.end(), {wait});
    const Duration so_far = std::max(shared->wait.so_far, wait.so_far);
    // The steerer decides, and the others know less of its reasons.
    if (status->standing == Standing::steering) shared->wait = wait;
    shared->wait.so_far = so_far;
    shared->servers.push_back(member.name);
  }
  if (waits.empty() && view.steerer() == nullptr) waits.push_back({inferred_wait(view)});
  if (const auto strays = stray_wait(view)) waits.insert(waits.begin(), {*strays});
  if (view.steerer() != nullptr && !view.roster.any_site_gives_time()) {
    waits.push_back({{"no site gives time, since none has two servers",
                      "add a server to a site or, to believe a single server, run `spanclock "
                      "settings set --unmasked-site SITE`"}});
  }
  std::ranges::move(scope_waits(view), std::back_inserter(waits));
  return waits;
}

std::vector<std::string> source_warnings(const Roster& roster) {
  std::vector<std::string> warnings;
  for (const SiteSummary& site : summarize_sites({roster})) {
    if (site.votes_only) {
      warnings.push_back(fmt::format(
          "site {} has one server, which only votes: its hosts use another site, and it has no "
          "scope; that suits a tie-breaker, but to give time it needs three servers, or "
          "--unmasked-site",
          site.name));
    } else if (site.unmasked) {
      warnings.push_back(fmt::format(
          "site {} is unmasked: the whole cluster trusts {}, so a bad clock there can put any "
          "stamps out of order{}",
          site.name, site.servers == 1 ? "its server" : "each of its servers",
          site.servers == 1 ? "" : "; withdraw that with --no-unmasked-site"));
    }
  }
  return warnings;
}

// A wall clock that is behind shows a lead that isn't there, so the least counts.
std::optional<std::string> outdated_servers_warning(const ClusterView& view) {
  std::vector<std::string> names;
  for (const Member& member : view.roster.members) {
    const auto status = view.statuses.find(member.id());
    if (status != view.statuses.end() && is_before(status->second.version, kOldestPeerRelease))
      names.push_back(member.name);
  }
  if (names.empty()) return std::nullopt;
  return fmt::format(
      "servers of this release ignore those from before {0}, which are {1}; upgrade every server "
      "to {0} first",
      kOldestPeerRelease, fmt::join(names, ", "));
}

std::optional<std::string> lead_warning(const ClusterView& view) {
  std::optional<Duration> lead;
  for (const auto& [id, status] : view.statuses) {
    if (status.span) lead = std::min(lead.value_or(status.lead), status.lead);
  }
  if (!lead || *lead <= kLeadWorthTelling) return std::nullopt;
  return fmt::format(
      "stamps lead the date by {}, of which steering takes back {} a day; order is not affected, "
      "but don't set clocks by them",
      duration_text(*lead), duration_text(Duration{24h} / 1'000'000 * view.era().slew_ppm));
}

std::vector<std::string> summarize_warnings(const ClusterView& view) {
  std::vector<std::string> warnings;
  for (const Member& member : view.roster.members) {
    const ServerStatus* status = view.status_of(member.id());
    if (status == nullptr || status->alarms == 0) continue;
    warnings.push_back(fmt::format("{} has raised {} alarm(s) since it started: see its log",
                                   member.name, status->alarms));
  }
  if (const auto wait = unvouched_wait(view); wait && view.steerer() != nullptr)
    warnings.push_back(fmt::format("changes are refused, since {}; {}", wait->why, wait->remedy));
  std::ranges::move(oscillator_warnings(view), std::back_inserter(warnings));
  if (const auto silent = mapped(view.silent(), &Member::name); !silent.empty())
    warnings.push_back(fmt::format("no answer from {}", fmt::join(silent, ", ")));
  if (const auto cut = cut_warning(view)) warnings.push_back(*cut);
  if (const auto narrow = mtu_warning(view)) warnings.push_back(*narrow);
  for (const SiteSummary& site : summarize_sites(view))
    add_site_warnings(site, view.era(), expected_of(site, view.roster.settings), warnings);
  for (const SitePair& pair : measured_pairs(view)) {
    if (!pair.floor_is_beaten()) continue;
    warnings.push_back(fmt::format(
        "the floor between {} and {} is {} each way, but their round trip takes only {}; correct "
        "it",
        pair.site_a, pair.site_b, duration_text(pair.floor), duration_text(pair.round_trip)));
  }
  std::ranges::move(source_warnings(view.roster), std::back_inserter(warnings));
  add_scope_warnings(view, warnings);
  if (const auto advice = narrowing_advice(view)) {
    warnings.push_back(*advice);  // which covers the scopes
  } else {
    std::ranges::move(scope_narrowing_advice(view), std::back_inserter(warnings));
  }
  add_upgrade_warnings(view, warnings);
  if (const auto lead = lead_warning(view)) warnings.push_back(*lead);
  std::ranges::move(utc_warnings(view), std::back_inserter(warnings));
  return warnings;
}

const char* name_of(Scope scope) {
  return std::array{"cluster", "region", "site"}.at(static_cast<size_t>(scope));
}

const char* name_of(Standing standing) {
  constexpr std::array kNames{"catching_up", "following", "candidate", "steering", "removed"};
  const auto index = static_cast<size_t>(standing);
  return index < kNames.size() ? kNames.at(index) : "unknown";
}

}  // namespace sc
