#pragma once

// Finds the hosts whose jump forward is hidden by a step that this server has covered.
//
// The covered span allows for a freeze of the server, so it holds such a host's wrong span, and no
// sync shows the jump. A host that is ahead of the server's counter has jumped, or else the server
// was frozen. Where those ahead are too few to win a vote, nothing will tell which. So they are
// told to give their spans up for the servers', which hold both. If another server is ahead too,
// that shows a freeze, unless a host contradicts them.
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
  // The time that another server gives.
  void add_peer(Scope scope, const Era& era, const Estimate& time);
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
  bool peer_ahead_ = false;
  // Who asks first must not decide. From the first of these, a clear majority that kept step is
  // enough for a challenge. Any other waits for the second.
  LocalTime most_heard_ = kNever;
  LocalTime all_heard_ = kNever;
  LocalTime all_ahead_heard_ = kNever;  // later, if late requests had hidden that hosts are ahead
};

}  // namespace sc
