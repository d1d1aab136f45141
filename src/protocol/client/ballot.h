#pragma once

// The hosts' vote, for agents and remote reads alike. A reply votes if:
//
// 1. it answers the request in flight to a server that a directory lists in its site;
// 2. Trust admits it; and
// 3. no other era, saved change, scope, disproved floor or jump of the counter has come since.
//
// A server has one vote. Each edge is the second best among those of one site, since each site may
// have a liar of its own. One vote is enough only in a site that a saved roster declares unmasked.
//
// A leased answer votes twice: in its base form for the base span, and while it is live, for the
// leased span. Answers that have only a base form vote in both.
//
// Callers choose which directories to take, whom to ask and when rounds end. No such choice can
// make a wrong `Agreed`.

#include <functional>
#include <ranges>

#include "common/time/best_edges.h"
#include "protocol/client/trust.h"

namespace sc {

// What one answer, or the second best of several, says in one scope.
struct ScopeNews {
  std::optional<Estimate> time;
  Duration prompt{};  // the half-width that it would have had, had no packet been late
  PackedParts parts;  // of the server's own span
  std::optional<HeldLease> lease;
  ClusterTime unbroken_since;

  const std::optional<Estimate>& base() const { return lease ? lease->base : time; }
  // Whether it is leased, and of no more use by then.
  bool lapsed(LocalTime at, const Rates& rates) const {
    return time && lease && !serves_hosts(time->at(at, rates), lease->expiry);
  }
  // Leaves the base form.
  void end_lease();
};
using News = PerScope<ScopeNews>;
using HeldSpans = PerScope<std::optional<Estimate>>;

// Whether both have a time, and the two contradict each other.
bool apart(const std::optional<Estimate>& a, const std::optional<Estimate>& b, const Rates& rates);

// News that is right even if one server is wrong. Nothing else narrows a span or ends a read.
class Agreed {
 public:
  const News& news() const { return news_; }
  const std::optional<Trail>& trail(Scope scope) const { return trails_[scope]; }

 private:
  friend class Ballot;
  explicit Agreed(const News& news) : news_(news) {}
  News news_;
  PerScope<std::optional<Trail>> trails_;
};

// The directory that a host has of one site.
struct Edition {
  SiteId site = 0;  // 0: it has none
  uint64_t roster_version = 0;
  uint64_t changes = 0;  // that its server held
  uint32_t anchors = 0;
  uint32_t site_servers = 0;
  Declarations declared;
  Declarations lasting;  // whether or not this roster is ever saved
  Epoch epoch = 0;       // the latest in which a server has held this roster
  bool saved = false;    // some server has said so

  static Edition of(const HostReply& reply, const Directory& directory);
  // A roster that is not saved may yet be lost, so what only it declares doesn't count.
  const Declarations& credit() const { return saved ? declared : lasting; }
  size_t sources_needed() const { return credit().unmasked ? 1 : 2; }
  Duration floor() const { return credit().floor; }
  // Versions rise, except that a later steerer may lack a change that was never saved.
  bool precedes_roster_of(const HostReply& reply) const;
  // Learns from any reply whether this roster is saved, or has been followed by another.
  void hear(const HostReply& reply);
};

struct VoterId {
  SiteId site = 0;
  ServerId server = 0;
  bool operator==(const VoterId&) const = default;
};

class Ballot {
 public:
  struct Vote {
    VoterId who;
    News news;
    bool blank = false;  // it is of no use to the present remote read
    bool of_this_round = true;
    PerScope<PackedTrail> trails;  // of `news`
  };
  struct Receipt {
    std::optional<VoterId> who;  // none if the reply is to an inquiry, or its server has gone
    Verdict verdict{};           // Trust's
    bool stray = false;    // its server lacks a saved change, and is not to be handed cluster time
    bool usable = false;   // it has voted, unless no sound clocks could have given it
    bool revised = false;  // earlier votes were discarded
    bool listed = false;   // its directory was taken
    bool doubts_roster = false;     // it would have voted, but for Trust's rule 5
    bool floor_disproved = false;   // just now
    bool exposed = false;           // it shows that the host's span came from strays
    std::optional<Duration> floor;  // that its vote rests on; none if this exchange beat it
  };
  // To take the directory of a reply that Trust has seen: which known servers of its site stay.
  using Staying = std::optional<std::vector<ServerId>>;

  explicit Ballot(SiteId home) : site_(home) {}

  Trust& trust() { return trust_; }
  const Trust& trust() const { return trust_; }
  const Edition& edition(SiteId site) const;
  // The last that was taken, for what it says of the cluster. It lists no servers.
  const Directory& directory() const { return directory_; }
  const PerScope<ScopeId>& scopes() const { return scopes_; }

