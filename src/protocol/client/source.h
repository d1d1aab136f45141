#pragma once

#include <memory>
#include <optional>

#include "common/time/oscillator.h"
#include "protocol/client/ballot.h"

namespace sc {

struct Samples;

// The order in which a host turns to its servers.
enum class Regard : uint8_t {
  anchor,
  anchor_missed,  // its last reply didn't come
  follower,
  follower_missed,
  poor,  // markedly wider, further or busier than the rest
  lacks_a_scope,
  failed,
};

// How well a server, or a site, gives one of the host's scopes.
enum class Supply : uint8_t {
  none,
  frameless,  // its time only widens
  steered,
};

// The half-width of a server's own span, less what the age of its pins adds.
struct OwnWidth {
  Duration whole{};
  Duration pins{};  // the part that is the pins'
};

// What a host has noted of one server. Its state is its `verdict`. Ballot reads none of this.
struct Source {
  ListedServer server;
  SiteId site = 0;
  LocalTime sent{-kLargestTicks};
  LocalTime heard;        // the last reply's arrival
  Instant replied;        // and its departure, on the server's oscillator
  Duration round_trip{};  // of that exchange, without the server's queue
  // Of the last exchange that gave time.
  PerScope<OwnWidth> own;              // for a scope that it didn't give, as in the next wider
  Duration half_width{};               // of the span that it gave the host
  Duration usual_trip{};               // a mean of the last few round trips; 0 until there is one
  std::optional<LocalTime> carded;     // when it was last sent the host's card
  Duration card_period = kCardPeriod;  // until the next
  std::shared_ptr<Samples> samples;    // an agent's own measurements, while it uses this server
  uint32_t pace_us = 0;
  uint32_t mark_ns = 0;
  Regard standing = Regard::anchor;  // as of the start of the round
  uint8_t place = 0;                 // in the directory, whose order is this host's own
  uint8_t misses = 0;                // requests in a row that gave no time
  Verdict verdict = Verdict::unasked;
  PerScope<Supply> supply;      // by its last reply
  bool needs_hosts = false;     // it gets no frames or lacks a change, and hosts may know better
  bool unlisted = false;        // its last reply called for its directory
  bool stray = false;           // as in its last receipt
  Scope lead = Scope::cluster;  // as in its last reply that gave time
  uint8_t scopes = 0;           // in how many it was readable, where each has its own steerer

  // In this round only.
  bool asked = false;
  bool visited = false;  // asked, but the round doesn't wait for it
  bool pending = false;  // asked, and it has yet to reply
  bool shifted = false;  // its counter has moved against the host's

  VoterId voter_id() const { return {site, server.id}; }
  bool voted(const Ballot& ballot) const { return ballot.vote(voter_id()) != nullptr; }
  // Voted in this round, and was not outvoted.
  bool good(const Ballot& ballot) const { return verdict != Verdict::disagrees && voted(ballot); }
  // One silence may be a lost packet.
  bool failed() const { return misses > (verdict == Verdict::silent ? 1 : 0); }
};

}  // namespace sc
