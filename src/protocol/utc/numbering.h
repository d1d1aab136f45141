#pragma once

// Whether chronyd's time is on the right second, for a server with no measurement of its own yet.
//
// A reference clock may give only pulses, and chronyd doesn't say. It takes each for the one that
// is nearest to its own time, so they agree with a clock that was stepped by whole periods. Some
// source that gives the whole time must therefore bear that time out, since it last moved.

#include <map>

#include "protocol/utc/chrony.h"

namespace sc {

class Numbering {
 public:
  // The entry of chronyd's list to ask for next.
  uint32_t next_index() const { return next_; }
  void on_source(const SourceReply& source);
  // For each reply that follows a source.
  bool vouches_for(const Tracking& tracking, const WallReading& clock);

 private:
  struct Source {
    SourceReply last;
    int changes = 0;  // of its newest sample, since the last move
  };

  void follow(const Tracking& tracking, const WallReading& clock);
  bool ntp_agrees(Duration bound) const;
  bool clocks_number_themselves() const;

  std::map<uint32_t, Source> sources_;
  uint32_t next_ = 0;
  bool saw_whole_list_ = false;
  bool numbered_ = false;
  std::optional<Duration> raw_;  // of the last reply
  Duration ahead_{};             // chronyd's time then, of the raw oscillator
  UtcTime updated_;
};

}  // namespace sc
