#pragma once

// Rebuilds a span from the hosts' own, for a server that lost its oscillator.
//
// Hosts are trusted less than servers: any of them may be wild or stale, and anyone with a host key
// can say anything. So they vote, and what the server knows by other means has a veto.

#include <optional>
#include <vector>

#include "steering/frame.h"
#include "sync/service.h"

namespace sc {

class Handbacks {
 public:
  struct Agreed {
    Era era;
    Estimate estimate;
  };
  // What the server knows without the hosts.
  struct Known {
    const Frame* frame = nullptr;  // its newest
    bool frames_lost = false;      // later ones may have been committed, and be on no disk
    SiteId site = 0;
    std::optional<Span> span;  // its own at present, if that is readable
    Era era;                   // of that span
    bool parted = false;       // a jump of one of its own clocks made that span wide
  };

  // Only those that echo a reply sent on this oscillator since `not_before` give a span.
  void add(const Handback& handback, const Instant& now, LocalTime not_before);
  // The median of each edge, which is right while most of the addresses are. It waits briefly for
  // many, and settles for fewer than three only later, and if no other server gives time.
  std::optional<Agreed> take(LocalTime now, const Known& known);

 private:
  struct Entry {
    uint64_t key = 0;
    Address from;
    SiteId site = 0;
    Era era;
    Estimate estimate;
  };

  bool has_room_for(const Entry& entry) const;
  bool ready(LocalTime now, const Known& known) const;

  std::vector<Entry> entries_;
  std::vector<Address> awaited_;  // hosts with a span, but no echo yet
  LocalTime first_;
};

}  // namespace sc
