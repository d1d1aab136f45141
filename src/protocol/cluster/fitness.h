#pragma once

// The steerer's verdict on a server: whether it is an anchor, and who pays for its links. It
// decides the server's pin and its post, and is what `status`, the log and the metrics show.

#include <cstdint>
#include <string_view>

#include "protocol/cluster/roster.h"

namespace sc {

// From the best to the worst. A server's status carries the number.
enum class Fitness : uint8_t {
  // These share the distance between the sites.
  sound,
  recovering,
  half_connected,
  // These are fitted around the others, and pay for their own links.
  alone,
  trails,
  slow_site,
  slow,
  cut_off,
  // These get no pin.
  unrelated,
  strained,
  runs_ahead,
  contradicted,
  clock_fault,
  silent,
  spare,
};

constexpr bool shares_distance(Fitness fitness) { return fitness < Fitness::alone; }
constexpr bool may_be_pinned(Fitness fitness) { return fitness < Fitness::unrelated; }
constexpr bool blames_clock(Fitness fitness) {
  return fitness >= Fitness::strained && fitness <= Fitness::clock_fault;
}

// Both say "unknown" of a later release's verdict.
std::string_view name_of(Fitness fitness);
std::string_view reason_for(Fitness fitness);

struct ServerFitness {
  ServerId server = 0;
  Fitness fitness = Fitness::sound;

  void fields(auto& visit) { visit(server, fitness); }
};

}  // namespace sc
