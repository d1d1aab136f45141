#pragma once

// What a server reports about itself, and what it logs.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/time/span.h"
#include "common/wire/keys.h"
#include "protocol/cluster/fitness.h"
#include "protocol/cluster/oscillator_rate.h"
#include "protocol/cluster/scope_steering.h"
#include "protocol/utc/status.h"

namespace sc {

// The parts of a server's half-width. They add up to it.
struct WidthParts {
  Duration geography{};  // the half-width of the site's pin, or the way to another site's
  Duration frame_age{};  // growth at the anchor since the pin, in an ordinary frame period
  Duration takeover{};   // growth at the anchor beyond that, while no frame came
  Duration hop{};        // the exchange with the anchor
  Duration poll_age{};   // growth since that exchange
  // What the pin has beyond the site's geography: left by an outage or a recovery, and being slewed
  // away.
  Duration recovery{};

  Duration total() const { return geography + frame_age + takeover + hop + poll_age + recovery; }
  void fields(auto& visit) { visit(geography, frame_age, takeover, hop, poll_age, recovery); }
};

// A server's time in a scope other than the cluster's.
struct ScopeStatus {
  Scope scope = Scope::site;
  ScopeId id = 0;
  Span span;
  WidthParts parts;

  void fields(auto& visit) { visit(scope, id, span, parts); }
  bool valid() const { return scope <= Scope::site; }
};

enum class Standing : uint8_t { catching_up, following, candidate, steering, removed };

struct SiteAnchor {
  SiteId site = 0;
  ServerId anchor = 0;

  bool operator==(const SiteAnchor&) const = default;
  void fields(auto& visit) { visit(site, anchor); }
};

struct SiteDistance {
  SiteId site = 0;
  Duration round_trip{};

  void fields(auto& visit) { visit(site, round_trip); }
};

// Round trips within a site.
struct LocalTrip {
  Duration least{};
  Duration usual{};

  bool operator==(const LocalTrip&) const = default;
  void fields(auto& visit) { visit(least, usual); }
};

struct ServerStatus {
  ServerId id = 0;
  Standing standing = Standing::catching_up;
  Epoch epoch = 0;
  ServerId steerer = 0;  // 0: none
  uint64_t roster_version = 0;
  Era era;
  std::optional<Span> span;  // absent while it answers no host
  WidthParts parts;
  std::vector<ScopeStatus> scopes;      // those in which it has a span
  std::vector<SiteAnchor> anchors;      // several to a site
  std::vector<SiteDistance> distances;  // measured by anchors only
  std::vector<SiteId> pinned_sites;     // by its last frames. Not sent: only its metrics use it
  std::optional<Wait> wait;
  uint64_t frames_committed = 0;  // by this process, as are the next three
  uint64_t clock_faults = 0;
  uint64_t alarms = 0;
  uint64_t rejected_packets = 0;
  std::string version;         // of the program
  uint32_t feature_level = 0;  // the highest that it offers
  KeyStage keys;
  UtcStatus utc;
  Bytes history;  // its register's `WholeHistory`, encoded; empty before 0.4.0
  std::optional<Duration> old_key_read_ago;  // the last remote read that lagged in a rotation
  std::vector<ServerId> unheard;  // members not heard directly of late; only in answer to a probe
  Duration slowest_poll{};        // of its hosts, as its disk remembers; 0: none is slow
  Duration lead{};                // of its lower edge over UTC, or else over its wall clock
  // The most that `recover --down-for` could take off its half-width.
  Duration creditable{};
  // Members that answer its small datagrams, but not the largest; only in answer to a probe.
  std::vector<ServerId> drops_large_to;
  std::vector<ServerFitness> verdicts;  // from the steerer only
  std::vector<ScopeSteering> steering;  // of the scopes that it votes in
  OscillatorRate oscillator;
  LocalTrip local_trip;  // to its site's nearest anchor; 0: not known
  // For each of `distances`: by how much the way there exceeds half of it, if the middle of each
  // server's span is taken for the time. That error cancels around any loop of sites.
  std::vector<Duration> skews;
  bool knows_wall_rate = false;  // so its packets' stamps lose nothing by a short wait

  void fields(auto& visit) {
    visit(
        id, standing, epoch, steerer, roster_version, era, span, parts, scopes, anchors, distances,
        retired(false), wait, frames_committed, clock_faults, alarms, rejected_packets, version,
        feature_level, keys,
        later(utc, history, old_key_read_ago, unheard, slowest_poll, lead, creditable,
              drops_large_to, verdicts, steering, oscillator, local_trip, skews, knows_wall_rate));
  }
};

struct Event {
  enum class Kind : uint8_t {
    elected,          // this server steers in `epoch`
    stepped_down,     // it no longer does
    frame_proposed,   // `epoch` and `sequence` name the frame
    frame_committed,  // likewise
    notice,           // worth a line in the log
    alarm,            // an assumption was proved wrong
    scope_probed,     // the steerer of `scope` asks for the reports of its next frame
    scope_claimed,    // it has made that frame
    scope_committed,  // and the voters have accepted it
  };
  Kind kind = Kind::notice;
  Epoch epoch = 0;
  uint64_t sequence = 0;
  std::string text;
  ScopeKey scope;  // of the last three kinds
};

}  // namespace sc
