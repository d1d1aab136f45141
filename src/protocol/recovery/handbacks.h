#pragma once

// Rebuilds a span from the hosts' own, for a server that lost its oscillator.
//
// Hosts are trusted less than servers: any of them may be wild or stale, and anyone with a host key
// can say anything. So they vote, and what the server knows by other means has a veto.

#include <optional>
#include <vector>

#include "protocol/quorum/watch.h"
#include "protocol/steering/frame.h"
#include "protocol/sync/service.h"

namespace sc {

class Handbacks {
 public:
  struct Agreed {
    Era era;
    PerScope<std::optional<Estimate>> estimates;
  };
  // What the disk and the operator say.
  struct Backing {
    bool frames_lost = false;  // later frames may have been committed, and be on no disk
    bool hosts_vouched = false;
  };
  // What the server knows without the hosts.
  struct Known {
    const Frame* frame = nullptr;  // its newest
    Backing backing;
    SiteId site = 0;
    PerScope<ScopeId> scopes;
    PerScope<std::optional<Span>> spans;  // its own at present, where they are readable
    Era era;                              // of those spans
    // The vote is only to show whether its own time is wrong. Giving that up is always safe, so any
    // number of hosts will do.
    bool disputed = false;
  };

  // Only those that echo a reply sent on this oscillator since `not_before` give a span.
  void add(const Handback& handback, const Instant& now, LocalTime not_before);
  // Each edge is the best that three hosts allow, and more than half of them. It waits briefly for
  // many. Fewer than three count only on an operator's word.
  std::optional<Agreed> take(LocalTime now, const Known& known);

 private:
  struct Entry {
    uint64_t key = 0;
    Address from;
    SiteId site = 0;
    Era era;
    PerScope<ScopeId> scopes;  // 0 where it gave no span
    PerScope<Estimate> estimates;
    OscillatorId clock = 0;
  };

  void enter(Entry entry);
  static void keep_best_edges(Entry& entry, const Entry& earlier);
  bool has_room_for(const Entry& entry) const;
  bool ready(LocalTime now, const Known& known) const;

  std::vector<Entry> entries_;
  std::vector<Address> awaited_;  // hosts with a span, but no echo yet
  LocalTime first_;
};

}  // namespace sc
