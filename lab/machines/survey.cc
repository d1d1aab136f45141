#include "machines/survey.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace sc::lab {
namespace {

using Json = nlohmann::ordered_json;

Json parts_in_us(const SurveyedHost& host, Scope scope) {
  const HostWidth& width = host.report.width[scope];
  const Duration exchanged = width.server.total() + width.hop + width.margin;
  return {{"half_width", host.half_width / 1us},
          {"server", width.server.total() / 1us},
          {"hop", width.hop / 1us},
          {"drift", (host.half_width - exchanged) / 1us},
          {"period", host.report.poll / 1us}};
}

}  // namespace

std::string survey_line(std::vector<SurveyedHost> hosts, Scope scope, int64_t second) {
  if (hosts.empty()) return {};
  AgentCounts sum;
  size_t away = 0;
  for (const SurveyedHost& host : hosts) {
    sum.rounds += host.report.counts.rounds;
    sum.requests += host.report.counts.requests;
    sum.replies += host.report.counts.replies;
    away += host.report.other_site;
  }
  const auto median = hosts.begin() + std::ssize(hosts) / 2;
  std::ranges::nth_element(hosts, median, {}, &SurveyedHost::half_width);
  const auto widest = std::ranges::max_element(hosts, {}, &SurveyedHost::half_width);
  const Json line{{"second", second},
                  {"rounds", sum.rounds},
                  {"requests", sum.requests},
                  {"replies", sum.replies},
                  {"away", away},
                  {"median", parts_in_us(*median, scope)},
                  {"widest", parts_in_us(*widest, scope)}};
  return line.dump() + "\n";
}

}  // namespace sc::lab
