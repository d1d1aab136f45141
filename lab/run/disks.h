#pragma once

// The servers' disks: what they come back with, and how fast they are.

#include <memory>
#include <string>
#include <vector>

#include "disk_shim/switches.h"
#include "run/testbed.h"

namespace sc::lab {

class Disks {
 public:
  static Result<Disks> open(const Testbed& testbed, const FilePath& shim);

  // What a server's process needs, for its fsyncs to obey the switches.
  std::vector<std::string> environment(NodeId server) const;
  DiskSwitches& switches(NodeId server) { return *switches_[server]; }
  uint64_t fsyncs() const;

  // Takes the copies that DiskFate::old puts back.
  Result<> take_copies();
  // For a server that is not running.
  Result<> impose(NodeId server, DiskFate fate);

 private:
  explicit Disks(const Testbed& testbed);
  FilePath data_dir(NodeId server) const;
  FilePath switch_file(NodeId server) const;
  FilePath shim_link() const;

  const Testbed* testbed_;
  Random random_;
  std::vector<std::shared_ptr<DiskSwitches>> switches_;
  std::vector<std::optional<Bytes>> copies_;
  std::vector<std::optional<Bytes>> first_records_;  // as `init` wrote them
};

}  // namespace sc::lab
