#pragma once

// Wall clocks that are not the servers'. Restored disks leave the date as the only bound on earlier
// stamps, so the servers' own clocks are tested against these before an era begins.

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/wire/address.h"
#include "common/wire/later.h"
#include "protocol/cluster/last_era.h"
#include "protocol/recovery/stored_frames.h"
#include "protocol/recovery/wall_estimate.h"
#include "protocol/recovery/word.h"

namespace sc {

// So many hosts, at different addresses, outvote one that is wrong.
inline constexpr size_t kEnoughHosts = 3;

// Readings of one instant. 0: there is none.
struct OtherClocks {
  ClusterTime usual;   // the later of the operator's, and what half of the hosts have reached
  ClusterTime agreed;  // what most of the hosts have reached, and at least kEnoughHosts
  // The time of an era that the servers have missed, by most hosts that had it, and at least two.
  ClusterTime missed;
  // What kManyHosts have reached, of all that were heard. It may hold an era back, but dates none.
  ClusterTime reached_by_many;
  NewestStored stored;

  // Files may be damaged, and two may be copies of one. So they count as proof of a time only up to
  // here: not far past one of these clocks, or what is `known` in some other way.
  ClusterTime files_credible_until(ClusterTime known) const {
    return std::max({known, usual, reached_by_many}) + kFurthestWallLead;
  }
  // The newest frame that two credible files hold.
  std::optional<ClusterTime> proven_frame(ClusterTime known) const {
    const bool proven =
        stored.by_two != ClusterTime{} && stored.by_two <= files_credible_until(known);
    return proven ? std::optional{stored.by_two} : std::nullopt;
  }

  bool operator==(const OtherClocks&) const = default;
};

// All that the servers have heard of them in one outage. A reading runs on until the same clock is
// heard again, so silence takes nothing back. Servers pass the sample around, and all come to hold
// the same one, whoever heard what.
//
// In a larger fleet the sample is a fair draw, so it can date an era. But it may miss what half of
// the hosts show. So the furthest clocks and the newest stored frames are kept beside it.
class ClockSample {
 public:
  static constexpr size_t kMostHosts = 31;
  // No more than half of any fleet that doesn't fit the sample.
  static constexpr size_t kManyHosts = (kMostHosts + 1) / 2;

  // `machine` may be 0. A `wall` of 0 tells nothing.
  void hear_host(const Address& from, uint64_t machine, Duration wall, const LastEra& last = {});
  // A command repeats the reading that it began with. Only a word that ends the old spans takes
  // back a later reading. One that asks for the old era to go on doesn't date a new one.
  void hear_operator(Duration wall, Word word = Word::hosts_gone);
  void merge(const ClockSample& other);
  void run_on(Duration elapsed);
  void forget_hosts();
  // What is kept beside the sample. It travels apart, since servers of 0.6.0 know only the sample.
  Bytes extremes() const;
  void merge_extremes(ByteView bytes);

  bool empty() const { return hosts_.empty() && operators_.hearings == 0; }
  uint32_t operators_hearings() const { return operators_.hearings; }
  OtherClocks clocks(uint64_t known_era = 0) const;

  void fields(auto& visit) { visit(hosts_, operators_); }
  bool valid() const { return hosts_.size() <= kMostHosts; }

 private:
  struct Reading {
    HostName host;
    uint32_t hearings = 0;  // of this clock, by any server
    Duration wall{};
    LastEra last;
    Duration age{};

    // Less what this clock was ahead of the stamps when its host last had the time.
    Duration corrected() const { return wall + std::min(last.lead, 0ns); }
    bool supersedes(const Reading& other) const;
    void fields(auto& visit) { visit(host, hearings, wall, last, age); }
    bool valid() const { return WallEstimate::dated(wall) && WallEstimate::dated(age); }
  };

  struct Extremes {
    std::vector<Reading> clocks;  // the furthest
    StoredFrames frames;

    void fields(auto& visit) { visit(clocks, frames, later()); }
    bool valid() const { return clocks.size() <= kManyHosts; }
  };

  // Leaves `list` with one reading of each host, and with the `most` that have the lowest `rank`.
  static void keep(std::vector<Reading>& list, const Reading& reading, size_t most, auto rank);
  void add_host(const Reading& reading, const Address& from = {});
  void add_if_far(const Reading& reading);

  std::vector<Reading> hosts_;  // the lowest addresses, which is the same draw on every server
  Extremes extremes_;
  Reading operators_;
  Duration operator_said_{};  // to this server
};

}  // namespace sc
