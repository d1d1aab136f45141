#pragma once

// Oscillators and messages for the steering rule to run in, with an oracle that knows real time.
// Frames commit at once, and each site has an anchor and one standby.

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/random.h"
#include "steering/policy.h"

namespace sc::test {

// Says whether some T within the rate limits passes through every span that it was shown. It shares
// no arithmetic with the product.
class PinOracle {
 public:
  void show(long double real, const Span& span) { pending_.emplace_back(real, span); }
  // Call when no earlier span can follow.
  void settle();
  // In nanoseconds; above zero, there is no such T.
  long double worst_excess() const { return worst_; }

 private:
  static constexpr long double kInfinity = std::numeric_limits<long double>::infinity();
  std::vector<std::pair<long double, Span>> pending_;
  long double ceiling_ = kInfinity;
  long double floor_ = -kInfinity;
  long double worst_ = -kInfinity;
};

using Delays = std::vector<std::vector<Duration>>;  // one way, from site to site

// `share` of each round trip goes from the lower-numbered site to the higher.
Delays one_way(size_t sites, const std::map<std::pair<size_t, size_t>, double>& round_trips_ms,
               double share = 0.5);

class World {
 public:
  static constexpr Duration kPeriod = 50ms;

  World(Delays delays, double floor_share, uint64_t seed);

  // Each site's greatest half-width at its anchor.
  std::vector<Duration> run(Duration length);
  void kill_anchor(size_t site);
  // All of a site's oscillators go; the new anchor has only the span that a host kept.
  void reboot(size_t site);
  void lose_frames();
  Duration half_width(size_t site) const;
  Duration ahead_of_wall() const;
  const PinOracle& oracle() const { return oracle_; }
  size_t refused() const { return refused_; }

  Duration jitter = 100us;
  Duration hold = 500ms;
  double flip = 0;  // chance per frame that an oscillator changes the sign of its drift
  bool steering = true;
  bool greedy = false;  // pin one site at a time, as far out as the check allows
  Duration wall_error{};
  Duration lean = kPeriod * 300 / 1'000'000;
  std::set<size_t> cut_off;
  std::set<size_t> unanchored;

 private:
  struct Node {
    size_t site = 0;
    long double rate = 1;
    long double ticks = 0;
    std::optional<Estimate> home;
    std::optional<Estimate> away;
    std::map<size_t, Link> links;
    std::vector<Pin> holding;
  };

  size_t add_node(size_t site);
  LocalTime ticks(size_t node, long double after) const;
  std::optional<Estimate> held(size_t node, LocalTime at, bool home_only) const;
  Duration flight(size_t from, size_t to);
  void poll(size_t from, size_t to);
  void poll_all();
  Report report(size_t site, long double after) const;
  Plan choose(const Evidence& evidence);
  void steer();
  void advance();

  Delays delays_;
  Settings settings_;
  Random random_;
  History history_;
  Rates rates_;
  std::vector<Node> nodes_;
  std::vector<size_t> anchor_;
  std::vector<size_t> standby_;
  long double real_ = 0;
  size_t rounds_ = 0;
  size_t refused_ = 0;
  PinOracle oracle_;
};

}  // namespace sc::test
