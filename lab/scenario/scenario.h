#pragma once

// A scenario file as data. docs/internals/scenarios.md describes each key.

#include <array>
#include <cmath>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "protocol/cluster/scope_table.h"
#include "protocol/recovery/scope_word.h"
#include "protocol/recovery/word.h"
#include "scenario/known_widths.h"
#include "scenario/recording.h"
#include "scenario/utc_plan.h"
#include "scenario/width_limit.h"

namespace sc::lab {

// The true clock, which no fault bends: time since the measured part of the run began.
using RunTime = Duration;
inline constexpr RunTime kEndOfTime = kLargestDuration;

using SiteIndex = uint32_t;  // into Scenario::sites

inline double to_seconds(Duration d) { return static_cast<double>(d.count()) / 1e9; }
inline double to_ms(Duration d) { return static_cast<double>(d.count()) / 1e6; }

// What a packet meets on its way in one direction.
struct Path {
  Duration delay{};
  Duration jitter{};  // mean of an exponential extra delay
  double loss = 0;    // this and the next two are shares, from 0 to 1
  double duplicate = 0;
  double replay = 0;  // delivered again, seconds later (`sim` only)

  bool operator==(const Path&) const = default;
};

struct Site {
  std::string name;
  uint32_t servers = 0;
  uint32_t hosts = 0;
  Path lan{50us, 10us};
  bool only_votes = false;  // it has one server, and is not unmasked
};

struct Link {
  std::array<SiteIndex, 2> between{};
  std::array<Path, 2> paths;  // first to second, then back
};

enum class DriftPattern : uint8_t { uniform, extremes, flip };

struct Clocks {
  double drift_ppm = 0;
  DriftPattern pattern = DriftPattern::uniform;
  Duration wall_error{};
};

struct Load {
  double stamps_per_s = 0;
  double zipf = 0;
  double commit_wait = 0;         // a share
  bool scopes = false;            // in every scope that a host has, not only in the cluster's
  double remote_reads_per_s = 0;  // of each host, not counting the time that they take (`sim`)
  Duration remote_timeout = 1s;
};

// What the simulator assumes of the machines. `run` has the real ones instead.
struct Machines {
  uint32_t server_cores = 2;    // that answer hosts
  Duration reply_cost = 4us;    // of one core, for one reply to a host
  Duration control_cost = 5us;  // of the control thread, for one packet
  uint32_t queue_packets = 4096;
  Duration fsync = 2ms;
  Duration start_spread = 100ms;        // nodes start at random within this
  double sampled_stamps_per_s = 20000;  // at most this many of the load's stamps are simulated
  Duration packet_cost{};               // of a server's network interface, for one packet in or out
  std::shared_ptr<const Recording> trace;  // delays between hosts and their site's founding servers
  std::optional<bool> parallel;  // whether sites play side by side; absent: if there are many hosts
};

struct Target {
  enum class Kind : uint8_t {
    none,
    steerer,
    steerer_site,
    site_steerer,
    anchor,
    liar,
    others,  // the rest of the liar's site's members
    rack,    // the liar, and half of its site's hosts
    site,
    servers,
    hosts,
    all_servers,
    frozen,  // paused, suspended or frozen by another fault
    nodes    // by name
  };
  Kind kind = Kind::none;
  double count = 0;
  bool percent = false;
  std::optional<SiteIndex> site;
  std::vector<uint32_t> servers;  // of `nodes`: the numbers in their names, as is the next
  std::vector<uint32_t> hosts;
};

enum class Action : uint8_t {
  kill,
  pause,
  isolate,
  cut,
  link,
  lag,
  sever,
  paths,
  mtu,
  cap,
  jump,
  drift,
  storm,
  slow_disk,
  add_server,
  remove_server,
  // These go to Stage::apply_extra.
  suspend,       // the machine sleeps: its counters stand still
  freeze,        // the same, unannounced; its wall clock is set right as it wakes (`sim`)
  bad_disk,      // every save fails, as on a full or broken disk
  transfer,      // `spanclock steer transfer` to the target
  rotate_keys,   // all three kinds, in steps
  anchor_sites,  // changes that setting, and perhaps anchors_per_site
  regions,       // changes that setting
  recover,       // `spanclock recover`
  raise_level,   // to feature level 4, which changes nothing
  set_takeover,  // changes takeover_ms
};

enum class DiskFate : uint8_t { kept, empty, old, torn, corrupt, init };
enum class Direction : uint8_t { both, in, out };
enum class Peers : uint8_t { all, servers, hosts };
enum class WhichClock : uint8_t { wall, counter, witness, all };

// What a `sever`, `paths`, `mtu` or `cap` does to the packets that meet it.
struct Hindrance {
  struct Cap {
    double packets_per_s = 0;  // of one machine, in one direction
    uint32_t burst = 50;
  };

  uint32_t paths = 1;  // each flow hashes onto one
  uint32_t dead = 0;
  uint32_t longer = 0;          // in even steps,
  Duration longer_by{};         // up to this
  std::optional<uint32_t> mtu;  // the largest IPv4 packet that passes
  std::optional<Cap> cap;
};

struct Fault {
  RunTime at{};
  Action action{};
  Target target;
  std::optional<Duration> lasts;
  std::optional<Duration> every;
  RunTime until = kEndOfTime;

