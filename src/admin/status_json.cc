#include "admin/status_json.h"

#include <nlohmann/json.hpp>

namespace sc {
namespace {

Json name_or_null(const Member* member) { return member != nullptr ? Json(member->name) : Json(); }
Json ns_or_null(std::optional<Duration> value) { return value ? Json(value->count()) : Json(); }

template <class Range, class Convert>
Json array_of(const Range& range, Convert convert) {
  Json array = Json::array();
  for (const auto& item : range) array.push_back(convert(item));
  return array;
}

Json server_json(const ClusterView& view, const Member& member) {
  Json json = member_json(member);
  const ServerStatus* status = view.status_of(member.id());
  json["state"] = status != nullptr ? name_of(status->standing) : "unreachable";
  json["anchor"] = view.anchor_of(member.site_id()) == &member;
  if (status == nullptr) return json;
  json["epoch"] = status->epoch;
  json["half_width_ns"] = status->span ? Json(status->span->half_width().count()) : Json();
  json["parts"] = status->span ? parts_json(named_parts(status->parts)) : Json();
  json["frames_committed"] = status->frames_committed;
  json["clock_faults"] = status->clock_faults;
  json["alarms"] = status->alarms;
  json["rejected_packets"] = status->rejected_packets;
  return json;
}

Json site_json(const SiteSummary& site) {
  return {{"name", site.name},
          {"anchor", name_or_null(site.anchor)},
          {"servers", site.servers},
          {"serving", site.serving},
          {"half_width_ns", ns_or_null(site.half_width)},
          {"parts", site.half_width ? parts_json(named_parts(site.parts)) : Json()},
          {"unmasked", site.unmasked}};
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
  return {{"oscillator_ppm", settings.oscillator_ppm},
          {"slew_ppm", settings.slew_ppm},
          {"refuse_ns", settings.refuse.count()},
          {"frame_period_ns", settings.frame_period.count()},
          {"takeover_after_ns", settings.takeover_after.count()},
          {"host_poll_ns", settings.host_poll.count()},
          {"anchor_sites", settings.anchor_sites},
          {"anchors_per_site", settings.anchors_per_site},
          {"regions", array_of(settings.regions, region_json)},
          {"places", array_of(settings.places, place_json)},
          {"floors", array_of(settings.floors, floor_json)}};
}

Json status_json(const ClusterView& view) {
  const ServerStatus* freshest = view.freshest();
  const bool has_era = freshest != nullptr && freshest->era.id != 0;
  return {{"steerer", name_or_null(view.steerer())},
          {"epoch", view.epoch()},
          {"era", has_era ? Json(freshest->era.id) : Json()},
          {"drift_bound_ppm", view.drift_bound_ppm()},
          {"roster_version", view.roster.version},
          {"answered", view.statuses.size()},
          {"majority", view.majority()},
          {"waits", array_of(summarize_waits(view), wait_json)},
          {"warnings", summarize_warnings(view)},
          {"sites", array_of(summarize_sites(view), site_json)},
          {"links", array_of(measured_pairs(view), pair_json)},
          {"members", array_of(view.roster.members,
                               [&](const Member& member) { return server_json(view, member); })},
          {"settings", settings_json(view.roster.settings)}};
}

std::string json_text(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace sc
