#include "protocol/server/peers.h"

#include <algorithm>
#include <utility>

#include "common/base/vectors.h"
#include "common/time/exchange.h"
#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

// For this long after its last answer a peer's word counts.
constexpr Duration kWordLifetime = 1s;
// A link may be of use to a frame that this server has yet to hear of.
constexpr Duration kLinkLifetime = 10s;
// A clock that is still wrong is caught again sooner. An older dispute says nothing of a new fault.
constexpr Duration kDisputeLifetime = 10s;
// A changed round trip becomes the usual one over so many exchanges, which take about a minute.
constexpr int kUsualOver = 1024;
// So many come first. One exchange may have been late, or have taken another route.
constexpr int kFirstExchanges = 8;
// About so many fit a report; see `body_of`.
constexpr size_t kMostLinks = 160;

bool is_current(const Peers::Peer& peer, LocalTime now) {
  return !peer.replaced && now - peer.heard < kWordLifetime;
}

// How loosely the link relates the two counters now: its round trip, and the drift since.
Duration slack_of(const Peers::Peer& peer, LocalTime now, const Rates& rates) {
  const auto& [oscillator, out, back] = peer.link;
  const LocalTime there = back.sent + (now - back.received);
  return -(out.least_gap(now, there, rates) + back.least_gap(there, now, rates)) - 2 * peer.floor;
}

}  // namespace

Peers::Peer& Peers::add(ServerId server, SiteId site, const Link& exchange, Duration floor,
                        const Rates& rates) {
  Peer* found = nullptr;
  for (Peer& peer : peers_) {
    if (peer.server != server) continue;
    peer.replaced = peer.link.peer != exchange.peer;
    if (!peer.replaced) found = &peer;
  }
  const Duration trip = exchange.round_trip(rates);
  if (found == nullptr || trip < found->usual_trip + kSiteLag) prompt_at_ = exchange.back.received;
  if (!found)
    return peers_.emplace_back(Peer{server, site, exchange, floor, exchange.back.received, trip});
  if (found->link.contradicts(exchange, rates)) {
    *found = {.server = server, .site = site, .link = exchange, .disputed = exchange.back.received};
    found->usual_trip = trip;
  }
  const bool early = found->exchanges < kFirstExchanges;
  found->exchanges += early ? 1 : 0;
  found->usual_trip += (trip - found->usual_trip) / (early ? 2 : kUsualOver);
  found->site = site;
  found->link.absorb(exchange, rates);
  if (floor > std::exchange(found->floor, floor) || found->link.beats(floor, rates))
    found->link = exchange;
  found->heard = std::max(found->heard, exchange.back.received);
  return *found;
}

void Peers::prune(const HasRow& has_row, LocalTime now) {
  std::erase_if(peers_, [&](const Peer& peer) {
    const bool ended =
        peer.replaced ? now - peer.heard > kWordLifetime : now - peer.heard > kLinkLifetime;
    return ended && !has_row(peer.link.peer);
  });
}

void Peers::forget_times(Scope scope) {
  for (Peer& peer : peers_) {
    peer.times[scope].reset();
    peer.leases[scope].reset();
    peer.crosses = false;
  }
}

std::optional<Estimate> Peers::time_from(SiteId site, Scope scope, size_t needed, LocalTime now,
                                         const Rates& rates) const {
  std::vector<Estimate> sources;
  for (const Peer& peer : peers_) {
    const auto& time = peer.times[scope];
    if (peer.site == site && time && is_current(peer, now)) sources.push_back(*time);
  }
  return borne_out(sources, needed, now, rates);
}

std::optional<Leased> Peers::lease_from(SiteId site, Scope scope, size_t needed, LocalTime now,
                                        const Rates& rates) const {
  std::vector<Estimate> sources;
  ClusterTime expiry;
  for (const Peer& peer : peers_) {
    const auto& leased = peer.leases[scope];
    if (peer.site != site || !leased || !is_current(peer, now) || !leased->live_at(now, rates))
      continue;
    sources.push_back(leased->estimate);
    expiry = std::max(expiry, leased->expiry);
  }
  const auto agreed = borne_out(sources, needed, now, rates);
  return agreed ? std::optional{Leased{*agreed, expiry}} : std::nullopt;
}

size_t Peers::sources(SiteId site, Scope scope, LocalTime since) const {
  return std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.site == site && !peer.replaced && peer.heard >= since &&
           (peer.times[scope] || peer.leases[scope]);
  });
}

// One wrong clock disagrees with every other, and a right one only with the wrong ones. Far peers
// can't see a small error, so two of its own site are enough whatever the rest say.
bool Peers::outvote(SiteId home, const Topology& topology, LocalTime now) const {
  size_t agreeing = 1;
  Witnesses dissenters;
  for (const Peer& peer : peers_) {
    const bool disputes = peer.disputed && now - *peer.disputed < kDisputeLifetime;
    if (!is_current(peer, now)) continue;
    if (disputes || peer.crosses) {
      dissenters.add(peer.site, peer.server, topology);
    } else {
      ++agreeing;
    }
  }
  if (dissenters.enough_in(home)) return true;
  // Once another site bears it out, a lone dissenter of this one counts too.
  const size_t against = dissenters.count_where_enough();
  return against > 0 && against + dissenters.count_in(home) > agreeing;
}

