#pragma once

#include "story.h"

namespace sc::test {

using Disks = std::vector<std::optional<Bytes>>;

inline Disks disks_of(World& world) {
  Disks disks;
  for (Index n = 0; n < world.size(); ++n) disks.push_back(world[n].disk);
  return disks;
}

inline Settings polling(Duration period) {
  Settings settings;
  settings.host_poll = period;
  return settings;
}

// A cluster that grew from its first `founders` servers, whose disks were copied beforehand.
class Grown : public Story {
 public:
  Grown(size_t founders, size_t members, uint64_t seed = 1)
      : Story({.members = founders, .spares = members - founders, .seed = seed}) {
    for (Index n = 0; n < founders; ++n) copies.push_back((*this)[n].disk);
    for (Index n = founders; n < members; ++n) {
      start(n);
      EXPECT_THAT(add(*this, 0, n), kDone);
      EXPECT_TRUE(calm_down());
    }
  }

  // Reboots the founders on their copies, cut off from the rest, until they have a steerer.
  void stray() {
    std::vector<Index> founders;
    for (Index n = 0; n < copies.size(); ++n) {
      power_off(n);
      (*this)[n].disk = copies[n];
      founders.push_back(n);
    }
    isolate(founders);
    strays = founders.size();
    for (const Index n : founders) start(n);
    run(3s);
    EXPECT_NE(quorum(0).steerer(), 0);
  }

  void expect_one_cluster(const Roster& roster) {
    run(3s);
    EXPECT_TRUE(calm_down());
    for (Index n = 0; n < size(); ++n) EXPECT_EQ(*quorum(n).roster(), roster) << "s" << n;
  }

  Disks copies;
};

}  // namespace sc::test
