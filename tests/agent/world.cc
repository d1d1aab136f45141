#include "world.h"

#include <algorithm>
#include <cmath>

namespace sc::test {
namespace {
constexpr ClusterTime kStart{1'800'000'000s};
constexpr Duration kLongestQueue = 20ms;
constexpr uint16_t kFirstPort = 1000;

Duration at_rate(Duration real, double ppm) {
  return real + Duration{std::llround(static_cast<double>(real.count()) * ppm * 1e-6)};
}
}  // namespace

World::World()
    : roster_(std::make_shared<Roster>()),
      keys_{.cluster = 9, .host_master = {Key{1, {1, 2, 3}}}},
      hosts_masters_(keys_.host_master) {
  report_load();
}

void World::change_settings(const std::function<void(Settings&)>& change) {
  roster_ = std::make_shared<Roster>(*roster_);
  ++roster_->version;
  change(roster_->settings);
}

void World::add_servers(const std::string& site, size_t count) {
  change_settings([](Settings&) {});
  for (size_t n = 0; n < count; ++n) {
    const auto port = static_cast<uint16_t>(kFirstPort + servers.size());
    const Member member{fmt::format("s{}", servers.size()), site, Address::v4(1, port),
                        Address::v4(2, port)};
    roster_->members.push_back(member);
    servers.push_back({member, Responder(keys_)});
  }
  std::erase(roster_->settings.unmasked_sites, site);
  if (roster_->members_in(id_of(site)) == 1) roster_->settings.unmasked_sites.push_back(site);
}

void World::remove_server(size_t index) {
  change_settings([](Settings&) {});
  std::erase(roster_->members, servers[index].member);
  servers[index].is_member = false;
}

std::shared_ptr<const AgentSetup> World::setup(SiteId site, Duration poll) const {
  AgentSetup setup{{keys_.cluster, 5, {}}, site, {}, poll};
  for (const Key& master : hosts_masters_) setup.keys.ring.push_back(derive_host_key(master, 5));
  for (size_t n = 0; n < std::min<size_t>(3, servers.size()); ++n)
    setup.seeds.push_back(servers[n].member.address);
  return std::make_shared<AgentSetup>(setup);
}

void World::add_hosts(const std::string& site, size_t count, Duration poll) {
  site_names_[id_of(site)] = site;
  const auto shared = setup(id_of(site), poll);
  for (size_t n = 0; n < count; ++n) {
    hosts.push_back(
        {id_of(site), Agent(shared, random_(), {1, LocalTime{1h}}), n % 2 == 0 ? 99.9 : -99.9});
    hosts.back().offset = LocalTime{1h} - instant(hosts.back()).ticks;
    wake(hosts.back());
  }
}

void World::set_keys(const KeyRing& masters, bool on_hosts) {
  (on_hosts ? hosts_masters_ : keys_.host_master) = masters;
  for (FakeServer& server : servers) server.responder.set_keys(keys_);
  for (FakeHost& host : hosts) host.agent.set_setup(setup(host.site, {}));
}

void World::reload_seeds() {
  for (FakeHost& host : hosts) {
    auto fresh = std::make_shared<AgentSetup>(*setup(host.site, {}));
    fresh->seeds.clear();
    for (const Member& member : roster_->members) fresh->seeds.push_back(member.address);
    host.agent.set_setup(fresh);
  }
}

void World::set_seeds(const std::vector<size_t>& indexes) {
  for (FakeHost& host : hosts) {
    auto fresh = std::make_shared<AgentSetup>(*setup(host.site, {}));
    fresh->seeds.clear();
    for (const size_t index : indexes)
      fresh->seeds.push_back(servers[index].member.address_from(host.site));
    host.agent.set_setup(fresh);
  }
}

void World::hide_machine(FakeHost& host) {
  auto hidden = std::make_shared<AgentSetup>(*setup(host.site, {}));
  hidden->machine_hidden = true;
  host.agent.set_setup(hidden);
}

void World::restart(FakeHost& host) {
  const Published left = host.agent.published();
  const AgentReport report = host.agent.report();
  host.agent = Agent(setup(host.site, {}), random_(), instant(host));
  host.agent.resume(left, report.untested);
  if (report.tested) host.agent.resume_tested(*report.tested);
  wake(host);
}

void World::set_rate(FakeHost& host, double ppm) const {
  const LocalTime before = instant(host).ticks;
  host.ppm = ppm;
  host.offset += before - instant(host).ticks;
}

void World::wake(FakeHost& host) {
  size_t index = hosts.size() - 1;
  while (&hosts[index] != &host) --index;
  at({}, [this, index] { happen(index, &Agent::on_timer); });
}

// The scopes are far apart, so that a span in the wrong one can't pass.
ClusterTime World::truth(Scope scope) const {
  return kStart + static_cast<int>(scope) * 1h + at_rate(now_, cluster_ppm) +
         (scope == Scope::site ? site_step : 0ns);
}

Instant World::instant(const FakeHost& host) const {
  return {host.oscillator, LocalTime{at_rate(now_, host.ppm) + host.offset}};
}

std::optional<Span> World::span(const FakeHost& host, Scope scope) const {
  const Published page = host.agent.published();
  const auto& estimate = page.times[scope].estimate;
  if (!estimate || page.oscillator != host.oscillator) return std::nullopt;
  Span span = estimate->at(instant(host).ticks, page.era_of(scope).rates());
  if (page.wall_steps) span.latest += lost_time(*page.wall_steps, host.wall_steps);
  return span;
}

size_t World::hosts_in(AgentState state) const {
  return std::ranges::count(hosts, state,
                            [](const FakeHost& host) { return host.agent.report().state; });
}

uint64_t World::total(uint64_t AgentCounts::* count) const {
  uint64_t sum = 0;
  for (const FakeHost& host : hosts) sum += host.agent.counts().*count;
  return sum;
}

void World::at(Duration delay, std::function<void()> action) {
  events_.emplace(now_ + delay, std::move(action));
}

void World::check_span(const FakeHost& host) {
  const auto read = span(host);
  Duration error = -kLargestDuration;
  for (const Scope scope : kScopes) {
    if (const auto own = span(host, scope))
      error = std::max({error, own->earliest - truth(scope), truth(scope) - own->latest});
  }
  seen_.wrong += error > 0ns ? 1 : 0;
  seen_.worst = std::max(seen_.worst, error);
  if (error > kReadMargin) seen_.last_wrong = now_ - run_began_;
  if (!read) {
    ++seen_.blank;
    return;
  }
  seen_.widest = std::max(seen_.widest, read->half_width());
  seen_.oldest = std::max(seen_.oldest, now_ - host.narrowed_at);
}

void World::happen(size_t index,
                   const std::function<void(Agent&, const Instant&, Outbox&)>& event) {
  FakeHost& host = hosts[index];
  check_span(host);
  const auto before = span(host);
  const Published published = host.agent.published();
  Outbox out;
  host.agent.set_wall_steps(host.wall_steps, /*unseen=*/0ns);
  host.agent.show_wall(instant(host).ticks, 24h + now_ + host.wall_steps);
  event(host.agent, instant(host), out);
  if (published != host.agent.published()) host.narrowed_at = now_;
  if (const auto after = span(host)) {
    check_span(host);
    if (before && after->half_width() > before->half_width() + 10ns) ++seen_.growth;
  }
  for (const Outgoing& packet : out) send(index, packet);
  const Duration wait = std::max(host.agent.next_timer() - instant(host).ticks, 0ns);
  at(wait + wait / 9000 + 2ns + host.wake_delay, [this, index, timer = ++host.timer] {
    if (hosts[index].timer == timer) happen(index, &Agent::on_timer);
  });
}

Duration World::flight(const Packet& packet, double share) {
  const std::pair sites{site_names_[hosts[packet.host].site], servers[packet.server].member.site};
  const Duration far = wan.contains(sites) ? wan[sites] : 5ms;
  const FakeHost& host = hosts[packet.host];
  const auto extra = std::chrono::duration_cast<Duration>((jitter + host.jitter) *
                                                          -std::log1p(-random_.fraction()));
  const Duration one_way = sites.first == sites.second ? lan : far;
  return std::chrono::duration_cast<Duration>(2 * share * one_way) + extra +
         servers[packet.server].detour + host.detour;
}

void World::send(size_t host, const Outgoing& packet) {
  ++seen_.requests;
  const Packet request{host, static_cast<size_t>(packet.to.port - kFirstPort), packet.bytes};
  if (send_delay > 0ns) {
    at(send_delay, [this, host, tag = packet.tag] {
      hosts[host].agent.on_departure({tag, instant(hosts[host]).ticks}, instant(hosts[host]));
    });
  }
  if (random_.fraction() >= loss)
    at(send_delay + flight(request, outbound), [this, request] { enqueue(request); });
}

void World::enqueue(const Packet& request) {
  FakeServer& server = servers[request.server];
  if (server.hidden_cost == 0ns) {
    arrive(request);
    return;
  }
  if (server.interface_free_at > now_ + 100 * server.hidden_cost) return;
  server.interface_free_at = std::max(server.interface_free_at, now_) + server.hidden_cost;
  at(server.interface_free_at - now_, [this, request] { arrive(request); });
}

void World::arrive(const Packet& request) {
  FakeServer& server = servers[request.server];
  ++server.requests;
  if (request.bytes.size() > server.largest_request) return;
  if (!server.up || !server.reachable || server.free_at > now_ + kLongestQueue) return;
  server.free_at = std::max(server.free_at, now_) + server.cost;
  server.worked += server.cost;
  at(server.free_at - now_, [this, request, arrived = now_] { answer(request, arrived); });
}

void World::lease(const FakeServer& server, Scope scope, ScopeTime& time) const {
  if (scope == Scope::site) time.unbroken_since = server.unbroken_since;
  if (!server.base_excess) return;
  Estimate& base = time.estimate.value();
  const ClusterTime mark =
      scope == Scope::site ? server.last_mark.value_or(truth(scope)) : truth(scope);
  time.leased = {{base.as_of, base.span, mark + 500ms}, time.parts, {}, mark + kLease};
  base.span = base.span.padded(*server.base_excess);
  if (!server.has_base) time.estimate.reset();
}

void World::answer(const Packet& request, Duration arrived) {
  FakeServer& server = servers[request.server];
  Service service{server.member.id(),
                  server.member.site_id(),
                  server.own_roster ? server.own_roster : roster_,
                  server.is_member,
                  server.era,
                  server.oscillator};
  const LocalTime ticks{at_rate(now_, servers_ppm)};
  const PerScope<ScopeId> ids = service.roster->settings.scopes_of(service.site);
  for (const Scope scope : kScopes) {
    if (!server.has_time || server.lacks[scope] || ids[scope] == 0) continue;
    const ClusterTime center =
        truth(scope) + server.error + (scope == Scope::cluster ? server.cluster_error : 0ns);
    const Duration takeover = server.takeover + (scope == Scope::cluster ? server.cut_off : 0ns);
    const Duration geography = server.half_width + (scope == Scope::cluster ? server.far : 0ns);
    service.times[scope] = {ids[scope],
                            Estimate{ticks, Span{center, center}.padded(geography + takeover),
                                     server.last_frame.value_or(truth() - server.frames_late)},
                            {.geography = geography, .takeover = takeover},
                            server.own_eras[scope],
                            /*sure=*/true};
    if (scope != Scope::cluster) lease(server, scope, service.times[scope]);
  }
  for (const FakeServer& other : servers) {
    if (other.anchor) service.anchors.push_back(other.member.id());
  }
  service.own_scopes = service.roster->settings.feature_level == kOwnScopesLevel;
  service.wants_handback = server.wants_handback;
  service.challenges = server.challenges;
  service.blind_spot = server.blind_spot;
  service.outage = server.outage;
  service.unheard = server.unheard;
  if (server.heard_within) service.heard_since = ticks - *server.heard_within;
  service.forks = server.forks;
  service.changes = server.changes;
  service.utc = server.utc;
  ReplyBuffer buffer;
  Response response =
      server.responder.respond(request.bytes, LocalTime{at_rate(arrived, servers_ppm)},
                               {server.oscillator, ticks}, service, buffer);
  if (response.handback && response.handback->wanted) {
    response.handback->from = Address::v4(request.host, kFirstPort);
    server.handbacks.push_back(*response.handback);
  }
  if (response.sighting) server.sightings.push_back(*response.sighting);
  if (response.reply.empty()) return;
  const Packet reply{request.host, request.server, {response.reply.begin(), response.reply.end()}};
  if (on_reply) on_reply(reply);
  if (random_.fraction() >= loss) deliver(reply, flight(reply, 1 - outbound));
}

void World::deliver(const Packet& reply, Duration delay) {
  at(delay, [this, reply] {
    happen(reply.host, [&](Agent& agent, const Instant& now, Outbox& out) {
      agent.on_packet({servers[reply.server].member.address, reply.bytes, now.ticks}, now, out);
    });
  });
}

void World::report_load() {
  for (FakeServer& server : servers) {
    server.responder.on_load(1.0 * std::exchange(server.worked, {}) / Responder::kLoadPeriod,
                             Responder::kLoadPeriod);
  }
  at(Responder::kLoadPeriod, [this] { report_load(); });
}

Seen World::run(Duration length) {
  const Duration end = now_ + length;
  run_began_ = now_;
  while (events_.begin()->first <= end) {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
  for (const FakeHost& host : hosts) check_span(host);
  return std::exchange(seen_, {});
}

}  // namespace sc::test
