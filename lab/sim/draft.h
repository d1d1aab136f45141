#pragma once

// A scenario drawn from a seed, as the text of its file. It stays within the fault model, so the
// product must keep every promise in it.

#include <array>
#include <string>
#include <vector>

#include "sim/dice.h"

namespace sc::lab {

struct Draft {
  std::string head;                 // all but the faults
  std::vector<std::string> faults;  // [[fault]] tables; each may be left out

  std::string text() const;
};

Draft draw_scenario(uint64_t seed);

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
  };
  std::vector<Site> sites;
  std::vector<Link> links;
  int servers = 0;
  int oscillator_ppm = 100;
  double era_wait_s = 0;  // for every old span to pass the refusal limit
};

struct Ordeal {
  std::vector<std::string> faults;
  double healed_s = 0;  // by then all are undone
  // A majority may have lost its frames, or a site every oscillator that its pins were tied to.
  // Spans may then be wide for the rest of the run.
  bool unlinked = false;
};

Ordeal draw_faults(const Shape& shape, Dice& dice);

// A TOML list of regions. The few names recur, so that a change often moves a region's borders.
std::string draw_regions(const Shape& shape, Dice& dice);

// The delays of a link with this round trip, as a TOML list. Often all that the floor leaves free
// lies in one direction.
std::string draw_delays(const Shape::Link& link, Dice& dice);

}  // namespace sc::lab