  // Returns the request's nonce. It voids any earlier request to that server.
  uint64_t ask(VoterId who, LocalTime now, uint64_t random);
  std::optional<VoterId> awaiting(uint64_t nonce) const;
  void on_departure(uint64_t nonce, LocalTime sent);
  // Takes an authentic reply. Nothing if it is late, a duplicate or a replay. `inquired`: it has
  // the nonce of one of the caller's own inquiries, and so may give a directory, but no vote.
  // `seed` sent it, if that is known.
  std::optional<Receipt> receive(HostReply& reply, LocalTime received, bool inquired,
                                 std::span<const Address> seeds,
                                 const std::function<Staying()>& choose,
                                 std::optional<Address> seed = {});
  // Raises a vote's upper edges by `padding`. Late packets may explain `slack` of its half-widths.
  const News& allow_for_lateness(VoterId who, Duration padding, Duration slack);

  // An agent's votes end with their round. Requests stay open, so a slow reply counts in the next.
  void close_round(SiteId site);
  void void_late_requests();
  // Forgets another site than the host's own.
  void leave(SiteId site);
  // The counter has jumped, or may have: nothing that was measured on it counts.
  void discard_all();

  // Begins a remote read. Its votes rest on no clock, and last until the next read begins.
  void begin_read(Scope scope);
  bool is_remote() const { return reading_.has_value(); }
  // What programs are given for its result.
  Span read(const Agreed& result) const;

  // The server's vote in this round, or null.
  const Vote* vote(VoterId who) const {
    for (const Vote& one : votes_) {
      if (one.who == who && one.of_this_round) return &one;
    }
    return nullptr;
  }
  auto votes(SiteId site) const {
    return votes_ | std::views::filter(
                        [site](const Vote& vote) { return vote.who.site == site && !vote.blank; });
  }
  // Nothing with too few votes. It has a time in each scope that enough of them have.
  std::optional<Agreed> result(SiteId site) const;
  // Whether the server agrees with another, and with the result.
  bool seconded(VoterId who, const Agreed& result) const;
  bool fits(const News& news, const HeldSpans& held) const;
  // Of just two votes, one that misses the host's own spans is the liar's. This is the other.
  std::optional<Agreed> break_tie(SiteId site, const HeldSpans& held) const;

  // Best edges wait for a second server beyond their round, in the one site that is in use.
  void use(SiteId site);
  // `held`, narrowed by what the server's vote proves together with those edges. Give a leased vote
  // only while `held` is leased, and forget the edges when that ends.
  Agreed second(VoterId who, Scope scope, const Estimate& held);
  // The scope's span, were a second to bear them out. It proves nothing.
  std::optional<Estimate> best_edges(Scope scope, const std::optional<Estimate>& held,
                                     LocalTime now) const;
  void forget_edges(Scope scope) { edges_[scope] = {}; }
  void forget_edges_of(ServerId server);

  void prefetch() const;

 private:
  struct Voter {
    VoterId who;
    uint64_t nonce = 0;  // of the request in flight; 0: there is none
    LocalTime sent;
    bool asked = false;            // in this round, and in the present remote read
    bool disproves_floor = false;  // as its last reply said
  };

  Edition& place_for(SiteId site);
  // Whether as many of that site's servers have disproved its floor as a result takes.
  bool servers_disprove_floor(SiteId site) const;
  // True if this reply is the first to do so, by its round trip or by its server's word.
  bool disproves_floor(Voter& voter, const HostReply& reply, LocalTime received);
  void take_directory(const HostReply& reply, const Directory& directory, const Staying& staying,
                      std::span<const Address> seeds, std::optional<Address> seed,
                      std::optional<LocalTime> sent, LocalTime received);
  size_t most_seeds_to_ask(const HostReply& reply) const;
  void adopt(const HostReply& reply, const Directory& directory,
             const std::vector<ServerId>& staying);
  void dismiss(const auto& goes);
  void discard_votes();
  void end_lapsed_votes();
  ScopeNews count(SiteId site, Scope scope, size_t needed) const;
  Span with_unreadable(const Span& result, SiteId site, size_t needed) const;
  std::optional<Trail> trail(SiteId site, Scope scope, size_t needed, LocalTime ticks) const;
  void cast(const Voter& voter, const HostReply& reply, LocalTime received, Receipt& receipt);

  SiteId site_;
  Trust trust_;
  Edition home_;
  std::vector<Edition> others_;
  Directory directory_;
  PerScope<ScopeId> scopes_{{kClusterScope}};
  std::vector<Voter> voters_;
  std::vector<Vote> votes_;
  PerScope<BestEdges> edges_;
  SiteId in_use_ = 0;
  std::optional<Scope> reading_;  // none in an agent
};

}  // namespace sc
