#pragma once

// The servers of one site that a host knows, and which of them to ask next.
//
// They stand in order of preference, which each host draws for itself. A round asks the first
// two, and one that fails goes to the back. So a dead server costs each of its hosts one request.

#include <span>
#include <vector>

#include "agent/source.h"
#include "base/random.h"

namespace sc {

class Pool {
 public:
  bool empty() const { return sources_.empty(); }
  std::span<Source> sources() { return sources_; }
  std::span<const Source> sources() const { return sources_; }
  SiteId site() const { return site_; }
  Duration floor() const { return floor_; }
  uint64_t version() const { return version_; }

  // Keeps what it knows of the servers that stay.
  void adopt(const Directory& directory, uint64_t version);
  // Too few of these servers work, and the site has others.
  bool wants_others() const;

  Source* awaiting(uint64_t nonce);
  size_t awaited() const;
  size_t good() const;
  // The best one that this round has not asked; failing that, one that stays silent, if `again`.
  Source* next(bool again);

  // Ranks the servers by how they did, and clears the round.
  void close_round();
  // Now and then tries another server, so that hosts spread evenly again after any change. Moves
  // away from a busy one. `poll` is the period that the host would like.
  void reshuffle(Duration poll, Random& random);
  // The period that both preferred servers ask for, if both are busy.
  Duration pace() const;
  // Forgets all that was measured on the host's counter, and the requests in flight.
  void forget();
  // Forgets earlier replies, which may lie on the other side of a jump.
  void drop_samples(bool keep_fresh);

  // Rounds in a row in which none gave time, and in which none even replied.
  uint32_t dry_rounds() const { return dry_rounds_; }
  uint32_t mute_rounds() const { return mute_rounds_; }
  // This server is the only one that runs, as far as asking the others can show.
  bool alone(const Source& source) const;

  void time_reply(Duration round_trip);
  Duration timeout() const;
  // The shortest of the servers' last round trips before this round; 0 until there is one.
  Duration distance() const { return distance_; }

  // Returns how many slots it filled.
  size_t describe(std::span<SourceReport> slots, bool round_over, bool other_site) const;

 private:
  void measure_distance();

  std::vector<Source> sources_;
  SiteId site_ = 0;
  uint64_t version_ = 0;
  Duration floor_{};
  Duration distance_{};
  Duration smoothed_{};  // round trip as the host sees it, with the server's queue
  Duration deviation_{};
  uint32_t site_servers_ = 0;
  uint32_t dry_rounds_ = 0;
  uint32_t mute_rounds_ = 0;
  uint32_t lean_rounds_ = 0;  // in a row in which only the first server was good
  uint32_t misses_ = 0;       // requests to the others in those rounds
  bool asked_again_ = false;  // a silent server, in this round
  bool untroubled_ = false;   // the last round needed only its first two requests
};

}  // namespace sc
