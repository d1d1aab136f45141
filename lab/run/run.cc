#include "run/run.h"

#include <algorithm>
#include <numeric>

#include "platform/os/signals.h"
#include "protocol/sync/messages.h"
#include "run/census.h"
#include "run/costs.h"
#include "run/crowd.h"
#include "run/lan.h"
#include "run/real_stage.h"
#include "run/true_clock.h"
#include "run/veth.h"

namespace sc::lab {
namespace {

constexpr Duration kTurn = 5ms;
constexpr Duration kHurriedTurn = 200us;  // while a new process's sockets await their rule
constexpr Duration kJudgeLag = 100ms;     // by which it has closed the second before
constexpr Duration kPatience = 30s;       // of the start-up, for any step forward
constexpr size_t kHostsPerWave = 100;
constexpr Duration kBetweenWaves = 30ms;

std::vector<NodeId> ids_from(NodeId first, NodeId end) {
  std::vector<NodeId> ids(end - first);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

// The parts whose making can fail.
struct Equipment {
  SoftwareClocks clocks;
  std::unique_ptr<Relay> relay;
  Disks disks;
  EventLog events;
  std::unique_ptr<Stampers> stampers;
};

Result<Equipment> equip(const Testbed& testbed, Crew& crew) {
  if (const size_t needed = Stampers::mappings(testbed); needed > spare_mappings()) {
    return fail(
        "one process can map {} pages here (vm.max_map_count), and the hosts' scopes need {}; "
        "use --scale, or `sim`",
        spare_mappings(), needed);
  }
  auto clocks = testbed.make_clocks();
  if (!clocks) return tl::unexpected(clocks.error());
  auto relay = Relay::open(calm_situation(testbed.scenario(), testbed.nodes()),
                           testbed.scenario().seed, testbed.placement());
  if (!relay) return tl::unexpected(relay.error());
  auto disks = testbed.lay_out((*relay)->addresses(), *clocks, crew).and_then([&] {
    return Disks::open(testbed, sibling_program("spanclock-lab-disk.so"));
  });
  if (!disks) return tl::unexpected(disks.error());
  if (testbed.lans() == Lans::endpoints) TRY(link_lan_shim(testbed.workspace()));
  auto events = EventLog::open(testbed);
  if (!events) return tl::unexpected(events.error());
  return Stampers::open(testbed).map([&](std::unique_ptr<Stampers>&& stampers) {
    return Equipment{std::move(*clocks), std::move(*relay), std::move(*disks), std::move(*events),
                     std::move(stampers)};
  });
}

uint32_t hosts_per_process(const Testbed& testbed, const RunOptions& options) {
  if (options.hosts_per_process != 0) return options.hosts_per_process;
  if (testbed.lans() == Lans::endpoints) return 1;
  return fitting_hosts_per_process(testbed.hosts(), testbed.placement().cores_beside_demands());
}

// A relay that is short of CPU adds milliseconds to every round trip, so large runs do without it.
Result<Lans> choose_lans(const Scenario& scenario, const RunOptions& options) {
  constexpr size_t kMostRelayedHosts = 1999;
  if (options.crowd || !relays_a_lan(scenario, Lans::relay)) return Lans::relay;
  auto obstacle = obstacle_to_endpoints(scenario);
  if (options.hosts_per_process > 1) obstacle = "the delays of agents that share a process";
  if (obstacle && options.lans == Lans::endpoints)
    return fail("only the relay can play {}; leave out --lans", *obstacle);
  size_t hosts = 0;
  for (const Site& site : scenario.sites) hosts += site.hosts;
  const bool suit =
      hosts > kMostRelayedHosts && !obstacle &&
      (options.hosts_per_process == 1 || fitting_hosts_per_process(hosts, usable_cores()) == 1);
  return options.lans.value_or(suit ? Lans::endpoints : Lans::relay);
}

Result<> check_playable(const Fault& fault, const Scenario& scenario) {
  const std::string it =
      fmt::format("the {} at {:g} s", name_of(fault.action), to_seconds(fault.at));
  if (fault.action == Action::freeze || fault.from != Peers::all || fault.only_site ||
      fault.names_time || fault.replays != 0)
    return fail("only `sim` can play {}", it);
  for (SiteIndex site = 0; site < scenario.sites.size(); ++site) {
    if (has_relayed_lan(scenario.sites[site]) || !needs_relayed_lan(fault, site, scenario))
      continue;
    return fail(
        "{} needs the relay, which the quick network of site {} bypasses; use `sim`, or give "
        "that site a lan_delay_ms of {:g} or more",
        it, scenario.sites[site].name, to_ms(kQuickestRelayedLan));
  }
  return {};
}

class Run : private Audience {
 public:
  Run(const Testbed& testbed, Crew& crew, Equipment&& equipment, const Signals& signals,
      const RunOptions& options, Spectator& spectator)
      : testbed_(testbed),
        signals_(signals),
        spectator_(spectator),
        notes_(options.notes),
        hosts_per_process_(hosts_per_process(testbed, options)),
        judge_(testbed.scenario(), testbed.nodes()),
        own_(std::move(equipment)),
        fleet_(testbed, own_.disks, crew, hosts_per_process_),
        firewall_(testbed, fleet_, crew),
        storm_(testbed, own_.relay->addresses()),
        administrator_(testbed, own_.relay->addresses(), judge_),
        stage_({testbed, own_.clocks, *own_.relay, firewall_, own_.disks, fleet_, storm_,
                own_.events, administrator_, judge_}),
        director_(testbed.scenario(), testbed.nodes(), stage_, *this) {}

  Result<Report> perform() {
    return start_up().and_then([this] { return begin(); }).and_then([this] {
      spectator_.on_begin(testbed_, *own_.stampers);
      const Result<> played = play();
      spectator_.on_end();
      return played.map([this] { return finish(); });
    });
  }

 private:
  RunTime now() const { return true_now() - origin_; }

  void on_situation(RunTime at, const Situation& situation) override {
    judge_.on_situation(at, situation);
    own_.stampers->set(situation);
  }
  void on_strike(size_t number, const Strike& strike) override {
    judge_.on_strike(number, strike);
    spectator_.on_strike(strike);
  }

  // Sleeps for `longest` at most, and then does what no timetable covers.
  Result<> take_turn(Duration longest) {
    const Duration turn = firewall_.settled() ? kTurn : kHurriedTurn;
    if (wait_readable(signals_.fd(), std::clamp(longest, 0ns, turn))) return fail("interrupted");
    for (std::string& death : fleet_.reap()) {
      if (!census_) return tl::unexpected(death);
      judge_.on_failure(std::move(death));
    }
    follow_events();
    if (const auto members = administrator_.take_recovered())
      director_.on_recovered(now(), *members);
    return stage_.catch_up();
  }

  // Events wait until the measured time has begun, since their times count from then.
  void follow_events() {
    std::ranges::move(own_.events.read(), std::back_inserter(unjudged_));
    if (!census_) return;
    for (const LoggedEvent& logged : std::exchange(unjudged_, {})) {
      judge_.on_event(logged.server, logged.at - origin_, logged.event);
      spectator_.on_event(testbed_.node(logged.server), logged.at - origin_, logged.event);
    }
  }

  // `lacking` names what is still missing, or nothing.
  Result<> await(const std::function<std::string()>& lacking) {
    std::string last;
    Duration since{};
    for (std::string what; !(what = lacking()).empty(); last = what) {
      if (what != last) since = true_now();
      if (true_now() - since > kPatience) {
        return fail("gave up after {} s, because {}; --keep FOLDER saves the logs",
                    to_seconds(kPatience), what);
      }
      spectator_.on_start_up(what);
      if (auto turned = take_turn(kTurn); !turned) return turned;
    }
    return {};
  }

  Result<> start_nodes(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) stage_.start(id, DiskFate::kept, false);
    return take_turn(0ns);
  }

  // This machine stands in for every site's network. Thousands of cold hosts at once would swamp
  // it, and the measured time would begin with servers that had slowed their hosts down.
  Result<> start_hosts() {
    const auto waves = static_cast<NodeId>((testbed_.hosts() + kHostsPerWave - 1) / kHostsPerWave);
    Result<> done;
    for (NodeId wave = 0; done && wave < waves; ++wave) {
      for (const Duration due = true_now() + kBetweenWaves; done && wave > 0 && true_now() < due;)
        done = take_turn(due - true_now());
      std::vector<NodeId> hosts;  // from all sites alike
      for (NodeId host = testbed_.first_host() + wave; host < testbed_.end(); host += waves)
        hosts.push_back(host);
      if (done) done = start_nodes(hosts);
    }
    return done;
  }

  Result<> start_up() {
    if (testbed_.hosts() < testbed_.all_hosts()) {
      auto crowd = Crowd::open(testbed_, own_.relay->addresses());
      if (!crowd) return tl::unexpected(crowd.error());
      crowd_ = std::move(*crowd);
    }
    stage_.set_network(director_.situation());
    std::vector<NodeId> founders = ids_from(0, testbed_.first_host());
    std::erase_if(founders, [&](NodeId id) { return testbed_.node(id).role == Node::Role::spare; });
    Result<> done = fleet_.start_keepers().and_then([&] { return start_nodes(founders); });
    if (done) {
      done = await([this] { return administrator_.found() ? "" : "no era has begun yet"; });
    }
    if (done) done = start_hosts();
    if (done && crowd_) done = crowd_->start();
    if (done) done = await([this] { return unready(); });
    // A large crowd's start fills this machine, and so does one on slow networks. Servers then
    // slow their hosts, which hear that it is over only when they next ask.
    if (testbed_.placement().divided() &&
        (crowd_ || relays_a_lan(testbed_.scenario(), Lans::relay))) {
      for (const Duration due = true_now() + 3 * kLongestSilence; done && true_now() < due;)
        done = take_turn(due - true_now());
    }
    return done;
  }

  std::string unready() {
    if (const size_t hosts = crowd_ ? crowd_->unready() : 0; hosts > 0)
      return fmt::format("{} hosts lack a reading", hosts);
    if (const auto host = own_.stampers->first_unready()) {
      return fmt::format("{} lacks a reading in one of its scopes ({})", testbed_.node(*host).name,
                         state_of(testbed_, *host));
    }
    return firewall_.settled() ? "" : "a node has opened no socket yet";
  }

  Result<> begin() {
    auto census = own_.disks.take_copies().and_then([&] { return Census::open(testbed_, judge_); });
    if (!census) return tl::unexpected(census.error());
    census_ = std::move(*census);
    own_.relay->forget_excess();
    at_origin_ = meters();
    origin_ = true_now();
    if (auto started = own_.stampers->start(judge_, origin_); !started) return started;
    if (crowd_) crowd_->begin(judge_, origin_);
    census_->start(origin_);
    administrator_.start();
    return {};
  }

  Result<> play() {
    const RunTime end = testbed_.scenario().duration;
    for (RunTime next_second = 1s; now() < end;) {
      if (director_.next_due() <= now()) director_.advance(now());
      if (now() >= next_second + kJudgeLag) {
        spectator_.on_second(next_second, judge_);
        next_second += 1s;
      }
      auto turned = stage_.catch_up().and_then(
          [&] { return take_turn(std::min(director_.next_due(), end) - now()); });
      if (!turned) return turned;
    }
    return {};
  }

  Meters meters() const {
    return {fleet_.cpu_times(), own_.disks.fsyncs(), own_.relay->counts(),
            MachineTimes::now(testbed_.placement())};
  }

  Report finish() {
    Usage usage{.before = at_origin_,
                .stampers = own_.stampers->stop(),
                .after = meters(),
                .storm = storm_.stop(),
                .host_hop = census_->stop()};
    if (crowd_) crowd_->stop(usage);
    if (const uint64_t early = usage.stampers.early_waits)
      judge_.on_failure(fmt::format("{} commit waits left a queue before they were past", early));
    for (NodeId host = testbed_.first_host(); host < testbed_.end(); ++host) {
      spanclock_doubt doubt{};
      spanclock_doubtful(own_.stampers->clock_of(host), &doubt);
      if (doubt.count > 0) judge_.on_doubt_reported(host);
    }
    // Faults that last to the very end are undone, so that a steerer can say who the members are.
    director_.advance(testbed_.scenario().duration);
    if (auto done = stage_.catch_up(); !done) judge_.on_failure(done.error());
    follow_events();

    RunFacts facts{.runner = "run", .processes = fleet_.processes(), .notes = notes_};
    facts.members = administrator_.final_members();
    facts.notes.push_back(
        describe_processes(crowd_ ? 0 : hosts_per_process_, testbed_.placement()));
    if (testbed_.lans() == Lans::endpoints)
      facts.notes.emplace_back("packets within a site were delayed by their receivers");
    if (census_->hosts_per_sample() > 1) {
      facts.notes.push_back(fmt::format("requests were counted on one host in {}, and scaled up",
                                        census_->hosts_per_sample()));
    }
    if (const uint64_t lines = own_.events.unreadable_lines()) {
      facts.notes.push_back(fmt::format("{} lines of the servers' events were unreadable", lines));
    }
    add_usage(usage, testbed_.scenario(), facts);
    return judge_.finish(facts);
  }

  const Testbed& testbed_;
  const Signals& signals_;
  Spectator& spectator_;
  std::vector<std::string> notes_;
  uint32_t hosts_per_process_;
  Judge judge_;
  Equipment own_;
  Fleet fleet_;
  Firewall firewall_;
  Storm storm_;
  Administrator administrator_;
  RealStage stage_;
  Director director_;
  std::unique_ptr<Crowd> crowd_;
  std::unique_ptr<Census> census_;  // from the beginning of the measured time
  std::vector<LoggedEvent> unjudged_;
  Duration origin_{};
  Meters at_origin_;
};

}  // namespace

Result<Report> run_scenario(const Scenario& scenario, const RunOptions& options,
                            const Workspace& workspace, Spectator& spectator) {
  const Signals signals{SIGINT, SIGTERM, SIGHUP};
  raise_file_limit();
  for (const Fault& fault : scenario.faults) TRY(check_playable(fault, scenario));
  if (const auto obstacle = options.crowd ? Crowd::obstacle(scenario) : std::nullopt)
    return fail("--crowd can't play {}", *obstacle);
  RunOptions settled = options;
  settled.lans = TRY(choose_lans(scenario, options));
  const Testbed testbed(scenario, workspace, settled);
  if (const size_t needed = size_t{2} * testbed.first_host() * options.server_cores;
      needed > testbed.placement().cores()) {
    return fail("--server-cores {} needs {} cores, half of them for the servers, and there are {}",
                options.server_cores, needed, testbed.placement().cores());
  }
  if (auto entered = testbed.by_xdp() ? enter_own_network() : Result<>{}; !entered)
    return tl::unexpected(entered.error());
  spectator.on_plan(testbed);
  Crew crew(std::min(testbed.placement().cores_for(Work::agents), 16U));
  testbed.placement().enter(Work::lab);
  return equip(testbed, crew).and_then([&](Equipment&& equipment) {
    return Run(testbed, crew, std::move(equipment), signals, options, spectator).perform();
  });
}

}  // namespace sc::lab
