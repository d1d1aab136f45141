#pragma once

// What the steerer knows while it makes no frames, besides its newest one.

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster/outage.h"
#include "protocol/recovery/era_floor.h"
#include "protocol/recovery/watch.h"

namespace sc {

// Times are counted by the servers' counters.
struct Stall {
  bool has_time = false;     // the anchors' reports allow another frame of the present era
  bool frames_lost = false;  // the newest frame may not be the last that was made
  Outage::Cause cause = Outage::Cause::none;
  Duration waited{};  // without a frame
  Watch hosts;
  OtherClocks clocks;
  std::vector<std::string> silent;  // members

  Era era;               // the latest that the frame or an anchor's span is of; id 0: none
  ClusterTime basis;     // the newest that an anchor has shown
  bool drifted = false;  // enough of a site's have spans that only the outage has made too wide
  EraFloor floor;        // of all the registers that the servers have held since that frame

  ClusterTime wall;                    // the furthest
  Duration wall_excess{};              // of that, over what a majority have reached
  std::optional<ClusterTime> carried;  // the disks' upper edge, moved on by wall clocks
  std::optional<Duration>
      lead;                 // of that edge, by most servers' own records. It outvotes the floor's
  bool most_carry = false;  // a majority gives that, for `era`
  std::optional<std::string> wall_in_dispute;  // a server whose clock `wall` leaves out
  // The date by a reckoning that not every later steerer could repeat. It is only waited for.
  std::optional<ClusterTime> other_date;

  Duration down_for{};  // nobody has steered for so long, on an operator's word
  Word word = Word::none;
  std::optional<ClusterTime> not_before;  // with that word: the old time never passed this
  // Since a word ended the old spans, and the last server gave its own up.
  std::optional<Duration> vouched;

  // A right date had passed every frame so long ago, with 2% for the fastest counter.
  Duration surely_waited() const { return waited / 51 * 50; }
  bool era_was_missed() const { return era.id == 0 || hosts.era > era.id; }
};

}  // namespace sc
