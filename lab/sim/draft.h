#pragma once

// A scenario drawn from a seed, as the text of its file. It stays within the fault model, so the
// product must keep every promise in it.

#include <array>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "protocol/cluster/roster.h"
#include "sim/dice.h"

namespace sc::lab {

struct Draft {
  std::string head;                 // all but the faults
  std::vector<std::string> faults;  // [[fault]] tables; each may be left out

  std::string text() const;
};

// The seeds up to this one are pinned by tests and by CI, and get none of `draw_jumps`.
inline constexpr uint64_t kLastPinnedSeed = 700;

Draft draw_scenario(uint64_t seed);
// A whole run on jumps of hosts' clocks, and on their lists of doubtful windows.
Draft draw_jumps(uint64_t seed);

// What the faults need to know of the cluster that they are drawn for.
struct Shape {
  struct Site {
    std::string name;
    int servers = 0;
    int hosts = 0;
    bool anchored = false;
  };
  struct Link {
    std::string between;  // as a TOML list
    double round_trip_ms = 0;
    double floor_ms = 0;
    bool disproved = false;  // its declared floor is wrong, as every round trip shows

    bool ends_in(const std::string& site) const {
      return between.find('"' + site + '"') != std::string::npos;
    }
  };
  using Regions = std::array<std::vector<std::string>, 2>;  // the sites of each, if any
  std::vector<Site> sites;
  std::vector<Link> links;
  Regions regions;  // at the start. They are drawn last, so only the last faults can go by them
  int servers = 0;
  int hosts = 0;
  int oscillator_ppm = 100;
  bool accident_prone = false;
  size_t name_length = 1;  // sites and regions have names of at least so many letters
  double wall_error_s = 0;
  double readable_s = 0;  // until an old span must have passed the refusal limit

  std::string name(std::string_view stem) const;
  // One with at least so many servers, or else the largest.
  const Site& site_with(int least, Dice& dice) const;
  bool waits_are_short() const { return readable_s < 30; }
  double era_wait() const;
  // Under a low refusal limit, an outage may leave spans too wide to go on from.
  double short_era_wait() const { return waits_are_short() ? era_wait() : 0; }
};

// For the operator to see that the cluster waits for a command, and to run it.
inline constexpr double kOperatorSeconds = 4.5;
// Added to the calm at the end, this lets a scope that has lost its time resume, and be judged.
inline constexpr double kResumeSeconds = 12;

struct Ordeal {
  // An episode, in which the fault model allows further faults of the network.
  struct Opening {
    double begins = 0;
    double length = 0;
    bool inside_sites = false;  // and not only between them
  };

  std::vector<std::string> faults;
  double healed_s = 0;  // by then all are undone
  // A majority may have lost its frames, or a site every oscillator that its pins were tied to.
  // Spans may then be wide for the rest of the run.
  bool unlinked = false;
  bool stepped_walls = false;
  bool roster_changed = false;  // so that an old disk would lack something
  // Sites in which a server's clocks went wrong by so little that it may never be caught. No other
  // server may lie there afterwards.
  std::set<std::string> subtle_liars;
  std::vector<Opening> openings;
};

Ordeal draw_faults(const Shape& shape, Dice& dice);

// What a run is about that has one aimed incident in place of those. It needs sites of three
// servers or more. From `first_round` on, it needs short waits.
enum class Juncture : uint8_t {
  change,
  unsaved_change,
  rival_changes,
  count_of_hosts,
  freeze,
  recover,
  first_round,
  restore,
};
Ordeal draw_interruption(const Shape& shape, Juncture juncture, Dice& dice);

// A [utc] table, or nothing. It has dice of its own, so that it changes no other draw.
std::string draw_utc(uint64_t seed, const Shape& shape, double healed_s);
// Likewise: any `sever`, `paths`, `mtu` and `cap`; and a line of [settings] that leaves the sites
// of one server only their vote.
std::vector<std::string> draw_partial_faults(uint64_t seed, const Shape& shape,
                                             const Ordeal& ordeal);
std::string draw_voters(uint64_t seed, const Shape& shape);
// At times adds a long fault within one site or on its links to the end of the ordeal, and says so.
bool draw_site_fault(uint64_t seed, const Shape& shape, Ordeal& ordeal);
// Likewise a power cut of a site or region, a flapping cut, or a long cut with faults or a new
// era of the cluster inside it.
void draw_outage(uint64_t seed, const Shape& shape, Ordeal& ordeal);
// Adds one to the ordeal, and returns when it is over. Only the `last` may leave servers down.
double draw_accident(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins, bool last);
double draw_mishap(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins);
double draw_cut_off(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins);

// A [[fault]] table. With `lasts` below 0 it is never undone.
std::string fault_text(double at, double lasts, std::string_view action, const std::string& keys);
// Faults that are drawn as one, with times that count from its beginning.
class Incident {
 public:
  Incident(const Shape& shape, Dice& dice, Ordeal& ordeal, double begins)
      : shape_(shape), dice_(dice), ordeal_(ordeal), begins_(begins) {}

 protected:
  void add(double at, double lasts, std::string_view action, const std::string& keys) {
    text_ += fault_text(begins_ + at, lasts, action, keys);
  }
  // Adds them to the ordeal, and returns when they are over.
  double conclude(double length) {
    if (!text_.empty()) ordeal_.faults.push_back(std::exchange(text_, {}));
    return begins_ + length;
  }

  const Shape& shape_;
  Dice& dice_;
  Ordeal& ordeal_;

 private:
  double begins_;
  std::string text_;
};

std::string aim(const std::string& target);
// A jump of any size, from 10 us to an hour.
std::string jump_keys(std::string_view clock, Dice& dice);
std::string lag_keys(Dice& dice);
// Of all clocks, by so much that any exchange shows it.
std::string gross_jump_keys(Dice& dice);

// A TOML list of regions. The few names recur, so that a change often moves a region's borders.
std::string draw_regions(const Shape& shape, Dice& dice);

// The delays of a link with this round trip, as a TOML list. Often all that the floor leaves free
// lies in one direction.
std::string draw_delays(const Shape::Link& link, Dice& dice);

}  // namespace sc::lab
