#pragma once

// Finds the hosts whose jump forward is hidden by a step that this server has covered.
//
// The covered span allows for a freeze of the server, so it holds such a host's wrong span, and no
// sync shows the jump. But had only the server been frozen, every host would be ahead of its
// counter. If some are ahead and others contradict them, one group is wrong. Where those ahead are
// too few to win a vote, they are told to give their spans up for the servers', which hold both.
//
// That only widens their reads, and they still vote with the old spans. So it is safe whichever
// group is right, and whichever hosts the server has yet to hear.

#include <map>

#include "protocol/recovery/handbacks.h"

namespace sc {

class HostsAhead {
 public:
  HostsAhead() = default;
  // The server's upper edges before it covers the step.
  explicit HostsAhead(const PerScope<Ceiling>& uncovered) : uncovered_(uncovered) {}

  bool in_use() const;
  // The same edges, and no hosts: those that kept step before say nothing of a later freeze.
  HostsAhead for_next_step() const { return HostsAhead(uncovered_); }
  // These two as in Handbacks.
  void add(const Handback& handback, const Instant& now, LocalTime not_before);
  void on_pause(Duration length, LocalTime now);
  PerScope<Challenge> challenges(LocalTime now) const;

 private:
  struct Host {
    bool ahead = false;               // in any request, since a late one hides that
    std::optional<Estimate> in_step;  // its span, if that overlaps the server's from before
  };

  PerScope<Ceiling> uncovered_;
  PerScope<std::map<OscillatorId, Host>> hosts_;
  // Who asks first must not decide. Several hosts that kept step count from the first of these, and
  // one from the second.
  LocalTime most_heard_ = kNever;
  LocalTime all_heard_ = kNever;
};

}  // namespace sc
