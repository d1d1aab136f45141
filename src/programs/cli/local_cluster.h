#pragma once

// The files of a cluster that `spanclock cluster up` runs: an ordinary layout, a note of its shape,
// and a folder in /dev/shm for what a reboot must erase.

#include "platform/config/layout.h"
#include "programs/cli/commands.h"
#include "protocol/quorum/store.h"

namespace sc::cli {

struct Shape {
  size_t servers = 3;  // at its founding
  size_t hosts = 1;
  size_t sites = 1;
  std::optional<double> drift_ppm;  // nothing: the machine's clocks

  bool operator==(const Shape&) const = default;
};

// `shape`, with whatever the options give instead.
Shape reshaped(Shape shape, const ClusterUpOptions& options);

struct LocalNode {
  std::string name;
  std::string site;
  std::vector<std::string> argv;
  Path store;  // a server's data folder, or a host's page
};

// The last stop that ended all reads.
struct LastStop {
  ClusterTime above_reads;  // up to then; 0: there was none
  bool latest = false;      // no node has run since
};

class LocalCluster {
 public:
  static bool found_in(const Layout& layout);
  static Result<LocalCluster> load(const Layout& layout);
  static Result<LocalCluster> create(const Layout& layout, const Shape& shape,
                                     uint32_t feature_level);

  const Layout& layout() const { return layout_; }
  const Shape& shape() const { return shape_; }
  // A file that is there until the cluster has been founded, before any host starts.
  Path unfounded_mark() const { return layout_.folder() / "unfounded"; }
  Path runtime_dir() const;
  Path log_file(const std::string& node) const;

  // Those with files here that the newest disk lists. Others must stay down: after a recovery they
  // may be a majority of the roster that they remember.
  Result<std::vector<Member>> members() const;
  // Once its nodes have stopped. Makes every page refuse, and notes a time above all reads, so that
  // an era after a reboot need not trust the wall clock. It fails if some node still runs.
  Result<> end_reads() const;
  // Before any node starts. Undoes that, unless servers have steered since.
  Result<LastStop> resume_reads() const;
  // Whether any page in the runtime folder still gives time.
  bool any_host_reads() const;

  LocalNode server(const Member& member) const;
  std::vector<LocalNode> hosts() const;

  // Makes the folders and software clocks, where they are missing.
  Result<> prepare() const;
  // Points the administrator and the hosts at these servers.
  Result<> reseed(const std::vector<Member>& members) const;

  Result<Address> free_address() const;
  Result<> lay_out_joiner(const Member& joiner, const std::vector<Member>& members) const;

 private:
  LocalCluster(Layout layout, uint64_t id, const Shape& shape)
      : layout_(std::move(layout)), id_(id), shape_(shape) {}

  Result<quorum::Store> newest_disk() const;
  Result<ClusterTime> newest_horizon() const;
  Path end_file() const { return layout_.folder() / "reads-ended"; }
  Address loopback() const;
  Path clocks_file() const { return runtime_dir() / "clocks"; }
  std::string clock_name(size_t index) const;
  LayoutOptions layout_options() const;

  Layout layout_;
  uint64_t id_;  // random; it names the runtime folder and the loopback address
  Shape shape_;
};

}  // namespace sc::cli
