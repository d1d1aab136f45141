#pragma once

// A host's contacts in other sites: what each last offered, and which to ask next.

#include <span>
#include <vector>

#include "protocol/client/source.h"

namespace sc {

// Widths vary by this much with the age of a server's own last poll.
inline constexpr Duration kWidthNoise = 50us;
inline bool clearly_narrower(Duration width, Duration than) {
  return width + kWidthNoise < than - than / 8;
}

// No round trip on Earth is longer.
inline constexpr Duration kFarthestReply = 600ms;

struct Contact {
  Address address;
  uint64_t nonce = 0;  // of the last request, and of those for a second answer from its site
  LocalTime asked;
  Duration offer = kLargestDuration;  // the best whole width of late from its site
  Duration first_width{};             // that its own last answer gave
  ServerId first = 0;                 // who gave that, while a second is awaited
  uint8_t rested = UINT8_MAX;         // rounds since it was asked
  uint8_t patience = 0;               // rounds until it is asked again; it grows with each request
  bool may_be_in_region = true;       // unless its last time lacked the host's region
  bool repeated = false;              // its request, so the answer may look slower than it was
  enum class State : uint8_t { unanswered, timeless, answered } state = State::unanswered;

  bool awaited() const { return nonce != 0 && (state == State::unanswered || first != 0); }
  bool answered_plainly() const { return state == State::answered && !repeated; }
  // Voids its earlier requests.
  Inquiry ask_afresh(LocalTime now, uint64_t random);
};

// Which contacts a round asks.
struct Search {
  size_t most = 0;
  int longest_rest = 0;  // of a contact, in rounds
};

class Scouts {
 public:
  // Before each round in which the host needs another site. Keeps what it knows of those that stay.
  void turn_round(std::span<const Address> contacts);
  // Those whose turn has come, other than the servers `in_use`. One that has offered better has it
  // soon, and others ever more rarely.
  void search(const Search& search, Duration to_beat, std::span<const Source> in_use, LocalTime now,
              Random& random, std::vector<Inquiry>& out);
  // One that may be in the host's region, and is not among the servers `in_use`.
  void seek_region(std::span<const Source> in_use, LocalTime now, Random& random,
                   std::vector<Inquiry>& out);
  void forget_regions();
  // Those whose offer is unknown or in doubt are asked again at once.
  void retry_silent(bool afresh);
  // Whether a site other than that of the servers `in_use` may yet offer better.
  bool awaits_offers(std::span<const Source> in_use) const;
  // Whether a request is unanswered.
  bool awaits_replies() const;
  // Whether some site had made an offer before this round.
  bool had_offer() const { return had_offer_; }

  Contact* find(uint64_t nonce);

 private:
  void ask(size_t most, const auto& due, LocalTime now, Random& random, std::vector<Inquiry>& out);

  std::vector<Contact> contacts_;
  bool had_offer_ = false;
};

}  // namespace sc
