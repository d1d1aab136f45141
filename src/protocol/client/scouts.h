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
  uint8_t patience = 0;               // rounds until it is asked again, while a site is in use
  bool may_be_in_region = true;       // unless its last time lacked the host's region
  bool repeated = false;              // its request, so the answer may look slower than it was
  enum class State : uint8_t { unanswered, timeless, answered } state = State::unanswered;

  bool awaited() const { return nonce != 0 && (state == State::unanswered || first != 0); }
  bool answered_plainly() const { return state == State::answered && !repeated; }
};

class Scouts {
 public:
  // Before each round in which the host needs another site. Keeps what it knows of those that stay.
  void turn_round(std::span<const Address> contacts);
  // The `most` that have rested longest.
  void search(size_t most, LocalTime now, Random& random, std::vector<Inquiry>& out);
  // While the servers `in_use` give `width`: at `most` those whose turn has come. One that has
  // offered better has it soon, and the others ever more rarely.
  void review(std::span<const Source> in_use, Duration width, size_t most, LocalTime now,
              Random& random, std::vector<Inquiry>& out);
  // One that may be in the host's region, and is not among the servers `in_use`.
  void seek_region(std::span<const Source> in_use, LocalTime now, Random& random,
                   std::vector<Inquiry>& out);
  void forget_regions();
  // Those whose offer is unknown or in doubt are asked afresh, and at once.
  void retry_silent();
  // Whether a site other than that of the servers `in_use` may yet offer better.
  bool awaits_offers(std::span<const Source> in_use) const;
  // Whether a request is unanswered.
  bool awaits_replies() const;

  Contact* find(uint64_t nonce);

 private:
  void ask(size_t most, const auto& due, LocalTime now, Random& random, std::vector<Inquiry>& out);

  std::vector<Contact> contacts_;
};

}  // namespace sc
