#include "server/peers.h"

#include <algorithm>
#include <array>
#include <map>

#include "base/contains.h"
#include "time/exchange.h"

namespace sc {
namespace {

// For this long after its last answer a peer's word counts.
constexpr Duration kWordLifetime = 1s;
// A link may be of use to a frame that this server has yet to hear of.
constexpr Duration kLinkLifetime = 10s;
// So many fit a report.
constexpr size_t kMostLinks = 160;

bool is_current(const Peers::Peer& peer, LocalTime now) {
  return !peer.replaced && now - peer.heard < kWordLifetime;
}

}  // namespace

Peers::Peer& Peers::add(ServerId server, SiteId site, const Link& exchange, const Rates& rates) {
  Peer* found = nullptr;
  for (Peer& peer : peers_) {
    if (peer.server != server) continue;
    peer.replaced = peer.link.peer != exchange.peer;
    if (!peer.replaced) found = &peer;
  }
  if (!found) return peers_.emplace_back(Peer{server, site, exchange, exchange.back.received});
  if (found->link.contradicts(exchange, rates)) {
    *found = {.server = server, .site = site, .link = exchange, .disputed = true};
  }
  found->site = site;
  found->link.absorb(exchange, rates);
  found->heard = std::max(found->heard, exchange.back.received);
  return *found;
}

void Peers::prune(const Frame& frame, LocalTime now) {
  std::erase_if(peers_, [&](const Peer& peer) {
    const bool ended =
        peer.replaced ? now - peer.heard > kWordLifetime : now - peer.heard > kLinkLifetime;
    return ended && !frame.has_row_on(peer.link.peer);
  });
}

void Peers::forget_times(Scope scope) {
  for (Peer& peer : peers_) {
    peer.times[scope].reset();
    peer.crosses = false;
  }
}

void Peers::forget_below_floors(SiteId home, const Settings& before, const Settings& after) {
  std::erase_if(peers_, [&](const Peer& peer) {
    return after.floor(home, peer.site) > before.floor(home, peer.site);
  });
}

std::optional<Estimate> Peers::borne_out(SiteId site, Scope scope, size_t needed, LocalTime now,
                                         const Rates& rates) const {
  std::vector<Estimate> sources;
  for (const Peer& peer : peers_) {
    const auto& time = peer.times[scope];
    if (peer.site == site && time && is_current(peer, now)) sources.push_back(*time);
  }
  return sc::borne_out(sources, needed, now, rates);
}

std::optional<Estimate> Peers::outer_edges(Duration widest, LocalTime now,
                                           const Rates& rates) const {
  std::optional<Estimate> all;
  for (const Peer& peer : peers_) {
    const auto& time = peer.times.cluster();
    if (time && is_current(peer, now) && time->at(now, rates).half_width() <= widest)
      all = outvoted(std::array{all.value_or(*time), *time}, now, rates);
  }
  return all;
}

size_t Peers::sources(SiteId site, LocalTime since) const {
  return std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.site == site && !peer.replaced && peer.heard >= since && peer.times.cluster();
  });
}

// One wrong clock disagrees with every other, and a right one only with the wrong ones. Far peers
// can't see a small error, so two of its own site are enough whatever the rest say.
bool Peers::outvote(SiteId home, const Topology& topology, LocalTime now) const {
  size_t agreeing = 1;
  std::map<SiteId, size_t> dissenters;
  for (const Peer& peer : peers_) {
    if (is_current(peer, now)) ++(peer.disputed || peer.crosses ? dissenters[peer.site] : agreeing);
  }
  size_t against = 0;
  for (const auto& [site, count] : dissenters) {
    if (count < topology.sources_needed(site)) continue;  // it may be that site's liar
    if (site == home) return true;
    against += count;
  }
  // Once another site bears it out, a lone dissenter of this one counts too.
  return against > 0 && against + dissenters[home] > agreeing;
}

std::vector<Link> Peers::links(const std::vector<ServerId>& anchors, const Frame& frame) const {
  std::vector<Link> links;
  for (const Peer& peer : peers_) {
    if (!peer.replaced && has(anchors, peer.server)) {
      links.insert(links.begin(), peer.link);
    } else if (frame.has_row_on(peer.link.peer)) {
      links.push_back(peer.link);
    }
  }
  links.resize(std::min(links.size(), kMostLinks));
  return links;
}

const Link* Peers::link_to(ServerId server) const {
  const auto found = std::ranges::find_if(
      peers_, [&](const Peer& peer) { return peer.server == server && !peer.replaced; });
  return found == peers_.end() ? nullptr : &found->link;
}

}  // namespace sc
