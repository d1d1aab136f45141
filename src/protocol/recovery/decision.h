#pragma once

// Whether the steerer goes on, waits, or begins a new era, and where that begins.
//
// No era begins ahead of the *date*: the furthest wall clock, plus any lead that the disks, or else
// the hosts, know of. So an era that restored disks have missed kept to the date too, and the date
// is above all its reads once they have ended. Whatever may have put the date further behind is
// waited out, second for second. Disks that are the last ones written need no wall clock: their
// *bound* is above every read that known frames allow. docs/safety.md has the argument.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/cluster/outage.h"
#include "protocol/cluster/status.h"
#include "protocol/recovery/era_floor.h"
#include "protocol/recovery/watch.h"
#include "protocol/steering/frame.h"

namespace sc {

// What the steerer knows, besides its newest frame. Times are counted by the servers' counters.
struct Stall {
  bool has_time = false;     // the anchors' reports allow another frame of the present era
  bool frames_lost = false;  // the newest frame may not be the last that was made
  Outage::Cause cause = Outage::Cause::none;
  Duration waited{};  // without a frame
  Watch hosts;
  OtherClocks clocks;
  NewestStored stored;              // the hosts' frames of this very scope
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
  // Since a word ended the old spans, and the last server gave its own up.
  std::optional<Duration> vouched;
};

struct GoOn {};
// What is missing may come at any moment, so there is nothing to tell an operator yet.
struct Listen {};
struct BeginEra {
  ClusterTime start;  // above all reads of earlier eras
};
using Step = std::variant<GoOn, Listen, Wait, BeginEra>;

Step decide(const Frame& last, const Settings& settings, const Stall& stall);

// Rounded up. 0 if no era is on its way.
uint32_t seconds_to_era(const Step& step);

}  // namespace sc
