#pragma once

// Whether chronyd's first update is sure to be on a source that gives the whole time.
//
// chronyd takes no pulse while it is unsynchronized, so a source that goes on measuring then gives
// the whole time. But an update may also rest on samples that chronyd has stored, or that are from
// before a move of its time. So it must agree with a measurement that was taken since the last
// move, while this watched.

#include <map>

#include "protocol/utc/chrony.h"

namespace sc {

class Gathering {
 public:
  // Of the source at `index` in chronyd's list. Call it before the reply of the same round.
  void on_source(uint32_t index, const SourceReply& source);
  void on_unsynchronized(Duration correction, const WallReading& clock);
  // For each reply that follows a source. True at most once for each first update.
  bool vouches_for(const Tracking& tracking, const WallReading& clock, uint32_t oscillator_ppm);
  // Where to ask for that source, while a first update waits for its measurement.
  std::optional<uint32_t> index_of(uint64_t source) const;

 private:
  struct Source {
    SourceReply last;
    bool was_empty = false;
    bool seen = false;               // since the last move
    int changes = 0;                 // of its newest sample, since then
    std::optional<Duration> oldest;  // the earliest that one of those has seemed to be taken
  };
  // At `raw`, chronyd's time was this far ahead of the raw oscillator.
  struct Course {
    Duration raw{};
    Duration ahead{};
  };

  void follow(Duration correction, Duration taken_off, const WallReading& clock);

  std::map<uint32_t, Source> sources_;
  std::optional<Course> course_;   // in the last reply, less the first update
  std::optional<UtcTime> update_;  // in the last reply, if that followed a source
};

}  // namespace sc
