#pragma once

// How far from UTC a reference clock may be, if it gives pulses that are locked to another.
//
// chronyd takes such a pulse for the one that is nearest to the other clock's time, and doesn't say
// which clocks are locked. So every other clock that it lists may be numbering the selected one.

#include <map>

#include "protocol/utc/chrony.h"

namespace sc {

class Locks {
 public:
  // Of the source at `index` in chronyd's list. `now` is on any steady clock.
  void on_source(uint32_t index, const SourceReply& source, Duration now);
  // chronyd may have restarted, with another list.
  void on_unsynchronized();
  bool knows_list() const { return count_ == sources_.size(); }
  // For each reply that follows a source. kLargestDuration while it is not known.
  Duration slip_of(const Tracking& tracking);

 private:
  struct Source {
    SourceReply last;
    Duration empty_since{};
    bool is_dead = false;
  };

  std::map<uint32_t, Source> sources_;
  std::optional<uint32_t> count_;
  std::optional<uint64_t> selected_;
  Duration now_{};
};

}  // namespace sc
