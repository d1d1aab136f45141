#pragma once

// The configuration files of servers, agents and administrators. In memory every path is absolute,
// and an empty one means "none". Loading reads no key file: see key_files.h.

#include <optional>
#include <string>
#include <vector>

#include "platform/config/host_names.h"
#include "platform/os/files.h"
#include "protocol/cluster/roster.h"

namespace sc {

inline constexpr const char* kDefaultServerConfig = "/etc/spanclock/server.toml";
inline constexpr const char* kDefaultAgentConfig = "/etc/spanclock/agent.toml";
inline constexpr const char* kDefaultAdminConfig = "/etc/spanclock/admin.toml";
inline constexpr const char* kDefaultLeapList = "/usr/share/zoneinfo/leap-seconds.list";

// Seeds are servers' addresses for hosts (not their control ports), as `resolve` takes them.
using Seeds = std::vector<std::string>;

struct ServerConfig {
  Member self;
  std::optional<Address> listen;  // what to bind, if not `self.address`
  Seeds seeds;
  Path keys;
  Path data_dir = "/var/lib/spanclock";
  Path note_dir = "/run/spanclock-server";  // memory-backed; servers may share it
  unsigned reply_threads = 0;               // 0: one for each core, up to 8
  std::optional<Address> http;              // metrics, health and the status page
  std::string vmclock;                      // as in ClockOptions
  HostNames host_names;                     // of `self`
  std::string xdp_interface;                // where to answer hosts by AF_XDP; empty: nowhere
  std::optional<Address> chronyd;      // the command port of this machine's, if it is a reference
  Path leap_list = kDefaultLeapList;   // empty: that chronyd's sources never smear
  std::optional<uint32_t> pulse_rate;  // the highest of that chronyd's reference clocks
  Path utc_log_dir;                    // empty: `utc` in `data_dir`
  Duration host_expiry = 1h;           // how long a silent host stays listed
  std::optional<uint32_t> max_requests_per_s;  // that its network carries, with their replies
  // [testing]
  Path software_clock;  // the file of a software clock to run on
  Path events;          // every event is appended to it, as JSON Lines

  bool operator==(const ServerConfig&) const = default;
};

struct AgentConfig {
  std::string site;
  Seeds seeds;
  Path keys;
  Path page = "/run/spanclock/page";
  std::optional<Duration> poll;   // instead of the cluster's `poll_ms`
  std::optional<Address> listen;  // what to bind, if not any address and port
  std::string vmclock;            // as in ClockOptions
  std::string name;               // what `spanclock hosts` calls it; empty: the machine's hostname
  std::optional<Address> ntp;     // where to serve NTP, on loopback
  bool slews_within_oscillator_ppm = false;  // the operator's word, for counter_follows_slews
  Path clockbound_dir;  // where to publish ClockBound's segments; empty: nowhere
  // [testing]
  Path software_clock;

  bool operator==(const AgentConfig&) const = default;
};

struct AdminConfig {
  Seeds seeds;
  Path keys;

  bool operator==(const AdminConfig&) const = default;
};

Result<ServerConfig> load_server_config(const Path& file);
Result<AgentConfig> load_agent_config(const Path& file);
Result<AdminConfig> load_admin_config(const Path& file);
// The UDP ports that a server or an agent serves. It checks nothing else.
Result<std::vector<uint16_t>> ports_named_in(const Path& file);

// Paths inside the file's folder are written relative to it, so that the folder can be moved.
Result<> write_config(const Path& file, const ServerConfig& config, Sync sync = Sync::durable);
Result<> write_config(const Path& file, const AgentConfig& config, Sync sync = Sync::durable);
Result<> write_config(const Path& file, const AdminConfig& config, Sync sync = Sync::durable);

}  // namespace sc
