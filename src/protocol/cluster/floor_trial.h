#pragma once

// Whether a node's own round trips have disproved the floor to one site.
//
// A round trip also seems too short if the node's counter loses time during it. That leaves a mark:
// from then on replies seem quicker than before, and requests slower. So a floor that was beaten is
// used again only if later exchanges show that mark. Time alone never restores it.
//
// Jitter can fake the mark or hide it, but only by delaying packets. So it takes many marks on a
// path with jitter, and meanwhile the quickest request and the quickest reply must not beat the
// floor.

#include <optional>
#include <vector>

#include "common/time/link.h"
#include "protocol/cluster/roster.h"

namespace sc {

class FloorTrial {
 public:
  // One that an earlier process left disproved.
  static FloorTrial lost();

  bool disproved() const { return state_ != State::upheld; }
  bool is_lost() const { return state_ == State::lost; }  // no exchange can restore it
  // A few more exchanges with this site may restore the floor.
  bool verdict_near() const;
  // `short_by` is how much less than the two floors the exchange took, or 0.
  void add(ServerId server, const Link& exchange, Duration floor, Duration short_by,
           const Rates& rates);
  // The node's clocks have been caught at a fault, which may explain a beat that is still on trial.
  void excuse();

 private:
  enum class State : uint8_t { upheld, on_trial, lost };
  struct Witness {
    ServerId server = 0;
    Link before;  // the quickest messages until the trial began
    Link last;
    Crossing latest;            // a reply from before its next request left
    bool came_late = false;     // first heard on trial, so it can't show an earlier loss
    std::optional<Link> since;  // the quickest messages after the last beat
  };

  // The round trips since the last beat, less the two floors.
  struct Trips {
    int count = 0;
    Duration sum{};
    Duration least = kLargestDuration;
  };

  bool beat_stands_out() const;
  void weigh_beat(Witness& witness, const Link& exchange, Duration short_by, const Rates& rates);
  void weigh(Witness& witness, const Link& exchange, Duration floor, const Rates& rates);

  std::vector<Witness> witnesses_;
  Trips later_;
  Duration short_by_{};  // the most of any exchange on trial
  LocalTime beaten_;     // when the last such exchange ended
  int lead_ = 0;         // the marks since the last beat, less the beats that no loss explains
  int blanks_ = 0;       // exchanges since the last beat or mark
  State state_ = State::upheld;
};

}  // namespace sc
