#pragma once

// Finds the hosts whose jump forward is hidden by a step that this server has covered.
//
// The covered span allows for a freeze of the server, so it holds such a host's wrong span, and no
// sync shows the jump. A host that is ahead of the server's counter has jumped, or else the server
// was frozen. Where those ahead are too few to win a vote, no vote will tell which. So they are
// told to give their spans up for the servers', which hold both.
//
// One server may be wrong, so it never does that by its own counter alone. Either a host has kept
// step with that counter, or a peer of its site has answered and no server shows a freeze. A site
// that is silent shows none.
//
// That only widens their reads, and they still vote with the old spans. So it is safe whichever
// group is right, and whichever hosts the server has yet to hear.

#include <map>

#include "common/time/link.h"
#include "protocol/recovery/handbacks.h"

namespace sc {

class HostsAhead {
 public:
  // What the server knew before it covered the step.
  struct Before {
    PerScope<Ceiling> uncovered;
    bool alone_in_site = true;
    std::map<ServerId, Link> far_links;  // to servers of other sites
  };

  HostsAhead() = default;
  explicit HostsAhead(Before before) : before_(std::move(before)) {}

  bool in_use() const;
  // The same edges, and no hosts: those that kept step before say nothing of a later freeze.
  HostsAhead for_next_step() const { return HostsAhead(before_); }
  // The time that another server gives, which is of the same site if `near`.
  void add_peer(Scope scope, const Era& era, const Estimate& time, bool near);
  void add_exchange(ServerId peer, const Link& exchange, const Rates& rates);
  // These two as in Handbacks.
  void add(const Handback& handback, const Instant& now, LocalTime not_before);
  void on_pause(Duration length, LocalTime now);
  PerScope<Challenge> challenges(LocalTime now) const;

 private:
  struct Host {
    bool ahead = false;               // in any request, since a late one hides that
    bool leads = false;               // likewise, of the middle of the server's span
    std::optional<Estimate> in_step;  // its span, if that overlaps the server's from before
  };

  std::optional<Duration> lost_by_peers(const Era& era, LocalTime now) const;

  Before before_;
  PerScope<std::map<OscillatorId, Host>> hosts_;
  bool peer_ahead_ = false;
  bool near_peer_heard_ = false;
  bool far_peer_heard_ = false;
  Duration lost_by_link_ = Duration::max();  // the least that an exchange with another site showed
  // Who asks first must not decide. From the first of these, a clear majority that kept step is
  // enough for a challenge. Any other waits for the second.
  LocalTime most_heard_ = kNever;
  LocalTime all_heard_ = kNever;
  LocalTime all_ahead_heard_ = kNever;  // later, if late requests had hidden that hosts are ahead
};

}  // namespace sc
