#pragma once

// What an agent says about itself: why it is as wide as it is, and what it makes of each server.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

#include "common/wire/address.h"
#include "common/wire/codec.h"
#include "common/wire/keys.h"
#include "protocol/client/verdict.h"
#include "protocol/cluster/outage.h"
#include "protocol/cluster/status.h"

namespace sc {

enum class AgentState : uint8_t { searching, waiting, synced, unmasked, coasting, no_majority };

inline constexpr std::array<Wording, 6> kAgentStates{{
    {"searching", "no seed has answered: check the seeds, the network and the host key"},
    {"waiting", "has found servers, but too few of them give time"},
    {"synced", "servers agree, and a wrong one would be outvoted"},
    {"unmasked",
     "one server is believed, since its site is declared unmasked or the other misses this host's "
     "span"},
    {"coasting", "too few servers give time, so the span widens at the drift bound"},
    {"no_majority", "servers contradict each other or this host, so reads are wide or refused"},
}};

inline Wording wording(AgentState state) { return wording_in(kAgentStates, state); }

struct SourceReport {
  ServerId id = 0;  // 0: an empty slot
  Address address;
  Verdict verdict = Verdict::unasked;
  uint8_t other_site = 0;  // 1 if it is not in the host's site
  Duration round_trip{};   // without the time that the server held the request
  Duration half_width{};   // of its last answer, as that arrived
  LocalTime heard;         // when it did; 0: never

  void fields(auto& visit) {
    visit(id, address, verdict, other_site, round_trip, half_width, heard);
  }
};

// The parts of the published half-width at `as_of`. The rest of a later read's is poll age too.
struct HostWidth {
  LocalTime as_of;
  WidthParts server;
  Duration hop{};       // the exchange between host and server
  Duration poll_age{};  // growth since that exchange
  Duration margin{};

  Duration total() const { return server.total() + hop + poll_age + margin; }
  void fields(auto& visit) { visit(as_of, server, hop, poll_age, margin); }
};

// This host's clocks jumped at some time in this window, so reads made within it may be wrong.
struct Doubt {
  ClusterTime from;
  ClusterTime until;    // kLargestDuration until the host has a span again
  Duration jump{};      // roughly how far; positive: forward
  Duration opposite{};  // the largest the other way, if they jumped both ways in this window

  bool any() const { return until != ClusterTime{}; }
  // What the stamps of those reads touch: they are off by the jump.
  Span stamps() const {
    const ClusterTime never{kLargestDuration};
    const Duration ahead = std::clamp(std::max(jump, opposite), 0ns, never - until);
    const Duration back = std::min({jump, opposite, 0ns});
    // A counter that ran backward hid the time that passed meanwhile.
    const Duration behind = back < 0ns && until != never ? back - (until - from) : back;
    return {std::max(from + behind, ClusterTime{}), until + ahead};
  }
  void add_jump(Duration by) {
    const Duration most = std::max({jump, opposite, by, 0ns});
    const Duration least = std::min({jump, opposite, by, 0ns});
    jump = by > 0ns ? most : least;
    opposite = by > 0ns ? least : most;
  }
  // `opposite` comes at the end of the report, where older readers skip it.
  void fields(auto& visit) { visit(from, until, jump); }
};

// The spans that programs read before those were widened, carried or given up, until answers have
// tested them.
struct Untested {
  struct Edges {
    LocalTime as_of;
    Span span;

    void fields(auto& visit) { visit(as_of, span); }
  };

  PerScope<Era> eras;
  PerScope<bool> era_outlived;  // a server was still in that era afterwards
  PerScope<std::optional<Edges>> scopes;
  PerScope<ClusterTime> since;                    // the lower edge at the last test before that
  PerScope<std::optional<ClusterTime>> expiries;  // of those that are leased

