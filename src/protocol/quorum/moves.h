#pragma once

// Servers that come back at new addresses.
//
// Such a server tells its seeds and the members where it is. Each receiver sends a challenge to
// both addresses, and uses the new one once that has answered and the old one hasn't. So neither a
// second process of the same name nor an address that can't be reached displaces a running member.
// That is enough to elect a steerer, which then puts the address on the roster for hosts.

#include <map>

#include "protocol/quorum/election.h"

namespace sc::quorum {

class Moves {
 public:
  Moves(Context& context, Election& election, Member self);

  void on(const AddressClaim& claim, const Sender& sender);
  void on(const AddressChallenge& challenge, const Sender& sender);
  // Does whatever is due. It needs no timer of its own, since the quorum wakes once a heartbeat.
  void advance();

 private:
  struct Check {
    Member member;
    uint64_t round = 0;
    AwakeTime ends;
    AwakeTime challenge_at;
    bool answered = false;  // at the new address
  };

  Packed own_claim(uint64_t round = 0) const;
  // This server's entry as the roster should have it, if the roster has another.
  std::optional<Member> own_move() const;
  void challenge(Check& check);
  void accept(const Member& member);
  void commit(Leader& leader);

  Context* context_;
  Election* election_;
  Member self_;
  std::map<ServerId, Check> checks_;
  bool reached_ = false;  // another server has reached this one at its configured address
  AwakeTime announce_at_;
  AwakeTime steerer_heard_;
  size_t announcements_ = 0;
};

}  // namespace sc::quorum