// A peer whose span is wide enough to meet both sides of a dispute takes neither.
bool Peers::stands_alone(SiteId home, LocalTime now, const Rates& rates) const {
  const auto best = [&](const Peer& peer, Scope scope) {
    const auto& leased = peer.leases[scope];
    return leased && leased->live_at(now, rates) ? leased->estimate : peer.times[scope];
  };
  const auto counts = [&](const Peer& peer) {
    return peer.site == home && is_current(peer, now) &&
           std::ranges::any_of(kScopes, [&](Scope scope) { return best(peer, scope).has_value(); });
  };
  return std::ranges::any_of(peers_, [&](const Peer& rival) {
    const auto takes_our_side = [&](const Peer& peer) {
      const auto apart = [&](Scope scope) {
        const auto one = best(peer, scope);
        const auto other = best(rival, scope);
        return one && other && narrowed(*one, *other, rates).span.crossed();
      };
      return counts(peer) && !peer.crosses && std::ranges::any_of(kScopes, apart);
    };
    return counts(rival) && rival.crosses && std::ranges::none_of(peers_, takes_our_side);
  });
}

void Peers::report_links(const std::vector<ServerId>& anchors, const HasRow& has_row,
                         Report& report) const {
  for (const bool of_anchors : {true, false}) {
    for (const Peer& peer : peers_) {
      const bool anchor = !peer.replaced && has(anchors, peer.server);
      if (anchor != of_anchors || report.links.size() == kMostLinks) continue;
      if (!anchor && !has_row(peer.link.peer)) continue;
      report.links.push_back(peer.link);
      report.floors.push_back(peer.floor);
    }
  }
  report.lagging = report.at.ticks - prompt_at_ > kLately;
  while (!report.floors.empty() && report.floors.back() == 0ns) report.floors.pop_back();
}

void Peers::report_detours(const std::vector<ServerId>& anchors,
                           const std::function<bool(SiteId)>& outside, const Topology& topology,
                           const Rates& rates, Report& report) const {
  const LocalTime now = report.at.ticks;
  Duration loosest{};
  for (const ServerId anchor : anchors) {
    if (anchor == report.anchor) continue;
    const Peer* peer = find(anchor);
    const bool heard = peer != nullptr && now - peer->heard < kLately / 2;
    // A chain uses each link one way. So between sites, a lopsided link may help though its round
    // trip is no better.
    const int reach = heard && peer->site != report.site ? 2 : 1;
    loosest = std::max(loosest, heard ? reach * slack_of(*peer, now, rates) : kLargestDuration);
  }
  std::multimap<Duration, const Peer*> nearest;
  for (const Peer& peer : peers_) {
    if (peer.replaced || topology.site_of(peer.server) != peer.site || !outside(peer.site))
      continue;
    if (const Duration slack = slack_of(peer, now, rates); slack < loosest)
      nearest.emplace(slack, &peer);
  }
  for (const auto& [slack, peer] : nearest) {
    if (report.detours.size() == kMostDetours) break;
    report.detours.push_back({.site = peer->site,
                              .server = peer->server,
                              .believed = topology.sources_needed(peer->site) == 1,
                              .link = peer->link,
                              .floor = peer->floor});
  }
}

std::vector<ServerId> Peers::tightest(const Frame& frame, SiteId home, LocalTime now,
                                      const Rates& rates) const {
  std::vector<std::pair<Duration, ServerId>> rooms;
  const Scope at_home = frame.timeline(Scope::site, home) ? Scope::site : Scope::cluster;
  for (const Timeline& line : frame.timelines) {
    for (const Row& row : line.rows) {
      const Scope narrowest = row.site == home ? at_home : Scope::cluster;
      if (line.scope != narrowest || !frame.is_fresh(row)) continue;
      Duration room = -kLargestDuration;
      if (const Link* link = link_to(row.anchor)) {
        const Duration age = now - std::max(link->out.sent, link->back.received);
        room = row.pin.half_width() - link->round_trip(rates) / 2 - rates.parting(age);
      }
      rooms.emplace_back(room, row.anchor);
    }
  }
  std::ranges::sort(rooms);
  std::vector<ServerId> servers;
  servers.reserve(rooms.size());
  for (const auto& [room, server] : rooms) servers.push_back(server);
  return servers;
}

std::vector<ServerId> Peers::with_rows(const HasRow& has_row) const {
  std::vector<ServerId> servers;
  for (const Peer& peer : peers_) {
    if (!peer.replaced && has_row(peer.link.peer)) servers.push_back(peer.server);
  }
  return servers;
}

std::map<ServerId, Link> Peers::links_beyond(SiteId home) const {
  std::map<ServerId, Link> links;
  for (const Peer& peer : peers_) {
    if (!peer.replaced && peer.site != home) links[peer.server] = peer.link;
  }
  return links;
}

const Peers::Peer* Peers::find(ServerId server) const {
  const auto found = std::ranges::find_if(
      peers_, [&](const Peer& peer) { return peer.server == server && !peer.replaced; });
  return found == peers_.end() ? nullptr : &*found;
}

const Link* Peers::link_to(ServerId server) const {
  const Peer* peer = find(server);
  return peer == nullptr ? nullptr : &peer->link;
}

}  // namespace sc