  DiskFate disk = DiskFate::kept;  // kill
  bool reboot = false;             // kill
  Direction direction = Direction::both;
  Peers from = Peers::all;                       // isolate (`sim`, unless all)
  std::array<SiteIndex, 2> between{};            // cut, link
  bool one_way = false;                          // cut: only from the first site to the second
  std::optional<std::array<Duration, 2>> delay;  // link, as are the next two
  std::optional<Duration> jitter;
  std::optional<double> loss;
  Duration lag{};                      // lag, which also takes `jitter`
  WhichClock clock = WhichClock::all;  // jump
  Duration by{};                       // jump
  double ppm = 0;                      // drift
  double requests_per_s = 0;           // storm
  uint32_t replays = 0;                // storm
  Duration fsync{};                    // slow-disk
  Duration takeover{};                 // set-takeover
  SiteIndex site = 0;                  // add-server
  std::vector<std::string> anchor_sites;
  std::optional<uint32_t> anchors_per_site;
  std::vector<Region> regions;
  Word word = Word::none;              // recover
  Duration down_for{};                 // recover
  bool since_majority = false;         // recover
  bool names_time = false;             // recover: the operator gives a true --not-before (`sim`)
  std::optional<SiteIndex> only_site;  // recover: the operator reaches no other (`sim`)
  std::optional<ScopeKey> scope;       // recover: only this one
  std::optional<Target> peers;         // sever, paths, mtu; none: all but the target
  Hindrance hindrance;
};

struct Expect {
  std::optional<Duration> max_half_width;
  std::optional<Duration> headline_half_width;
  std::optional<Duration> median_half_width;
  std::optional<Duration> max_recovery;
  std::optional<uint64_t> max_takeovers;
  Duration recovered = 5ms;                  // the half-width under which a host has recovered
  std::optional<Duration> final_half_width;  // every running host, in the last second
  std::optional<Duration> max_utc_offset;    // of cluster time from true time, at the end (`sim`)
  // At the end frames commit, every running member serves, and every change is acknowledged
  // (`sim`).
  bool settled = false;
  // The longest time without a frame, while nothing stands in the way of one (`sim`).
  std::optional<Duration> max_stall;
  // Only the reads that sim/leeway.h binds are held to the limits on width (`sim`).
  bool leeway = false;
  // In calm stretches, the most that widths may be over what the network allows (`sim`).
  std::optional<double> calm_width_factor;
  std::optional<Duration> site_headline_half_width;    // the worst among the sites' own scopes
  std::optional<Duration> region_headline_half_width;  // and among the regions'
  // With `leeway`, each site's reads in each scope also have a limit from the network (`sim`).
  bool network_limit = false;
  // Reads of these kinds are held to no limit on width, and some of each must break one.
  std::vector<KnownWidth> too_wide;
  std::optional<Duration> favoured_commit_wait;  // the median, in each of `anchor_sites`
  // Each host keeps the daemon's list of doubtful windows, which must cover its wrong reads
  // (`sim`).
  bool listed_doubts = false;
};

struct Scenario {
  std::string name;
  Duration duration{};
  uint64_t seed = 1;
  Settings settings;  // with the links' floors, and the regions
  uint64_t first_counter = 1;
  std::vector<Site> sites;
  std::vector<Link> links;  // one for each pair of sites
  Clocks clocks;
  Load load;
  Machines machines;
  std::vector<Fault> faults;
  UtcPlan utc;
  Expect expect;
  std::vector<WidthLimit> limits;
};

// Errors name the file, the line and the remedy.
Result<Scenario> load_scenario(const std::string& path);
Result<Scenario> parse_scenario(std::string_view text, const std::string& file_name);

std::string_view name_of(Action action);  // as `do` spells it
// Whether it takes a clock, a disk or a seat from a server that it hits.
bool takes_state(const Fault& fault);
// Whether it stays within what a healthy cluster must bear: a storm, or a drift within the bound.
bool is_harmless(const Fault& fault, const Settings& settings);
// Whether all that it does is to take routes away, so that the situation tells whom it harms.
inline bool only_cuts(const Fault& fault) {
  return fault.action == Action::isolate || fault.action == Action::cut ||
         fault.action == Action::sever;
}
// Whether it is played by an Obstacle.
inline bool is_partial(Action action) { return action >= Action::sever && action <= Action::cap; }
// What a fault does to the settings as it begins or ends; empty if nothing.
std::function<void(Settings&)> settings_edit(const Fault& fault, const Scenario& scenario,
                                             bool begins);
// That of a `recover` for one scope.
std::optional<ScopeWord> scope_word(const Fault& fault);
// The kinds of scope that are read at all.
inline std::span<const Scope> scopes_read(const Scenario& scenario) {
  return std::span(kScopes).first(scenario.load.scopes ? kScopes.size() : 1);
}
// Whether a site starts with enough servers to be believed.
inline bool gives_time(const Scenario& scenario, SiteIndex site) {
  return scenario.sites[site].servers > 0 && !scenario.sites[site].only_votes;
}
// The scopes in which a site's hosts stamp from the start, and must be answered. 0: none.
PerScope<ScopeId> stamped_scopes(const Scenario& scenario, SiteIndex site);
// How many firings of a fault can be in force together.
uint64_t most_at_once(const Fault& fault, Duration duration);

}  // namespace sc::lab
