#pragma once

// A server's exchanges with other oscillators, and the check of its own clock that they give.
//
// A node whose clocks all jump can't see it, but its exchanges before and after the jump contradict
// each other. So each exchange is compared with the earlier ones before anything is learned from
// it.

#include <optional>
#include <vector>

#include "server/unseen.h"
#include "steering/frame.h"

namespace sc {

struct Contact {
  ServerId server = 0;
  Link link;              // as measured, to find contradictions
  Link charged;           // with both counters' slips, to bound the time between instants
  LocalTime first_here;   // when the first exchange ended, on this counter
  LocalTime first_there;  // and on the peer's
  LocalTime agreed;       // when the newest consistent exchange began
  // Of single exchanges, leaning to the fastest. The link's own shrinks by any unseen error.
  Duration round_trip{};
  Duration usual_round_trip{};
  // The first exchange came before an instant that the peer's own peers vouched for. Until then,
  // all the exchanges might lie after a jump that it has yet to notice.
  bool proven = false;
  uint8_t silence = 0;        // in rounds; a count, since a jump would spoil a time
  uint8_t disagreements = 0;  // replies since the first contradiction

  Duration jitter() const { return std::max(usual_round_trip - round_trip, 0ns); }

  void fields(auto& visit) {
    visit(server, link, charged, first_here, first_there, agreed, round_trip, usual_round_trip,
          proven, silence, disagreements);
  }
};

class Contacts {
 public:
  enum class Verdict : uint8_t { usable, unproven, disagrees, forgotten };

  // `charged` is the exchange with the slips since. `keep` has the oscillators whose links must not
  // be dropped.
  Verdict add(ServerId server, const Link& exchange, const Link& charged, LocalTime vouched_there,
              const Frame& keep, const Rates& rates);
  // This server's counter has slipped by this much more.
  void charge(const Slip& more);
  void count_round();

  // The contact with a server's present oscillator.
  const Contact* of(ServerId server) const;
  const std::vector<Contact>& all() const { return contacts_; }
  // Whether a server answered within the last `rounds` rounds, and agrees with this one.
  bool sound(ServerId server, uint8_t rounds) const;

  // Moves `vouched` up to the last instant that two peers in `site` corroborate, or as many as run.
  void vouch(SiteId site, LocalTime now);
  LocalTime vouched() const { return vouched_; }
  // The last instant that it vouched for by itself because all its site peers had fallen silent. It
  // may have been the one that was cut off.
  std::optional<LocalTime> deserted() const { return deserted_; }
  // The largest error of this clock that the two nearest peers in `site` could fail to see, if
  // they are asked every `period`. Zero where fewer run: nothing is masked there anyway.
  Unseen unseen(SiteId site, Duration period, const Rates& rates) const;
  // How much more of a peer's error an exchange can miss because the one before is unusually old.
  Duration blind_spot(const Link& exchange, Duration period, const Rates& rates) const;
  bool unmasked() const { return unmasked_; }

  void fields(auto& visit) { visit(contacts_, vouched_, deserted_); }

  // A site peer that is silent for this many rounds no longer counts as running.
  static constexpr uint8_t kLocalPatience = 3;
  // Where the count of silent rounds ends.
  static constexpr uint8_t kGone = UINT8_MAX;

 private:
  std::vector<Contact> contacts_;  // the oldest first
  LocalTime vouched_;
  std::optional<LocalTime> deserted_;
  bool unmasked_ = true;
};

}  // namespace sc
