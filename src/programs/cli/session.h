#pragma once

// A command's link to a running cluster. It notes what it sees there; see seen.h.

#include "platform/config/layout.h"
#include "programs/cli/commands.h"
#include "programs/cli/seen.h"
#include "tools/admin/client.h"
#include "tools/admin/hosts.h"

namespace sc::cli {

class Session {
 public:
  // Names may take half of the timeout. The rest is for the addresses that are known without them.
  explicit Session(const AdminOptions& options) : Session(options, nullptr) {}
  // By the admin.toml of a folder from `init`. Changes may have been made through a copy of that
  // file, so the servers in the folder are asked too.
  Session(const Layout& layout, Duration timeout)
      : Session({.config = layout.admin_config(), .timeout = timeout}, &layout) {}

  // All operations share the command's one timeout, until `restart_timeout`.
  AdminResult run(Goal goal);
  // Otherwise a view of strays, or an `unvouched` one, is an error.
  void show_strays() { shows_strays_ = true; }
  // For a command that changes nothing. An `unvouched` view then only gets a warning.
  Session& only_read() {
    only_reads_ = true;
    return *this;
  }
  const Latest& latest() const { return seen_.latest; }
  // The servers that answer are the cluster from now on, whatever they lack.
  void take_for_cluster(ClusterView& view);
  // `recover` has been run, which ends the warning of a lost change.
  void accept_loss();
  // As `run`, but an error stops the command.
  ClusterView achieve(Goal goal);
  // Achieves a change of the roster, and notes it, so that later commands know servers that lack it
  // for strays. Gives the view from before the change.
  ClusterView change(Goal goal);
  void restart_timeout() { deadline_ = std::chrono::steady_clock::now() + timeout_; }
  bool timed_out() const { return std::chrono::steady_clock::now() >= deadline_; }

  // With a timeout of its own.
  CensusTarget census_target(const ClusterView& view) const {
    return sc::census_target(view, client_, timeout_);
  }

  void send_with(KeyRing ring) { client_.set_keys(std::move(ring)); }
  // For a command that may outlast a rotation. It keeps its keys while the file can't be used.
  void reload_keys();
  ClusterId cluster() const { return client_.keys().cluster; }
  // Whether a server of this name was a member at any look through this configuration.
  bool has_seen(const std::string& name) const { return seen_.names.contains(name); }
  // The id of the newest; 0: none. It stops the command if the file can't be read.
  uint64_t era_seen() const;
  // Fails unless the file can be written. If it can't, it may lack an era that was seen from here.
  Result<> check_seen_is_kept() const;
  // Notes the members, and warns if that can't be written.
  void remember(const std::vector<Member>& members);

 private:
  Session(const AdminOptions& options, const Layout* folder);

  // Other commands, or the operator, may have changed the files, and must not be undone.
  void read_again();
  void note_latest(Seen& seen, const ClusterView& view, const Latest& began_with);
  void tell_of_loss(uint64_t change);
  void store(Seen seen, const Latest& began_with);

  Path given_config_;
  Path config_;  // with its links resolved
  Duration timeout_;
  std::chrono::steady_clock::time_point deadline_;
  Seen seen_;
  std::optional<std::string> unreadable_;  // why `seen_` began empty
  bool warned_ = false;
  bool told_of_loss_ = false;
  bool shows_strays_ = false;
  bool only_reads_ = false;
  AdminClient client_{{}};
};

ExitCode exit_code_of(const AdminError& error);

// For a name that the roster lacks.
std::string no_such_server(const std::string& name, const Roster& roster);

}  // namespace sc::cli
