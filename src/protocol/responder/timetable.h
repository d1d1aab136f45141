#pragma once

// What one thread of a server tells its hosts about when to ask: the pace, and the mark.
//
// The pace is the period at which its hosts fill its budget: 36% of what the network carries, or
// 70% of its own time. The rest is for the hosts of a server that dies. It counts the hosts and
// stores none, since the waits that one reports add up to a second in each second. All threads
// name the same pace, or else the hosts of one would fill the network that they share.
//
// The mark is the hop above which a host comes early; see agent/schedule.h.
//
// Both cost only drift, so nothing that makes a span right depends on them.

#include "protocol/responder/capacity.h"
#include "protocol/sync/messages.h"

namespace sc {

class Timetable {
 public:
  // `local`: the host is of the server's own site.
  void on_request(const HostRequest& request, bool local);
  void on_forged() { ++seen_.others; }
  // A packet was too old to read. It may be a host's, and a thread that can read none must not take
  // its hosts for gone. If it is a flood's, this slows hosts to about a round a second at most.
  void on_expired() {
    ++seen_.others;
    seen_.waits += Settings{}.host_poll;
  }
  // The thread worked for the share `busy` of the last `over`. Hosts' own period is `poll`.
  void on_load(double busy, Duration over, Duration poll);
  // An operator says that the network carries no more requests a second to this thread.
  void declare_capacity(double requests_per_s) { declared_ = requests_per_s; }
  // These two as `assume` and `settled` in Capacity.
  void assume_capacity(double requests_per_s) { network_.assume(requests_per_s); }
  double known_capacity() const { return network_.settled(); }
  // The longest `need` of the server's threads.
  void follow(Duration need) { longest_need_ = need; }

  // The pace that this thread's own hosts call for; 0 while there is room for them at their poll.
  Duration need() const { return need_; }
  Duration pace() const { return std::max(need_, longest_need_); }
  // 0 until a host has reported a hop.
  Duration mark() const { return mark_ > 0ns ? mark_ + relief_ : 0ns; }

 private:
  // Since the last `on_load`.
  struct Seen {
    Duration waits{};   // of the hosts, each shared among the servers that it asks
    size_t agents = 0;  // requests that keep to the timetable
    size_t others = 0;  // remote reads, probes, retries and floods
  };

  void move_mark(Duration hop);
  double capacity() const { return std::min(network_.requests_per_s(), declared_); }
  Duration period_to_fill(double share) const;

  Capacity network_;
  Seen seen_;
  Duration period_ = Settings{}.host_poll;
  Duration need_{};
  Duration longest_need_{};
  Duration mark_{};
  Duration relief_{};  // added to it while the network is over half full
  double declared_ = Capacity::kUnknown;
  double hosts_ = 0;
  double far_under_ = 0;  // the share of the last few hops that were far under the mark
  // Means over a third of a second.
  double busy_ = 0;
  double agents_rate_ = 0;
  double others_rate_ = 0;
  double surplus_ = 0;  // the share of local hosts' requests that are beyond two a period
};

}  // namespace sc
