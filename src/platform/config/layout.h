#pragma once

// The folder that holds all files of a cluster, with one subfolder for each kind of machine.

#include <functional>
#include <string_view>

#include "platform/config/description.h"
#include "platform/config/key_files.h"
#include "platform/config/node_config.h"

namespace sc {

// A server's stored record.
inline Path state_file(const Path& data_dir) { return data_dir / "state"; }
// The server locks that folder, and whoever may read it could take the lock first.
inline constexpr mode_t kDataFolderMode = 0700;

class Layout {
 public:
  explicit Layout(const Path& folder) : folder_(absolute(folder).lexically_normal()) {}

  const Path& folder() const { return folder_; }
  Path cluster_keys() const { return folder_ / "cluster.keys"; }  // all others come from these
  Path admin_config() const { return folder_ / "admin.toml"; }
  Path admin_keys() const { return folder_ / "admin.keys"; }
  Path read_only_config() const { return folder_ / "read-only.toml"; }
  Path read_only_keys() const { return folder_ / "read-only.keys"; }
  // The first servers' `state` file, once one of them has left.
  Path founding_record() const { return folder_ / "state-from-init"; }
  Path server_folder(std::string_view name) const { return folder_ / "servers" / file_name(name); }
  Path server_config(std::string_view name) const { return server_folder(name) / "server.toml"; }
  Path server_keys(std::string_view name) const { return server_folder(name) / "server.keys"; }
  Path data_dir(std::string_view name) const { return server_folder(name) / "data"; }
  Path site_folder(std::string_view site) const { return folder_ / "hosts" / file_name(site); }
  Path agent_config(std::string_view site) const { return site_folder(site) / "agent.toml"; }
  Path host_keys(std::string_view site) const { return site_folder(site) / "host.keys"; }

 private:
  Path folder_;
};

// Every FOLDER/*/NAME, in order.
std::vector<Path> files_below(const Path& folder, const Path& name);
// The servers that have files here, members or not. One whose file can't be read, as when a
// retired server's host name no longer resolves, is passed over with a warning.
Result<std::vector<Member>> servers_in(const Layout& layout);

// The names in their files, as far as those resolve.
HostNames host_names_in(const Layout& layout);

// A few servers of every site, those of `site` first.
Seeds seeds_for(const std::string& site, const std::vector<Member>& members,
                const HostNames& names = {}, std::string_view except = {});

struct LayoutOptions {
  std::optional<uint64_t> first_counter;
  Sync sync = Sync::durable;
  // Servers serve HTTP on every address. One that joins does so if all in the folder do.
  bool expose_http = false;
  // Each may change a configuration just before it is written.
  std::function<void(ServerConfig&)> adjust_server;
  std::function<void(AgentConfig&)> adjust_agent;
  HostNames host_names;  // besides those of the description, or of the servers already laid out
};

// Makes new keys, and writes every file of a new cluster. Refuses a folder that holds one already.
Result<> lay_out_cluster(const Layout& layout, const Description& description,
                         LayoutOptions options = {});

// Writes the files of a server that joins later, with an empty disk. `members` become its seeds.
Result<> lay_out_joiner(const Layout& layout, const Member& joiner,
                        const std::vector<Member>& members, LayoutOptions options = {});

// Writes an agent configuration, with a new host key, for one more site.
Result<> lay_out_site(const Layout& layout, const std::string& site,
                      const std::vector<Member>& members, LayoutOptions options = {});

// Writes a configuration and a key for commands that only look, or renews them.
Result<> lay_out_read_only(const Layout& layout, const std::vector<Member>& members);

// The key files here of servers that are not among `members`.
std::vector<Path> keys_of_outsiders(const Layout& layout, const std::vector<Member>& members);

// Takes one step of a rotation in the folder's key files. Safe to run again if cut short.
// `ask` is called just before the first write, while no other command can change the keys, and may
// throw. It gives the servers' files that are to keep their old keys.
Result<> rotate_keys(const Layout& layout, RotationStep step,
                     const std::function<std::vector<Path>()>& ask = {});

// Gives the present keys to a server's file that rotations have passed over. Returns whether it had
// others.
Result<bool> renew_server_keys(const Layout& layout, const std::string& name);

}  // namespace sc
