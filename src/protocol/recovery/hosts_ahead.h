#pragma once

// Finds the hosts whose jump forward is hidden by a step that this server has covered.
//
// The covered span allows for a freeze of the server, so it holds such a host's wrong span, and no
// sync shows the jump. But had only the server been frozen, every host would be ahead of its
// counter. If some are ahead and others contradict them, one group is wrong. Where those ahead are
// too few to win a vote, they are told to give their spans up for the servers', which hold both.
//
// That only widens spans, so it is safe whichever group is right.

#include <map>

#include "protocol/sync/service.h"

namespace sc {

class HostsAhead {
 public:
  HostsAhead() = default;
  // The server's upper edges before it covers the step.
  explicit HostsAhead(const PerScope<Ceiling>& uncovered) : uncovered_(uncovered) {}

  bool in_use() const;
  // As Handbacks::add.
  void add(const Handback& handback, const Instant& now, LocalTime not_before);
  PerScope<Challenge> challenges(LocalTime now) const;

 private:
  struct Host {
    bool ahead = false;
    std::optional<Estimate> in_step;  // its span, if that overlaps the server's from before
  };

  PerScope<Ceiling> uncovered_;
  PerScope<std::map<OscillatorId, Host>> hosts_;
};

}  // namespace sc
