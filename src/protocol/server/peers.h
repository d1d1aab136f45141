#pragma once

// What a server has measured of other oscillators, and the time that each gave it.
//
// Any one server in a site may lie, so no peer's time is used by itself: `time_from` gives the
// second-best edges of a site's peers.

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/cluster/status.h"
#include "protocol/cluster/topology.h"
#include "protocol/steering/evidence.h"

namespace sc {

class Peers {
 public:
  // A peer that was heard this recently counts as running.
  static constexpr Duration kLately = 500ms;

  struct Peer {
    ServerId server = 0;
    SiteId site = 0;
    Link link;
    Duration floor{};  // that both ends held when the link's messages passed
    LocalTime heard;
    Duration usual_trip{};  // the mean of about a minute
    int exchanges = 0;      // counted only while they are few
    bool replaced = false;  // the server has gone on to another oscillator
    bool crosses = false;   // its last answer missed this server's span
    // When two exchanges last proved that it or this server is unsound.
    std::optional<LocalTime> disputed;
    PerScope<std::optional<Estimate>> times;  // the best edges of its answers
    PerScope<std::optional<Leased>> leases;   // likewise
  };

  // Whether a frame has a row on an oscillator.
  using HasRow = std::function<bool(OscillatorId)>;

  // A link that an exchange contradicts begins again from that exchange. Whichever end is unsound,
  // no proof between sound oscillators rests on it. So does one whose floor rises, since its
  // messages may have beaten the new one.
  Peer& add(ServerId server, SiteId site, const Link& exchange, Duration floor, const Rates& rates);
  // Drops those that are silent, unless a frame still has a row on their oscillator.
  void prune(const HasRow& has_row, LocalTime now);
  void forget_times(Scope scope);

  // The edges that `needed` of a site's peers allow.
  std::optional<Estimate> time_from(SiteId site, Scope scope, size_t needed, LocalTime now,
                                    const Rates& rates) const;
  // The same of their leased spans that are live.
  std::optional<Leased> lease_from(SiteId site, Scope scope, size_t needed, LocalTime now,
                                   const Rates& rates) const;
  // How many of a site's peers gave a scope's time since an instant.
  size_t sources(SiteId site, Scope scope, LocalTime since) const;
  // Whether two of this server's own site disagree with it, or most of all that it hears.
  bool outvote(SiteId home, const Topology& topology, LocalTime now) const;
  // Whether a peer of its own site disagrees with it, and no other there with that peer.
  bool stands_alone(SiteId home, LocalTime now, const Rates& rates) const;
  // Adds the links that the steerer can use: to the other anchors, and to the frame's oscillators.
  void report_links(const std::vector<ServerId>& anchors, const HasRow& has_row,
                    Report& report) const;
  // Adds the links to the servers `outside` a scope that may give a shorter way to one of its other
  // `anchors` than the direct one.
  void report_detours(const std::vector<ServerId>& anchors,
                      const std::function<bool(SiteId)>& outside, const Topology& topology,
                      const Rates& rates, Report& report) const;
  // The anchors that the frame pins, those first whose links leave their pins the least room.
  // A better exchange with one of those narrows the pins; with any other, it changes nothing.
  std::vector<ServerId> tightest(const Frame& frame, SiteId home, LocalTime now,
                                 const Rates& rates) const;
  // The servers whose present oscillators have a row.
  std::vector<ServerId> with_rows(const HasRow& has_row) const;
  // The links to the present oscillators of other sites' servers.
  std::map<ServerId, Link> links_beyond(SiteId home) const;
  // A server's present oscillator, and the link to that. Null if there is none.
  const Peer* find(ServerId server) const;
  const Link* link_to(ServerId server) const;

 private:
  std::vector<Peer> peers_;
  LocalTime prompt_at_;  // the last exchange with any peer that took about as long as usual
};

}  // namespace sc
