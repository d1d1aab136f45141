#pragma once

// Each agent keeps the horizon of a recent frame on its disk, and tells it to the
// servers while it has no time. Restored disks may have missed frames, and these files then bound
// the earlier reads without any wall clock.

#include <vector>

#include "common/wire/address.h"
#include "protocol/cluster/last_era.h"
#include "protocol/recovery/wall_estimate.h"

namespace sc {

// Tells hosts apart, by digests. One address or one machine is one host.
struct HostName {
  uint32_t address = 0;
  uint32_t machine = 0;  // 0: unknown

  static HostName of(const Address& from, uint64_t machine);
  bool is_host(const HostName& other) const {
    return address == other.address || (machine != 0 && machine == other.machine);
  }
  bool operator==(const HostName&) const = default;
  void fields(auto& visit) { visit(address, machine); }
};

// Horizons of frames, of any era: one that began on old disks may have a lower number than an
// earlier one. 0: there is none.
struct NewestStored {
  ClusterTime by_one;  // host
  ClusterTime by_two;
  ClusterTime read;  // the latest that any host has stored
  Address from;      // the host of `by_one`, unless only servers of 0.6.0 have heard it

  // No second host bears `by_one` out. The files of hosts that ran to the end are closer.
  bool lone() const { return by_one > by_two + LastEra::kRenewal; }

  bool operator==(const NewestStored&) const = default;
};

// The two hosts with the newest frames. Merging loses nothing, in a fleet of any size.
class StoredFrames {
 public:
  void hear(const HostName& host, const LastEra& stored, const Address& from);
  void merge(const StoredFrames& other);
  NewestStored newest() const;

  bool operator==(const StoredFrames&) const = default;
  void fields(auto& visit) { visit(files_, read_); }
  bool valid() const {
    return files_.size() <= kKept && WallEstimate::dated(read_.time_since_epoch());
  }

 private:
  static constexpr size_t kKept = 2;

  struct File {
    HostName host;
    ClusterTime horizon;
    Address from;

    bool operator==(const File&) const = default;
    void fields(auto& visit) { visit(host, horizon, from); }
    bool valid() const { return WallEstimate::dated(horizon.time_since_epoch()); }
  };

  std::vector<File> files_;  // the newest first
  ClusterTime read_;
};

}  // namespace sc