  // The rest is in ScopeNotes.
  void fields(auto& visit) {
    visit(eras.cluster(), era_outlived.cluster(), scopes, since.cluster());
  }
};

// Answers have tested both edges of a span since `at`.
struct SpanTest {
  LocalTime at;
  Estimate answer;  // neither of its edges is from before then
};

// A host that reboots, or is resumed from an image, may know nothing of a jump forward before that.
// But a read from then has a half-width of at least `drift_ppm` of the way from `to()` to its lower
// edge.
struct Reboot {
  ClusterTime from;  // its first span afterwards
  uint32_t length_ms = 0;
  uint16_t drift_ppm = 0;

  ClusterTime to() const { return from + length_ms * 1ms; }
  bool operator==(const Reboot&) const = default;
  void fields(auto& visit) { visit(from, length_ms, drift_ppm); }
};

// All since the agent started.
struct AgentCounts {
  uint64_t requests = 0;
  uint64_t follow_ups = 0;  // requests beyond a round's first two
  uint64_t replies = 0;
  uint64_t rounds = 0;
  uint64_t syncs = 0;     // rounds that gave time
  uint64_t rejected = 0;  // packets that were not authentic
  uint64_t stale = 0;     // replies that were late, duplicated or replayed
  uint64_t outvoted = 0;  // answers of a server whose clock is wrong
  uint64_t alarms = 0;    // contradictions that no majority settled
  uint64_t jumps = 0;     // of this host's clocks, found by servers; each has a Doubt
  uint64_t oscillator_changes = 0;

  void fields(auto& visit) {
    visit(requests, follow_ups, replies, rounds, syncs, rejected, stale, outvoted, alarms, jumps,
          oscillator_changes);
  }
};

// The sources of the host's own site come first.
struct AgentReport {
  AgentState state = AgentState::searching;
  uint8_t other_site = 0;     // 1 while its time comes from another site's servers
  Duration poll{};            // between rounds, at present
  PerScope<HostWidth> width;  // zero while there is no span
  std::string region;         // the name of the host's; empty if it is in none
  bool unknown_site = false;  // the roster names the host's site nowhere, so it may be mistyped
  Outage outage;              // as the last server to reply saw it
  LocalTime outage_heard;
  Doubt doubt;  // the latest, or one that the last agent left open
  AgentCounts counts;
  std::array<SourceReport, 12> sources{};
  std::string version;  // of the agent; its daemon fills in this and the next
  KeyStage keys;
  std::optional<Untested> untested;  // for the next agent
  // `doubt` in the times of its region and its site. The page keeps these in ScopeNotes.
  std::array<Doubt, 2> narrower_doubts{};

  Doubt& doubt_in(Scope scope) {
    return scope == Scope::cluster ? doubt : narrower_doubts.at(scope == Scope::site ? 1 : 0);
  }
  const Doubt& doubt_in(Scope scope) const {
    return const_cast<AgentReport&>(*this).doubt_in(scope);
  }
  std::optional<PerScope<Duration>> expected;  // as in Directory
  OscillatorRate oscillator;
  // Syncs have tested the reads up to this, apart from `untested`. Not noted before release 0.6.0.
  std::optional<LocalTime> tested;
  PerScope<std::optional<SpanTest>> tests;  // the last in each scope; not on the page
  PerScope<std::optional<Reboot>> reboots;  // its daemon fills in each list's first
  bool knows_wall_rate = false;             // and this, which is as in ServerStatus

  Duration expected_in(Scope scope) const { return expected.value_or(kPromisedInEachScope)[scope]; }
  void fields(auto& visit) {
    visit(state, other_site, poll, width, region, unknown_site, outage, outage_heard, doubt, counts,
          sources, version, keys,
          later(untested, doubt.opposite, expected, oscillator, tested, reboots, knows_wall_rate));
  }
};

// The page's notes: `decode<AgentNotes>(read_page(path)->notes)`.
struct AgentNotes {
  uint8_t version = 2;
  ClusterId cluster = 0;
  AgentReport report;

  void fields(auto& visit) { visit(version, cluster, report); }
  bool valid() const { return version == 2; }
};

}  // namespace sc
