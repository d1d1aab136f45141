#pragma once

// The nodes of a run, and where their files lie.

#include <span>
#include <vector>

#include "platform/clock/software_clocks.h"
#include "platform/config/layout.h"
#include "run/addresses.h"
#include "run/crew.h"
#include "run/options.h"
#include "run/placement.h"
#include "run/workspace.h"
#include "scenario/nodes.h"

namespace sc::lab {

// It never changes, so any thread may use it.
class Testbed {
 public:
  // The scenario and the workspace must outlive it.
  Testbed(const Scenario& scenario, const Workspace& workspace, const RunOptions& options = {});

  const Scenario& scenario() const { return scenario_; }
  const std::vector<Node>& nodes() const { return nodes_; }
  const Node& node(NodeId id) const { return nodes_[id]; }
  NodeId first_host() const { return first_host_; }  // those before it are servers and spares
  // These two are of the nodes that have files and processes, so they leave out a crowd.
  NodeId end() const { return end_; }
  size_t hosts() const { return end_ - first_host_; }
  size_t all_hosts() const { return nodes_.size() - first_host_; }
  bool by_xdp() const { return by_xdp_; }  // a crowd asks its own site's servers so
  Lans lans() const { return lans_; }
  const std::string& site_name(NodeId id) const { return scenario_.sites[nodes_[id].site].name; }
  std::optional<NodeId> server_named(std::string_view name) const;
  const Placement& placement() const { return placement_; }

  const Layout& layout() const { return layout_; }
  FilePath config(NodeId id) const;
  FilePath page(NodeId host) const { return in_memory("pages", host); }
  FilePath note_dir(NodeId server) const { return in_memory("notes", server); }
  FilePath log(NodeId id) const { return logs_ / (nodes_[id].name + ".log"); }
  FilePath events() const { return logs_ / "events.jsonl"; }
  const Workspace& workspace() const { return workspace_; }

  Member member(NodeId server, const Addresses& addresses) const;

  // Makes the clocks, as the scenario sets them at the start.
  Result<SoftwareClocks> make_clocks() const;
  // Writes every node's keys and configuration, and the founding servers' disks.
  Result<> lay_out(const Addresses& addresses, const SoftwareClocks& clocks, Crew& crew) const;

 private:
  FilePath in_memory(const char* folder, NodeId id) const {
    return workspace_.memory() / folder / nodes_[id].name;
  }
  Result<> lay_out_servers(const Addresses& addresses, const SoftwareClocks& clocks) const;

  const Scenario& scenario_;
  const Workspace& workspace_;
  std::vector<Node> nodes_;
  NodeId first_host_;
  NodeId end_;
  bool by_xdp_;
  Lans lans_;
  Placement placement_;
  Layout layout_;
  FilePath logs_;
};

}  // namespace sc::lab
