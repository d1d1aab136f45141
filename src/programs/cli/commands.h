#pragma once

// Each command's options, and the function that runs it. The *_arguments.cc files fill them in.

#include <optional>
#include <string>
#include <vector>

#include "platform/config/node_config.h"
#include "programs/cli/output.h"

namespace sc::cli {

// On a host.

struct HostOptions {
  std::string page;  // empty: $SPANCLOCK_PAGE, or else the default
  std::string scope = "cluster";
  bool json = false;
};

struct NowOptions : HostOptions {
  bool utc = false;
  bool remote = false;
  std::string config;  // empty: the library's default
  Duration timeout = 2s;
};

struct WaitOptions : HostOptions {
  std::optional<int64_t> past_ns;  // nothing: the latest edge of a read made now
  bool ready = false;
  Duration timeout = 30s;
};

struct DoubtfulOptions : HostOptions {
  std::string host;
  Duration timeout = 60s;
};

struct HealthOptions : HostOptions {
  std::optional<Duration> limit;
  std::optional<Duration> wall_offset;
};

struct MetricsOptions {
  std::string page;
  std::string output;
  bool serve = false;
  std::string listen = "127.0.0.1:7343";
};

void run_now(const NowOptions& options);
void run_wait(const WaitOptions& options);
void run_why(const HostOptions& options);
void run_doubtful(const DoubtfulOptions& options);
void run_health(const HealthOptions& options);
void run_metrics(const MetricsOptions& options);

// On a running cluster.

struct AdminOptions {
  std::string config = kDefaultAdminConfig;
  Duration timeout = 15s;
  bool json = false;
};

struct StatusOptions {
  AdminOptions admin{.timeout = 3s};
  bool watch = false;
  Duration interval = 1s;
  bool check = false;
  bool servers_only = false;
  bool commit_waits = false;
  std::vector<std::string> places;  // to try
};

struct HostsOptions : AdminOptions {
  bool all = false;
  std::vector<std::string> forget;  // names
  bool forget_silent = false;
};

struct MemberOptions : AdminOptions {
  std::string name;
  std::string site;
  std::string address;
  std::string wan_address;
  std::string dir;
  std::vector<std::string> round_trips;  // SITE,SITE,MS
  bool dry_run = false;
  bool no_files = false;
  bool files_only = false;
  bool if_present = false;
};

struct WaitToStopOptions {
  std::string config = kDefaultAdminConfig;
  std::optional<Duration> timeout;
  std::string name;
  std::vector<std::string> staying;
  std::string published;
  bool allow_site_outage = false;
};

struct TransferOptions : AdminOptions {
  std::string to;
};

struct RecoverOptions : AdminOptions {
  bool no_host_survived = false;
  bool silent_hosts_down = false;
  bool trust_wall_clocks = false;
  bool trust_hosts = false;
  std::optional<ClusterTime> not_before;
  Duration down_for{};  // 0: not given
  bool since_majority = false;
  std::vector<std::string> down;
  std::optional<std::string> site;  // only that scope
  std::optional<std::string> region;
  bool yes = false;
};

// Settings as `init` and `settings set` take them. What is absent stays as it is.
struct SettingsFlags {
  std::optional<uint32_t> oscillator_ppm;
  std::optional<uint32_t> slew_ppm;
  std::optional<Duration> refuse;
  std::optional<Duration> frame_period;
  std::optional<Duration> takeover_after;
  std::optional<Duration> host_poll;
  std::vector<std::string> anchor_sites;
  bool anchor_all_sites = false;
  std::optional<uint32_t> anchors_per_site;
  std::optional<uint32_t> feature_level;
  std::vector<std::string> host_sites;
  std::vector<std::string> no_host_sites;
  std::vector<std::string> unmasked_sites;
  std::vector<std::string> no_unmasked_sites;
  std::vector<std::string> utc_references;
  bool no_utc = false;
  std::vector<std::string> regions;          // NAME,SITE[,SITE...]
  std::vector<std::string> no_regions;       // NAME
  std::vector<std::string> places;           // SITE,LATITUDE,LONGITUDE[,RADIUS_M]
  std::vector<std::string> floors;           // SITE,SITE,MS
  std::vector<std::string> no_places;        // SITE
  std::vector<std::string> no_floors;        // SITE,SITE
  std::vector<std::string> expected_widths;  // SCOPE,MS
  std::optional<bool> floors_hold_on_all_paths;

  bool operator==(const SettingsFlags&) const = default;
};

struct SettingsOptions : AdminOptions {
  SettingsFlags flags;
};

void run_status(const StatusOptions& options);
void run_hosts(const HostsOptions& options);
void run_member_list(const AdminOptions& options);
void run_member_add(const MemberOptions& options);
void run_member_remove(const MemberOptions& options);
void run_member_wait_to_stop(const WaitToStopOptions& options);
void run_transfer(const TransferOptions& options);
void run_found(const AdminOptions& options);
void run_recover(const RecoverOptions& options);
void run_settings_show(const AdminOptions& options);
void run_settings_set(const SettingsOptions& options);

// On the servers' logs of UTC.

struct UtcLogOptions {
  std::vector<std::string> logs{"/var/lib/spanclock/utc"};
  std::string scope = "cluster";
  std::string timescale;
  bool trust_one_server = false;
  std::optional<Duration> margin;
  bool json = false;
};

struct UtcConvertOptions : UtcLogOptions {
  std::vector<std::string> stamps;
};

struct UtcReportOptions : UtcLogOptions {
  std::string from;
  std::string to;
  std::optional<Duration> limit;
};

void run_utc_convert(const UtcConvertOptions& options);
void run_utc_report(const UtcReportOptions& options);

// On a cluster's folder.

struct InitOptions {
  std::string dir;
  std::string description;
  std::vector<std::string> servers;      // NAME,SITE,ADDRESS[,WAN_ADDRESS]
  std::vector<std::string> zones;        // NAME,SERVER...
  std::vector<std::string> round_trips;  // SITE,SITE,MS
  SettingsFlags settings;
  std::string chronyd = "127.0.0.1:323";  // of each reference
  bool expose_http = false;
  bool json = false;
};

inline constexpr int kMostLocalHosts = 20'000;
inline constexpr int kMostLocalDriftPpm = 5000;

struct ClusterUpOptions {
  std::string dir;
  std::optional<size_t> servers;
  std::optional<size_t> hosts;
  std::optional<size_t> sites;
  std::optional<double> drift_ppm;
  std::optional<uint32_t> feature_level;  // at its founding
  Duration timeout = 120s;
};

struct KeyOptions {
  std::string dir;
  std::string site;
  std::string name;
  std::string step;
  bool force = false;
  Duration timeout = 3s;
  bool json = false;
};

struct HoldPortsOptions {
  std::string config;
};

void run_hold_ports(const HoldPortsOptions& options);
void run_init(const InitOptions& options);
void run_cluster_up(const ClusterUpOptions& options);
void run_key_issue(const KeyOptions& options);
void run_key_read_only(const KeyOptions& options);
void run_key_rotate(const KeyOptions& options);
void run_key_list(const KeyOptions& options);

}  // namespace sc::cli
