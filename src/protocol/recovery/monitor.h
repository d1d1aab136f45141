#pragma once

// What one server knows of an outage, apart from its register. The server tells it what the hosts
// and the clocks show. The quorum tells it when frames stop, and carries what it reports.

#include <optional>

#include "protocol/recovery/watch.h"

namespace sc {

// What the server knows of the time.
struct OwnTimeNews {
  Era era;                // that of the newest payload
  bool has_span = false;  // of any width, and its clocks are in no doubt
  bool readable = false;
};

class OutageMonitor {
 public:
  void hear_host(const HostClaim& claim);
  // Hosts' requests have gone unread. No word is taken until the hosts have been heard again.
  void listen_again();

  // `elapsed` since the last call, with any stalls.
  void run_on(AwakeTime now, Duration elapsed);
  void on_frames();
  // The arguments are the `Watcher`'s, if this begins a watch.
  void on_stall(Duration period, bool new_cluster);
  void on_peers_witness();

  bool has_witness() const { return watcher_ && watcher_->has_witness(); }
  // Nothing while frames come.
  std::optional<Watch> watch() const;
  // An upper edge for the time, by the wall clock and the estimate on the disk. With no era on the
  // disks, it is the wall clock.
  std::optional<ClusterTime> wall_bound(const WallEstimate& stored, const Era& of_floor,
                                        bool has_frame) const;

  Instant instant;  // of the present event
  Duration wall{};  // since the Unix epoch
  OwnTimeNews own_time;
  // By the list of hosts, which has those that fell silent before the frames stopped.
  std::optional<Address> silent_reader;
  ClockSample clocks;           // the server passes it around, and empties it after an outage
  uint32_t seconds_to_era = 0;  // by the steerer's account; 0: not known

 private:
  AwakeTime now_;
  std::optional<Watcher> watcher_;
  // This very process has taken part in frames, so no word about earlier ones covers it.
  bool had_frames_ = false;
};

}  // namespace sc
