#pragma once

// The machines of a scenario, with their clocks and their load, drawn from its seed.

#include <span>
#include <string>
#include <vector>

#include "common/base/random.h"
#include "scenario/scenario.h"

namespace sc::lab {

using NodeId = uint32_t;  // into the result of draw_nodes

// Every host reads at least this often, however little it stamps.
inline constexpr Duration kLongestReadGap = 100ms;

struct Node {
  enum class Role : uint8_t { server, spare, host };  // a spare waits for `add-server`

  std::string name;  // s1, s2, ... and h1, h2, ...
  Role role = Role::host;
  SiteIndex site = 0;
  double drift_ppm = 0;  // at the start; Stage::set_drift tells of each change
  Duration wall_error{};
  double stamps_per_s = 0;

  bool is_host() const { return role == Role::host; }
};

// The founding servers, then the spares, then the hosts; servers and hosts each in order of site.
std::vector<Node> draw_nodes(const Scenario& scenario);

// Draws for one purpose, which don't shift when those for another do.
Random random_for(uint64_t seed, std::string_view purpose);
Duration exponential(Random& random, Duration mean);

// Moves `count` random items to the front. Unlike std::shuffle, it is the same in every library.
template <class T>
void draw_to_front(Random& random, std::vector<T>& items, size_t count) {
  for (size_t i = 0; i < count; ++i) std::swap(items[i], items[i + random.below(items.size() - i)]);
}

}  // namespace sc::lab
