#pragma once

// Who votes in a site or region, and with how many votes. A quorum is a majority of the votes, so
// any two quorums share a voter, which is all that order needs. The rest decides which failures the
// scope outlives. See "Voters" in spec/leases.md.

#include <vector>

#include "protocol/cluster/roster.h"

namespace sc {

struct VoterList {
  std::vector<ServerId> servers;  // the scope's own, in rising order
  ServerId outsider = 0;          // from another site or region. 0: none
  std::vector<uint16_t> votes;    // of each of `servers`. Empty: one each
  uint32_t outsider_votes = 1;

  // Two thirds of the servers' votes are a quorum, and so is more than a third with the outsider.
  // A site has at most three times the votes of a site of one server, so that a region outlives any
  // one of its sites. Without an outsider each server has one vote.
  static VoterList weighted(const std::vector<std::vector<ServerId>>& sites, ServerId outsider);

  std::vector<ServerId> all() const;
  bool empty() const { return servers.empty(); }
  bool is_plain() const { return votes.empty() && outsider_votes == 1; }
  // An empty list asks for nothing.
  bool is_quorum(const std::vector<ServerId>& voters) const;
  // Whether these are all the voters. The outsider may be missing if every quorum has two of the
  // scope's own servers, since one old disk then hides nothing.
  bool is_full_roll(const std::vector<ServerId>& voters) const;
  // The others keep their votes, so each quorum of the result meets each of this that has no server
  // that is `down`.
  VoterList without(const std::vector<ServerId>& down) const;

  bool operator==(const VoterList&) const = default;
  // A plain list is encoded as by release 0.6.0. That release fails to decode any other, where a
  // later field would have let it miscount.
  void fields(auto& visit) {
    constexpr ServerId kVotesFollow = ~ServerId{0};
    // NOLINTNEXTLINE(misc-const-correctness): a decoder changes it
    ServerId first = is_plain() ? outsider : kVotesFollow;
    visit(servers, first);
    if (first == kVotesFollow) {
      visit(outsider, votes, outsider_votes);
    } else if (first != outsider) {
      outsider = first;
    }
  }
  bool valid() const {
    return servers.size() <= kMostServers && (votes.empty() || votes.size() == servers.size());
  }
};

}  // namespace sc
