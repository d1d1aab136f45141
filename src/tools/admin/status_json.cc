#include "tools/admin/status_json.h"

#include <functional>
#include <nlohmann/json.hpp>

#include "common/base/vectors.h"
#include "protocol/recovery/decision.h"
#include "tools/admin/oscillators.h"
#include "tools/admin/outages.h"
#include "tools/admin/scopes.h"
#include "tools/admin/utc.h"
#include "tools/admin/verdicts.h"

namespace sc {
namespace {

Json name_or_null(const Member* member) { return member != nullptr ? Json(member->name) : Json(); }

Json width_json(std::optional<Duration> half_width, const WidthParts& parts) {
  return {{"half_width_ns", ns_or_null(half_width)},
          {"parts", half_width ? parts_json(named_parts(parts)) : Json()}};
}

Json serving_json(const Serving& sum, const Era& era) {
  Json json{{"servers", sum.servers}, {"serving", sum.serving}};
  json.update(width_json(sum.half_width, sum.parts));
  json["cause"] = sum.half_width ? Json(cause_text(named_parts(sum.parts), era)) : Json();
  json["recovery_left_ns"] =
      sum.half_width ? Json(time_to_slew(sum.parts.recovery, era).count()) : Json();
  return json;
}

Json server_json(const ClusterView& view, const Member& member) {
  Json json = member_json(member);
  const ServerStatus* status = view.status_of(member.id());
  json["state"] = status != nullptr ? name_of(status->standing) : "unreachable";
  json["anchor"] = view.is_anchor(member);
  const auto verdict = verdict_on(member, view);
  json["verdict"] = verdict ? Json(name_of(*verdict)) : Json();
  json["verdict_reason"] = verdict ? Json(reason_for(*verdict)) : Json();
  if (status == nullptr) return json;
  json["epoch"] = status->epoch;
  json.update(width_json(status->span ? std::optional(status->span->half_width()) : std::nullopt,
                         status->parts));
  json["scopes"] = Json::object();
  for (const ScopeStatus& time : status->scopes) {
    json["scopes"][name_of(time.scope)] = width_json(time.span.half_width(), time.parts);
  }
  json["version"] = status->version;
  json["feature_level"] = status->feature_level;
  json["keys"] = {{"sends_with", status->keys.sends_with},
                  {"oldest", status->keys.oldest},
                  {"newest", status->keys.newest}};
  json["frames_committed"] = status->frames_committed;
  json["clock_faults"] = status->clock_faults;
  json["oscillator"] = oscillator_json(status->oscillator);
  json["knows_wall_rate"] = status->knows_wall_rate;
  json["alarms"] = status->alarms;
  json["rejected_packets"] = status->rejected_packets;
  return json;
}

Json site_json(const ClusterView& view, const SiteSummary& site) {
  const Region* region = view.roster.settings.region_of(id_of(site.name));
  Json json{{"name", site.name},
            {"region", region != nullptr ? Json(region->name) : Json()},
            {"anchor", name_or_null(view.anchor_of(id_of(site.name)))},
            {"anchors", mapped(site.anchors, name_or_null)},
            {"unmasked", site.unmasked},
            {"votes_only", site.votes_only}};
  json.update(serving_json(site, view.era()));
  return json;
}

Json scope_json(const ClusterView& view, const ScopeSummary& scope) {
  Json json{{"name", scope.name}, {"kind", name_of(scope.kind)}, {"sites", scope.sites}};
  json.update(serving_json(scope, view.era()));
  return json;
}

Json scopes_json(const ClusterView& view) {
  if (view.roster.settings.feature_level < kOwnScopesLevel)
    return mapped(summarize_scopes(view), std::bind_front(scope_json, std::cref(view)));
  return mapped(own_scopes(view), [&](const OwnScope& scope) {
    Json json = scope_json(view, scope.summary);
    json["steerer"] = name_or_null(scope.steerer);
    json["steered"] = scope.steered;
    json["era"] = scope.steering.era != 0 ? Json(scope.steering.era) : Json();
    json["changing_voters"] = scope.steering.changing;
    return json;
  });
}

Json pair_json(const SitePair& pair) {
  return {{"between", Json::array({pair.site_a, pair.site_b})},
          {"round_trip_ns", pair.round_trip.count()},
          {"floor_ns", pair.floor.count()},
          {"least_half_width_ns", pair.least_half_width().count()}};
}

Json wait_json(const SharedWait& shared) {
  return {{"why", shared.wait.why},
          {"remedy", shared.wait.remedy},
          {"so_far_ns", shared.servers.empty() ? Json() : Json(shared.wait.so_far.count())},
          {"left_ns", ns_or_null(shared.wait.left)},
          {"servers", shared.servers}};
}

Json place_json(const Place& place) {
  return {{"site", place.site},
          {"latitude", place.latitude / 1e6},
          {"longitude", place.longitude / 1e6},
          {"radius_m", place.radius_m}};
}

Json region_json(const Region& region) { return {{"name", region.name}, {"sites", region.sites}}; }

Json floor_json(const DeclaredFloor& floor) {
  return {{"between", Json::array({floor.site_a, floor.site_b})},
          {"floor_ns", floor.floor.count()}};
}

}  // namespace

Json ns_or_null(std::optional<Duration> value) { return value ? Json(value->count()) : Json(); }

Json member_json(const Member& member) {
  return {{"name", member.name},
          {"site", member.site},
          {"address", member.address.text()},
          {"wan_address", member.wan_address.text()}};
}

Json parts_json(const NamedParts& parts) {
  Json json = Json::object();
  for (const auto& [name, part] : parts) json[std::string(name) + "_ns"] = part.count();
  return json;
}

Json settings_json(const Settings& settings) {
  Json expected = Json::object();
  for (const auto& [scope, half_width] : settings.expected_widths)
    expected[scope] = half_width.count();
  return {{"oscillator_ppm", settings.oscillator_ppm},
          {"slew_ppm", settings.slew_ppm},
          {"refuse_ns", settings.refuse.count()},
          {"frame_period_ns", settings.frame_period.count()},
          {"takeover_after_ns", settings.takeover_after.count()},
          {"host_poll_ns", settings.host_poll.count()},
          {"anchor_sites", settings.anchor_sites},
          {"anchors_per_site", settings.anchors_per_site},
          {"feature_level", settings.feature_level},
          {"host_sites", settings.host_sites},
          {"unmasked_sites", settings.unmasked_sites},
          {"utc_references", settings.utc_references},
          {"regions", mapped(settings.regions, region_json)},
          {"places", mapped(settings.places, place_json)},
          {"expected_half_width_ns", expected},
          {"floors_hold_on_all_paths", settings.floors_hold_on_all_paths},
          {"floors", mapped(settings.floors, floor_json)}};
}

Json status_json(const ClusterView& view) {
  return {{"steerer", name_or_null(view.steerer())},
          {"epoch", view.epoch()},
          {"era", view.era().id != 0 ? Json(view.era().id) : Json()},
          {"drift_bound_ppm", view.drift_bound_ppm()},
          {"holdover_ns", holdover(view.roster.settings).count()},
          {"era_wait_ns", least_wait_for_era(view.roster.settings).count()},
          {"roster_version", view.roster.version},
          {"answered", view.statuses.size()},
          {"majority", view.majority()},
          {"waits", mapped(summarize_waits(view), wait_json)},
          {"warnings", summarize_warnings(view)},
          {"sites", mapped(summarize_sites(view), std::bind_front(site_json, std::cref(view)))},
          {"scopes", scopes_json(view)},
          {"utc", utc_json(view)},
          {"links", mapped(measured_pairs(view), pair_json)},
          {"members", mapped(view.roster.members,
                             [&](const Member& member) { return server_json(view, member); })},
          {"settings", settings_json(view.roster.settings)}};
}

std::string json_text(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace sc
