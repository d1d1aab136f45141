#pragma once

// Wall clocks that are not the servers'. Restored disks leave the date as the only bound on earlier
// stamps, so the servers' own clocks are tested against these before an era begins.

#include <optional>
#include <vector>

#include "common/wire/address.h"
#include "protocol/quorum/wall_estimate.h"

namespace sc {

// So many hosts, at different addresses, outvote one that is wrong.
inline constexpr size_t kEnoughHosts = 3;

// Readings of one instant. 0: there is none.
struct OtherClocks {
  ClusterTime usual;   // the later of the operator's, and what half of the hosts have reached
  ClusterTime agreed;  // what most of the hosts have reached, and at least kEnoughHosts

  // `other` was taken `age` ago.
  void add(const OtherClocks& other, Duration age);

  bool operator==(const OtherClocks&) const = default;
  void fields(auto& visit) { visit(usual, agreed); }
  bool valid() const {
    return WallEstimate::dated(usual.time_since_epoch()) &&
           WallEstimate::dated(agreed.time_since_epoch());
  }
};

// What one server has heard of them.
class ClockSample {
 public:
  static constexpr size_t kMostHosts = 31;

  // `machine` may be 0. A `wall` of 0 tells nothing.
  void hear_host(const Address& from, uint64_t machine, Duration wall, LocalTime now);
  // A command repeats the reading that it began with.
  void hear_operator(Duration wall, LocalTime now);
  // By the hosts that were heard since then.
  OtherClocks at(LocalTime now, LocalTime since) const;

 private:
  struct Reading {
    Duration wall{};
    LocalTime heard;
    Address from;
    uint64_t machine = 0;
  };

  std::vector<Reading> hosts_;  // the latest last
  Reading operators_;
};

}  // namespace sc
