#pragma once

// Whether chronyd's time is on the right second, where the server's own measurements can't tell.
//
// A reference clock may give only pulses, and chronyd doesn't say. It takes each for the one that
// is nearest to its own time, so they agree with a clock that was stepped by whole periods. Some
// source that gives the whole time must therefore bear that time out, since it last moved: an NTP
// source, one that chronyd started on, or the UTC that the cluster's references have agreed on.
// What chronyd lists proves nothing, since sources come, go and fall silent while it runs.

#include <map>

#include "protocol/utc/chrony.h"

namespace sc {

class Numbering {
 public:
  // The entry of chronyd's list to ask for next.
  uint32_t next_index() const { return next_; }
  void on_source(const SourceReply& source);
  // For each reply that follows a source. `agreed` is the cluster's UTC at that instant.
  bool vouches_for(const Tracking& tracking, const WallReading& clock,
                   const std::optional<UtcSpan>& agreed, uint32_t oscillator_ppm);
  // While it vouches: how far chronyd's time may be from the source that bore it out best.
  Duration within() const { return std::min(heard_within_, started_within_); }
  // The same, leaving out the source that chronyd started on, which may be pulses that are locked.
  Duration heard_within() const { return heard_within_; }

 private:
  struct Source {
    SourceReply last;
    int changes = 0;  // of its newest sample, since the last move
    // `wandered_`, as that sample showed, and as the one before it did.
    Duration showed_at{};
    Duration taken_after{};
  };

  void follow(const Tracking& tracking, const WallReading& clock, uint32_t oscillator_ppm);
  void hear(Duration ahead, Duration error, Duration since, Duration chronyds_bound);

  std::map<uint32_t, Source> sources_;
  uint32_t next_ = 0;
  Duration wandered_{};  // the most that chronyd's time has moved against UTC, back and forth
  Duration heard_within_ = kLargestDuration;
  Duration started_within_ = kLargestDuration;
  std::optional<Duration> raw_;  // of the last reply
  Duration ahead_{};             // chronyd's time then, of the raw oscillator
  UtcTime updated_;
};

}  // namespace sc
