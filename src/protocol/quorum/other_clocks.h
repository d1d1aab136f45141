#pragma once

// Wall clocks that are not the servers'. Restored disks leave the date as the only bound on earlier
// stamps, so the servers' own clocks are tested against these before an era begins.

#include <vector>

#include "common/wire/address.h"
#include "protocol/cluster/last_era.h"
#include "protocol/quorum/wall_estimate.h"
#include "protocol/quorum/word.h"

namespace sc {

// So many hosts, at different addresses, outvote one that is wrong.
inline constexpr size_t kEnoughHosts = 3;

// Readings of one instant. 0: there is none.
struct OtherClocks {
  ClusterTime usual;   // the later of the operator's, and what half of the hosts have reached
  ClusterTime agreed;  // what most of the hosts have reached, and at least kEnoughHosts
  // The time of an era that the servers have missed, by most hosts that had it, and at least two.
  ClusterTime missed;
  // The horizon of the newest frame of the cluster that two hosts have stored. No clock moves it.
  ClusterTime stored;
  ClusterTime stored_by_any;  // the same by one host, which can only bear `missed` out

  bool operator==(const OtherClocks&) const = default;
};

// All that the servers have heard of them in one outage. A reading runs on until the same clock is
// heard again, so silence takes nothing back. Servers pass the sample around, and all come to hold
// the same one, whoever heard what.
class ClockSample {
 public:
  static constexpr size_t kMostHosts = 31;

  // `machine` may be 0. A `wall` of 0 tells nothing.
  void hear_host(const Address& from, uint64_t machine, Duration wall, const LastEra& last = {});
  // A command repeats the reading that it began with. Only a word that ends the old spans takes
  // back a later reading. One that asks for the old era to go on doesn't date a new one.
  void hear_operator(Duration wall, Word word = Word::hosts_gone);
  void merge(const ClockSample& other);
  void run_on(Duration elapsed);
  void forget_hosts() { hosts_.clear(); }

  bool empty() const { return hosts_.empty() && operators_.hearings == 0; }
  uint32_t operators_hearings() const { return operators_.hearings; }
  OtherClocks clocks(uint64_t known_era = 0) const;

  void fields(auto& visit) { visit(hosts_, operators_); }
  bool valid() const { return hosts_.size() <= kMostHosts; }

 private:
  struct Reading {
    // Digests. The sample keeps the lowest addresses, which is the same draw on every server.
    uint32_t address = 0;
    uint32_t machine = 0;
    uint32_t hearings = 0;  // of this clock, by any server
    Duration wall{};
    LastEra last;
    Duration age{};

    bool is_of_host(const Reading& other) const;
    bool supersedes(const Reading& other) const;
    void fields(auto& visit) { visit(address, machine, hearings, wall, last, age); }
    bool valid() const { return WallEstimate::dated(wall) && WallEstimate::dated(age); }
  };

  void add_host(const Reading& host);

  std::vector<Reading> hosts_;  // by address
  Reading operators_;
  Duration operator_said_{};  // to this server
};

}  // namespace sc
