#include <nlohmann/json.hpp>

#include "judge/read.h"
#include "judge/report.h"

namespace sc::lab {
namespace {

using Json = nlohmann::ordered_json;

// JSON has no infinity, and a null would pass for a missing figure.
constexpr double kRefused = 1e9;

Json number(double value) {
  if (std::isnan(value)) return nullptr;
  return std::isinf(value) ? kRefused : std::round(value * 1e6) / 1e6;
}

Json number(std::optional<double> value) { return value ? number(*value) : nullptr; }
Json in_ms(std::optional<Duration> value) { return value ? number(to_ms(*value)) : nullptr; }
Json in_seconds(std::optional<Duration> value) {
  return value ? number(to_seconds(*value)) : nullptr;
}

Json json_of(const Widths& widths) {
  return {{"median", number(widths.median)},
          {"headline", number(widths.headline)},
          {"max", number(widths.max)}};
}

Json json_of(const CommitWaits& waits) {
  return {
      {"median", number(waits.median)}, {"p99", number(waits.p99)}, {"p999", number(waits.p999)}};
}

Json json_of(const std::vector<Figure>& figures) {
  Json json = Json::object();
  for (const Figure& figure : figures) json[figure.name] = number(figure.value);
  return json;
}

Json list_of(const auto& items, const auto& convert) {
  Json json = Json::array();
  for (const auto& item : items) json.push_back(convert(item));
  return json;
}

Json json_of(const SiteReport& site) {
  const auto series = [&](double Moment::* figure) {
    return list_of(site.series, [&](const Moment& moment) { return number(moment.*figure); });
  };
  return {{"servers", site.servers},
          {"hosts", site.hosts},
          {"half_width_ms", json_of(site.half_width)},
          {"commit_wait_ms", site.commit_wait ? json_of(*site.commit_wait) : Json()},
          {"parts_ms", json_of(site.parts_ms)},
          {"series",
           {{"median", series(&Moment::median)},
            {"p999", series(&Moment::p999)},
            {"max", series(&Moment::max)},
            {"max_of_all", series(&Moment::max_of_all)},
            {"max_of_started", series(&Moment::max_of_started)}}}};
}

Json json_of(const std::vector<SiteReport>& sites) {
  Json json = Json::object();
  for (const SiteReport& site : sites) {
    json[site.name] = json_of(site);
    json[site.name].update(json_of(site.half_width));
  }
  return json;
}

Json json_of(const std::vector<ScopeReport>& scopes) {
  Json json = Json::object();
  for (const ScopeReport& scope : scopes) {
    json[kind_name(scope.kind)] = {{"half_width_ms", json_of(scope.half_width)},
                                   {"commit_wait_ms", json_of(scope.commit_wait)},
                                   {"sites", json_of(scope.sites)}};
  }
  return json;
}

Json json_of(const Exposure& exposure) {
  return {{"hosts", exposure.hosts},
          {"reads", exposure.reads},
          {"wrong_reads", exposure.wrong_reads},
          {"hosts_wrong", exposure.hosts_wrong},
          {"hosts_reported", exposure.hosts_reported},
          {"longest_s", in_seconds(exposure.longest)}};
}

Json json_of_limit(const LimitReport& limit) {
  return {{"held", limit.held()},
          {"scope", kind_name(limit.scope)},
          {"from_s", limit.from},
          {"to_s", limit.to},
          {"site", limit.site},
          {"at_s", limit.second},
          {"widest_ms", number(limit.widest_ms)},
          {"allowed_ms", number(limit.allowed_ms)}};
}

Json json_of_fault(const FaultReport& fault) {
  return {{"do", fault.action},
          {"text", fault.text},
          {"at_s", in_seconds(fault.began)},
          {"end_s", in_seconds(fault.ended)}};
}

Json json_of_takeover(const Takeover& takeover) {
  return {{"at_s", in_seconds(takeover.at)},
          {"epoch", takeover.epoch},
          {"steerer", takeover.steerer},
          {"gap_ms", in_ms(takeover.gap)},
          {"request_ratio", number(takeover.request_ratio)}};
}

}  // namespace

std::string to_json(const Report& report) {
  const Json json = {
      {"name", report.name},
      {"runner", report.runner},
      {"seed", report.seed},
      {"duration_s", in_seconds(report.duration)},
      {"passed", report.passed()},
      {"failures", report.failures},
      {"notes", report.notes},
      {"hosts", report.hosts},
      {"servers", report.servers},
      {"processes", report.processes},
      {"reads_checked", report.reads_checked},
      {"order_violations", report.order_violations},
      {"growth_violations", report.growth_violations},
      {"overwide_reads", report.overwide_reads},
      {"epoch_violations", report.epoch_violations},
      {"lost_changes", report.lost_changes},
      {"acknowledged_changes", report.acknowledged_changes},
      {"healthy_refusals", report.healthy_refusals},
      {"takeovers", report.takeovers.size()},
      {"frames", report.frames},
      {"alarms", report.alarms},
      {"recovery_s", in_seconds(report.recovery)},
      {"unrecovered_hosts", report.unrecovered_hosts},
      {"half_width_ms", json_of(report.half_width)},
      {"final_half_width_ms", number(report.final_half_width_ms)},
      {"crash_added_ms", number(report.crash_added_ms)},
      {"utc_offset_ms", in_ms(report.utc_offset)},
      {"commit_wait_ms", json_of(report.commit_wait)},
      {"stamps_per_s", number(report.stamps_per_s)},
      {"requests_per_s",
       {{"mean", number(report.requests_mean)}, {"peak", number(report.requests_peak)}}},
      {"exposure", json_of(report.exposure)},
      {"costs", json_of(report.costs)},
      {"limits", list_of(report.limits, json_of_limit)},
      {"faults", list_of(report.faults, json_of_fault)},
      {"takeover_events", list_of(report.takeovers, json_of_takeover)},
      {"step_s", report.step / 1s},
      {"requests_series", report.requests_series},
      {"sites", json_of(report.sites)},
      {"scopes", json_of(report.scopes)}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace sc::lab
