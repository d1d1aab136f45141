#pragma once

// What the steerer knows of each other server, and the ways to reach them.

#include <map>
#include <vector>

#include "quorum/context.h"

namespace sc::quorum {

struct Follower {
  Incarnation incarnation = 0;  // 0: not heard in this epoch
  uint64_t beat = 0;            // the latest that it answered
  uint64_t straight_beat = 0;   // the same, with no relay either way
  uint64_t held = 0;            // sequences of this epoch; 0: none
  uint64_t saved = 0;           //
  LocalTime heard;              // the start of the epoch at the earliest
  LocalTime heard_straight;     //
  uint32_t feature_level = kFeatureLevel;
};

class Followers {
 public:
  Followers(Context& context, Epoch epoch);

  void on_ack(const Ack& ack, const Origin& origin);
  // To every member, and through a relay to those that don't answer directly.
  void broadcast(const Packed& heartbeat);

  // Also of the steerer itself, and of servers never heard.
  Follower find(ServerId server) const;
  bool heard_within(ServerId server, Duration within) const;
  // `reached`, of a field of the seated servers.
  uint64_t reached(uint64_t Follower::* field) const;
  // Well-connected seated servers of different sites, the steerer's own site last.
  std::vector<ServerId> heirs() const;

 private:
  // Whether a server answers directly.
  bool is_near(size_t seat) const;
  bool has_site(const std::vector<size_t>& seats, size_t of) const;
  // The first near server of each site.
  std::vector<size_t> envoys() const;
  void seek_relay(ServerId server, const Packed& heartbeat, const std::vector<size_t>& envoys);

  Context* context_;
  Epoch epoch_;
  Follower unheard_;
  std::map<ServerId, Follower> followers_;
};

}  // namespace sc::quorum
