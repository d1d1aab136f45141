#include "sim/gauges.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ostream>

#include "common/base/vectors.h"

namespace sc::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kPeriod = 250ms;
constexpr size_t kMostReports = 200;  // of agents, for one mean

// The narrowest [[limit]] that binds now.
std::optional<double> limit_ms(const World& world, SiteIndex site, Scope scope) {
  std::optional<double> least;
  const int64_t second = world.run_time() / 1s;
  for (const WidthLimit& limit : world.scenario.limits) {
    if (world.measuring() && limit.scope == scope && has(limit.sites, site) &&
        limit.from <= second && second < limit.to)
      least = std::min(least.value_or(INFINITY), limit.ms_in(second));
  }
  return least;
}

// What the agents say of themselves, as a mean over some of them.
Json parts_of(std::span<const HostMachine* const> hosts, Scope scope, const Settings& settings) {
  const double drift = drift_bound_ppm(settings.oscillator_ppm, settings.slew_ppm) / 1e6;
  std::map<std::string, double> sums;
  double count = 0;
  for (size_t n = 0; n < hosts.size(); n += 1 + hosts.size() / kMostReports) {
    const auto report = hosts[n]->report();
    if (!report) continue;
    const HostWidth& width = report->width[scope];
    const Duration since = hosts[n]->raw().counter - width.as_of;
    sums["geography_ms"] += to_ms(width.server.geography + width.server.recovery);
    sums["frame_age_ms"] += to_ms(width.server.frame_age + width.server.takeover);
    sums["server_hop_ms"] += to_ms(width.server.hop + width.server.poll_age);
    sums["hop_ms"] += to_ms(width.hop);
    sums["age_ms"] += to_ms(width.poll_age) + to_ms(since) * drift;
    sums["poll_ms"] += to_ms(report->poll);
    sums["away"] += report->other_site;
    ++count;
  }
  Json json = Json::object();
  for (const auto& [name, sum] : sums) json[name] = sum / count;
  return json;
}

Json widths_of(const std::vector<const HostMachine*>& hosts, Scope scope,
               std::optional<double> limit, const Settings& settings) {
  Histogram widths;
  std::vector<const HostMachine*> reading;
  std::vector<const HostMachine*> too_wide;
  for (const HostMachine* host : hosts) {
    const auto half_width = host->half_width(scope);
    if (!half_width) continue;
    widths.add(*half_width);
    reading.push_back(host);
    if (to_ms(*half_width) > limit.value_or(INFINITY)) too_wide.push_back(host);
  }
  Json json{{"reading", reading.size()},
            {"median_ms", widths.quantile_ms(0.5)},
            {"p99_ms", widths.quantile_ms(0.99)},
            {"max_ms", widths.quantile_ms(1)},
            {"parts", parts_of(reading, scope, settings)}};
  if (limit)
    json.update({{"too_wide", too_wide.size()},
                 {"parts_if_too_wide", parts_of(too_wide, scope, settings)}});
  return json;
}

Json load_of(ServerMachine& server, Network& network) {
  const auto share = [](Duration busy) { return to_seconds(busy) / to_seconds(kPeriod); };
  const Network::Traffic traffic = network.take_traffic(server.id());
  const ServerMachine::Work work = server.take_work();
  return {
      {"name", server.name()},
      {"running", server.running()},
      {"steers", server.running() && server.steers() != 0},
      {"pace_ms", server.running() ? to_ms(server.pace()) : 0.0},
      {"packets", traffic.packets},
      {"dropped", traffic.dropped},
      {"interface_busy", share(traffic.busy)},
      {"queued_ms", to_ms(traffic.queued) / static_cast<double>(std::max(traffic.packets, 1UL))},
      {"control", work.control},
      {"replying", share(work.replying)},
      {"controlling", share(work.controlling)},
      {"saving", share(work.saving)}};
}

}  // namespace

Gauges::Gauges(World& world, SiteIndex site, std::deque<ServerMachine>& servers,
               const std::deque<HostMachine>& hosts)
    : world_(world), site_(site) {
  for (ServerMachine& server : servers) {
    if (world.nodes[server.id()].site == site) servers_.push_back(&server);
  }
  for (const HostMachine& host : hosts) {
    if (world.nodes[host.id()].site == site) hosts_.push_back(&host);
  }
  own_lane = world.agenda.lane_of_site(site);
  world.agenda.after(kPeriod, *this);
}

void Gauges::wake(uint32_t /*reason*/, uint32_t /*detail*/) {
  Json line{{"since_start_s", to_seconds(world_.now())},
            {"at_s", world_.measuring() ? Json(to_seconds(world_.run_time())) : Json()},
            {"site", world_.scenario.sites[site_].name},
            {"hosts", hosts_.size()},
            {"ready", std::ranges::count_if(hosts_, &HostMachine::ready)}};
  for (const Scope scope : scopes_read(world_.scenario)) {
    line["scopes"][kind_name(scope)] =
        widths_of(hosts_, scope, limit_ms(world_, site_, scope), world_.scenario.settings);
  }
  for (ServerMachine* server : servers_)
    line["servers"].push_back(load_of(*server, world_.network));
  world_.tell([this, text = line.dump()] { *world_.options.gauges << text << '\n'; });
  world_.agenda.after(kPeriod, *this);
}

}  // namespace sc::lab
