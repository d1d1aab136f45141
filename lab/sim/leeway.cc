#include "sim/leeway.h"

#include <algorithm>
#include <functional>
#include <span>
#include <utility>

#include "base/contains.h"
#include "judge/health.h"
#include "time/rates.h"

namespace sc::lab {
namespace {

// The design's figures are written out here, so that a change to the product can't move its limits.
constexpr Duration kCatchUp = 2s;        // of a node that lost its seat or the time
constexpr Duration kListen = 3s;         // for a host to show that frames go on elsewhere
constexpr Duration kWaitForAHost = 60s;  // after a start, before going on by the disks
constexpr Duration kMeasure = 100ms;     // for a server that is back to exchange messages with all
constexpr Duration kSecondOpinion = 1s;
constexpr Duration kLeastAhead = 2400ms;  // the saved horizon, of the newest frame's
constexpr Duration kMostAhead = 5500ms;   // the same, with that frame's hold
constexpr Duration kUnhealthy = 5ms;
constexpr int64_t kFewestHosts = 3;  // that can narrow a span which came from elsewhere
// A step of a server's wall clock is in doubt for 3 s, and then has to reach its disk.
constexpr Duration kStepSaved = 3s + kMostAhead;
constexpr Duration kSilence = 250ms;        // of a server, after its wall clock steps forward
constexpr Duration kWallTolerance = 100ms;  // within which a wall clock bears a host out
constexpr int kFsyncsPerSave = 2;
// One that is under way, then the epoch, the register and the first frame.
constexpr int kSavesToRecover = 4;
// Beyond this, even the quickest of a second's packets is late by more than the drift.
constexpr Duration kHeavyJitter = 10ms;
// Beyond this, chance alone can keep a host from any answer for seconds.
constexpr double kHeavyLoss = 0.2;

size_t majority(size_t members) { return members / 2 + 1; }
size_t half(size_t members) { return (members + 1) / 2; }
size_t nearly_all(size_t members) { return members - members / 8; }

bool loses_time(const Fault& fault, const Settings& settings) {
  return fault.reboot || fault.action == Action::suspend ||
         (fault.action == Action::jump && fault.clock != WhichClock::wall) ||
         (fault.action == Action::drift && std::abs(fault.ppm) > settings.oscillator_ppm);
}

// All of a node's clocks go wrong together, so that it can't notice.
bool is_lie(const Fault& fault, const Settings& settings) {
  return loses_time(fault, settings) && fault.clock == WhichClock::all &&
         (fault.action == Action::jump || fault.action == Action::drift);
}

bool disturbs(const Fault& fault) {
  return fault.action != Action::storm && fault.action != Action::slow_disk &&
         fault.action != Action::bad_disk && fault.action != Action::rotate_keys &&
         (fault.action != Action::jump || fault.clock != WhichClock::wall);
}

// A wall clock goes forward, as the fault begins or as it is undone.
bool steps_forward(const Strike& strike) {
  const Fault& fault = *strike.fault;
  return fault.action == Action::jump && fault.clock == WhichClock::wall &&
         (strike.ended ? fault.lasts && fault.by < 0ns : fault.by > 0ns);
}

// With what jitter adds to the quickest of a few exchanges.
Duration longest_round_trip(const Situation& situation) {
  Duration longest{};
  for (SiteIndex b = 0; b < situation.sites; ++b) {
    for (SiteIndex a = 0; a < b; ++a) {
      const Path& there = situation.path(a, b);
      longest = std::max(longest, there.delay + situation.path(b, a).delay + there.jitter);
    }
  }
  return longest;
}

}  // namespace

Leeway::Leeway(const Scenario& scenario, const std::vector<Node>& nodes,
               const std::vector<NodeId>& seeds)
    : scenario_(&scenario),
      situation_(calm_situation(scenario, nodes)),
      nodes_(nodes.size()),
      sites_(scenario.sites.size(), {.self_reliant = scenario.settings.anchor_sites.empty()}) {
  for (NodeId id = 0; id < nodes.size() && !nodes[id].is_host(); ++id) {
    nodes_[id].seated = nodes_[id].has_time = situation_.nodes[id].member;
    ++servers_;
  }
  for (const NodeId id : seeds) nodes_[id].seed = true;
  survey();
}

void Leeway::on_situation(RunTime now, const Situation& situation) {
  for (NodeId id = 0; id < servers_; ++id) {
    if (situation.nodes[id].member == situation_.nodes[id].member) continue;
    nodes_[id].in_doubt = true;
    if (situation.nodes[id].member) nodes_[id].joined_at = now;
    nodes_[id].seated &= !situation.nodes[id].member;
    // Whoever joins, or was away as another left, has no link to the site's last pins.
    nodes_[id].related &= !situation.nodes[id].member;
    for (NodeId peer = 0; peer < servers_ && !situation.nodes[id].member; ++peer) {
      Standing& other = nodes_[peer];
      if (peer != id && situation.nodes[peer].site == situation.nodes[id].site)
        other.related &= other.present && now - other.sound_since >= kCatchUp;
    }
  }
  situation_ = situation;
  noisy_ = false;
  for (Path& path : situation_.paths) {
    noisy_ |= path.loss < 1 && (path.jitter >= kHeavyJitter || path.loss >= kHeavyLoss);
    if (path.loss >= kHeavyLoss) path.loss = 1;
  }
  survey();
}

// A server that may be no member relays nothing.
void Leeway::survey() {
  std::vector<NodeId> running;
  for (NodeId id = 0; id < servers_; ++id) {
    const NodeSituation& node = situation_.nodes[id];
    if (node.running() && node.member && !nodes_[id].in_doubt) running.push_back(id);
  }
  const std::vector<NodeId> group = largest_connected(situation_, running);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    Standing& node = nodes_[id];
    const bool in_touch = std::ranges::any_of(group, [&](NodeId server) {
      if (id < servers_ && !node.in_doubt) return id == server;
      // A host knows only its seeds, or the servers that were members when it was last in touch.
      const Standing& other = nodes_[server];
      const bool known =
          id < servers_ ||
          (node.restarted ? other.seed : other.joined_at + kCatchUp <= node.informed_at);
      return known && passes(situation_, id, server) && passes(situation_, server, id);
    });
    if (!node.present) node.sound_since = now_;
    if (node.present && !(in_touch && situation_.nodes[id].running())) node.left_at = now_;
    node.present = in_touch && situation_.nodes[id].running();
  }
  unmeasured_ = sites_unmeasured();
}

// Votes can be relayed, but a bound on time needs a link that works both ways, or a chain of such
// links through sites that outvote a liar.
bool Leeway::sites_unmeasured() const {
  const size_t count = sites_.size();
  std::vector<size_t> members(count);
  std::vector<size_t> running(count);
  for (NodeId id = 0; id < servers_; ++id) {
    const NodeSituation& place = situation_.nodes[id];
    members[place.site] += place.member ? 1 : 0;
    running[place.site] += place.member && nodes_[id].present ? 1 : 0;
  }
  const auto reaches_all = [&](SiteIndex from) {
    std::vector<SiteIndex> found{from};
    for (size_t n = 0; n < found.size(); ++n) {
      const SiteIndex via = found[n];
      if (via != from && running[via] < std::min<size_t>(members[via], 2)) continue;
      for (SiteIndex to = 0; to < count; ++to) {
        const bool linked = situation_.path(via, to).loss < 1 && situation_.path(to, via).loss < 1;
        if (linked && running[to] > 0 && !has(found, to)) found.push_back(to);
      }
    }
    return found.size() == count - std::ranges::count(running, 0U);
  };
  for (SiteIndex from = 0; from < count; ++from) {
    if (running[from] > 0 && !reaches_all(from)) return true;
  }
  return false;
}

void Leeway::on_strike(size_t /*number*/, const Strike& strike) {
  const Fault& fault = *strike.fault;
  in_force_ += strike.ended ? -1 : 1;
  if (strike.ended) calm_from_ = std::max(calm_from_, *strike.ended + kGrace + reshaping(strike));
  // Hosts bear on frames only while the servers need their spans.
  const bool hosts_only = fault.target.kind == Target::Kind::hosts && !servers_lack_time();
  if (disturbs(fault) && !hosts_only) disturbed_at_ = strike.ended.value_or(strike.began);
  if (disturbs(fault))
    troubled_until_ = std::max(troubled_until_, strike.began + fault.lasts.value_or(0ns) + kGrace);
  // A region's time may have to cross the longest link to its new sites, and back.
  if (fault.action == Action::regions) region_residue_ = 2 * usual_width();
  for (SiteStanding& site : sites_) site.self_reliant &= fault.action != Action::anchor_sites;
  hosts_declared_gone_ |=
      ends_old_spans(fault.word) && std::ranges::none_of(nodes_, &Standing::has_time);
  // Survivors that don't meet every majority can't know that nobody steered without them.
  if (fault.action == Action::recover && !strike.ended && !enough(&Standing::seated, half)) {
    frames_lost_ = horizon_unknown_ = true;
    listening_until_ = std::max(stopped_at_, started_at_) + kListen;
  }
  horizon_unknown_ |=
      fault.disk != DiskFate::kept && fault.target.kind == Target::Kind::all_servers;
  disk_lost_ |= fault.disk != DiskFate::kept;
  rows_lost_ |= fault.disk == DiskFate::init && fault.target.kind == Target::Kind::all_servers;
  const auto is_server = [&](NodeId id) { return id < servers_; };
  if (fault.action == Action::kill && strike.ended &&
      std::ranges::any_of(strike.targets, is_server))
    started_at_ = *strike.ended;
  if (steps_forward(strike) && silences_a_site_again(strike))
    troubled_until_ = std::max(troubled_until_, now_ + kSilence + kSecondOpinion);
  for (const NodeId id : strike.targets) on_node_struck(strike, nodes_[id]);
}

// A host's grace covers one silence of its servers, but not a second before it can ask again.
bool Leeway::silences_a_site_again(const Strike& strike) const {
  std::vector<int> silent(sites_.size());
  std::vector<int> others(sites_.size());
  for (NodeId id = 0; id < servers_; ++id) {
    const auto [at, by] = nodes_[id].wall_step;
    const bool again =
        has(strike.targets, id) && by > 0ns && now_ < at + kSilence + scenario_->settings.host_poll;
    if (situation_.nodes[id].member) ++(again ? silent : others)[situation_.nodes[id].site];
  }
  for (SiteIndex site = 0; site < sites_.size(); ++site) {
    if (silent[site] > 0 && others[site] < 2) return true;
  }
  return false;
}

// Pins move inward only at the slew rate: after a liar's row has held them apart for as long as it
// went uncaught, and after a site that came or went has changed the geography.
Duration Leeway::reshaping(const Strike& strike) const {
  const Action action = strike.fault->action;
  const double slew = scenario_->settings.slew_ppm / 1e6;
  if (is_lie(*strike.fault, scenario_->settings) &&
      std::ranges::any_of(strike.targets, [&](NodeId id) { return id < servers_; }))
    return scaled(drift_over(strike.fault->lasts.value_or(0ns) + kCatchUp), 1 / slew);
  if (action != Action::add_server && action != Action::remove_server) return 0ns;
  const bool alone = std::ranges::any_of(strike.targets, [&](NodeId id) {
    return scenario_->sites[situation_.nodes[id].site].servers ==
           (action == Action::add_server ? 0 : 1);
  });
  return alone ? scaled(longest_round_trip(situation_) / 2, 1 / slew) : 0ns;
}

void Leeway::on_node_struck(const Strike& strike, Standing& node) {
  const Fault& fault = *strike.fault;
  const bool forgets = fault.reboot || fault.disk != DiskFate::kept;
  const bool timeless = loses_time(fault, scenario_->settings);
  node.seated &= !forgets;
  node.has_time &= !timeless;
  node.may_have_time &= !timeless;
  node.blank |= timeless;
  if (timeless) node.lost_time_at = now_;
  node.lied |= is_lie(fault, scenario_->settings);
  node.beat_floors |= is_lie(fault, scenario_->settings) && (fault.ppm < 0 || fault.by < 0ns);
  node.restarted |= fault.action == Action::kill;
  if (timeless && fault.action == Action::jump) node.jumped += std::chrono::abs(fault.by);
  if (fault.action == Action::jump && fault.clock == WhichClock::wall)
    node.wall_step = {now_,
                      fault.by + (now_ < node.wall_step.at + kStepSaved ? node.wall_step.by : 0ns)};
  if (steps_forward(strike)) node.untested += std::chrono::abs(fault.by);
  if (forgets || timeless) node.sound_since = now_;
  // The wait for an era outlasts takeovers, restarts and one liar, but not the clocks that count
  // it.
  if (forgets || (timeless && fault.target.kind != Target::Kind::liar))
    timeless_since_ = kEndOfTime;
  if (fault.action == Action::bad_disk) node.failing_disks += strike.ended ? -1 : 1;
  if (fault.action == Action::slow_disk && !strike.ended) {
    if (now_ >= node.slow_until) node.slow_save = 0ns;
    node.slow_save = std::max(node.slow_save, kFsyncsPerSave * fault.fsync);
    node.slow_until =
        std::max(node.slow_until, strike.began + fault.lasts.value_or(scenario_->duration) +
                                      kFsyncsPerSave * fault.fsync);
  }
}

// The worst roster has each doubtful member that fails the test, and none that passes.
bool Leeway::enough(const auto& test, size_t (*needed)(size_t)) const {
  size_t members = 0;
  size_t passed = 0;
  for (NodeId id = 0; id < servers_; ++id) {
    const Standing& node = nodes_[id];
    const bool good = node.present && std::invoke(test, node);
    if (node.in_doubt ? good : !situation_.nodes[id].member) continue;
    ++members;
    passed += good ? 1 : 0;
  }
  return passed > 0 && passed >= needed(members);
}

std::string_view Leeway::find_obstacle() {
  const auto any = [](const Standing& /*node*/) { return true; };
  if (std::ranges::any_of(std::span{nodes_}.subspan(servers_), &Standing::present))
    hosts_met_at_ = now_;
  const bool seats_block = enough(&Standing::seated, half);
  std::string_view obstacle;
  if (!enough(any, majority)) {
    obstacle = "no majority is connected";
  } else if (!seats_block && !enough(any, nearly_all)) {
    obstacle = "too few servers can vouch for their disks";
  } else if (!seats_block && hosts_met_at_ < started_at_ && now_ < started_at_ + kWaitForAHost) {
    obstacle = "no host has had the chance to show that the disks are old";
  }
  if (obstacle.empty() && now_ < listening_until_)
    obstacle = "hosts may yet contradict the operator";
  if (!obstacle.empty()) {
    saving_since_ = kEndOfTime;
    unelectable_at_ = now_;
    return obstacle;
  }
  frames_lost_ |= !seats_block;
  // A newcomer's disk is blank too.
  const auto newcomer = [&](const Standing& node) {
    return node.in_doubt || (!node.seated && node.joined_at > -kEndOfTime);
  };
  scopes_unknown_ |=
      horizon_unknown_ || (!seats_block && (disk_lost_ || std::ranges::any_of(nodes_, newcomer)));
  obstacle = wait_for_disks(!enough(&Standing::seated, majority));
  if (!obstacle.empty()) {
    unelectable_at_ = now_;
    return obstacle;
  }
  // Seats don't wait for the time.
  const RunTime electing_since = std::max(unelectable_at_, disturbed_at_);
  for (Standing& node : nodes_)
    node.seated |= node.present && now_ - std::max(electing_since, node.sound_since) >= kCatchUp;
  return wait_for_time();
}

Duration Leeway::save_takes() const {
  const auto quick = [&](const Standing& node) { return node.saves() && now_ >= node.slow_until; };
  Duration longest{};
  for (const Standing& node : nodes_) {
    if (now_ < node.slow_until) longest = std::max(longest, node.slow_save);
  }
  // Half of the seats are needed too, where that many are left.
  const auto quick_seat = [&](const Standing& node) { return node.seated && quick(node); };
  const bool seats = enough(quick_seat, half) || !enough(&Standing::seated, half);
  return longest == 0ns || (seats && enough(quick, majority)) ? 0ns : longest;
}

std::string_view Leeway::wait_for_disks(bool recovering) {
  const bool failing = !enough(&Standing::saves, majority);
  const Duration save = save_takes();
  disks_troubled_ |= failing || save > 0ns;
  // A renewal of the horizon may have to queue behind the saves of a change, or of a takeover.
  const bool queued = (save > 0ns && std::ranges::any_of(nodes_, &Standing::in_doubt)) ||
                      (2 * save > kLeastAhead && now_ - disturbed_at_ < kSavesToRecover * save);
  if (recovering) horizon_ = -kEndOfTime;
  const bool must_save = now_ > horizon_;
  saving_since_ = must_save && !failing ? std::min(saving_since_, now_) : kEndOfTime;
  if (must_save && failing) return "a majority of the disks fail";
  const bool waits = queued || (must_save && now_ - saving_since_ < kSavesToRecover * save);
  return waits ? "slow disks must save first" : "";
}

// All servers lose their time around a step of their wall clocks, and too few hosts are clear of
// it. Nobody can then tell an ordinary correction from one that followed a freeze of those hosts.
void Leeway::allow_for_wall_steps() {
  const auto servers = std::span{nodes_}.first(servers_);
  for (NodeId id = 0; id < servers_; ++id) {
    if (nodes_[id].has_time && situation_.nodes[id].member) return;
  }
  const auto clear = [&](const Standing& host) {
    return host.tells() && (host.untested == 0ns || host.wall_step.at + kGrace < stopped_at_);
  };
  if (std::ranges::count_if(std::span{nodes_}.subspan(servers_), clear) >= kFewestHosts) return;
  Duration step{};
  for (Standing& server : servers) {
    const auto [at, by] = std::exchange(server.wall_step, {});
    if (at + kStepSaved >= stopped_at_) step = std::max(step, std::chrono::abs(by));
  }
  const Duration refuse = scenario_->settings.refuse;
  if (step > std::min(kWallTolerance, refuse)) {
    walls_mislead_ = true;
    walls_misled_at_ = now_;
  }
  if (step > refuse) return;
  residue_ += step;
  shared_residue_ += step;
}

// The operator starts over after any new trouble.
std::string_view Leeway::wait_for_word() {
  const Duration waited = now_ - std::max({unelectable_at_, disturbed_at_, walls_misled_at_});
  walls_mislead_ &= waited < kListen + kSecondOpinion;
  if (!walls_mislead_) return {};
  return waited < kListen ? "the operator has yet to see that time is lost" : kAwaitsWord;
}

std::string_view Leeway::wait_for_time() {
  allow_for_wall_steps();
  const Settings& settings = scenario_->settings;
  const bool gone = std::ranges::none_of(nodes_, &Standing::has_time);
  const bool reachable = std::ranges::any_of(nodes_, &Standing::tells);
  for (Standing& node : nodes_) node.may_have_time |= node.present && reachable;
  // Spans that are past the refusal limit may be steered back, or given up for a new era.
  era_due_ |= gone || (frames_lost_ &&
                       residue_ + drift_over(now_ - stopped_at_ + staleness()) + usual_width() >=
                           settings.refuse);
  if (const auto word = reachable ? wait_for_word() : ""; !word.empty()) return word;
  if (!era_due_) return reachable ? "" : "no node that has the time is in reach";
  timeless_since_ = std::min(timeless_since_, now_);
  if (!gone) timeless_since_ = std::max(timeless_since_, disturbed_at_);
  const Duration wait =
      scaled(settings.refuse, 1.05e6 / (settings.oscillator_ppm + settings.slew_ppm));
  for (Standing& node : nodes_) node.blank = true;
  if (!hosts_declared_gone_ && now_ - timeless_since_ < wait) return "old spans may still be read";
  era_due_ = hosts_declared_gone_ = frames_lost_ = walls_mislead_ = false;
  timeless_since_ = kEndOfTime;
  stopped_at_ = now_;
  // A new era owes the old one nothing.
  const bool anew = std::ranges::none_of(nodes_, &Standing::may_have_time);
  residue_ = shared_residue_ = anew ? 0ns : settings.refuse;
  for (NodeId id = 0; id < servers_; ++id) {
    nodes_[id].has_time |= nodes_[id].present;
    nodes_[id].seated |= nodes_[id].present;
  }
  return {};
}

void Leeway::advance(RunTime now, RunTime last_frame, bool changing) {
  const Duration step = now - std::exchange(now_, now);
  if (!changing && std::ranges::any_of(nodes_, &Standing::in_doubt)) {
    for (Standing& node : nodes_) node.in_doubt = false;
    survey();
  }
  const bool was_lost = frames_lost_;
  obstacle_ = find_obstacle();
  if (!obstacle_.empty() || (frames_lost_ && !was_lost))
    stopped_at_ = std::max(stopped_at_, last_frame);
  for (SiteIndex site = 0; site < sites_.size(); ++site) follow_site(site, last_frame);
  if (!obstacle_.empty() || frames_lost_ || noisy_ || unmeasured_) widening_until_ = now + kGrace;
  if (servers_lack_time()) {
    // Servers wait for a second opinion before they believe one host, which may outlast the grace.
    hosts_asked_until_ = now - kCatchUp + kSecondOpinion;
    widening_until_ = std::max(widening_until_, hosts_asked_until_ + kGrace);
  }
  if (obstacle_.empty()) {
    heal(step);
  } else {
    hindered_at_ = now;
  }
}

void Leeway::Census::add_host(const Standing& host, const SiteStanding& site) {
  hosts += host.tells() ? 1 : 0;
  scope_hosts += host.tells() && host.lost_time_at < site.informed_at ? 1 : 0;
  hosts_lost |= host.blank;
  unstepped_hosts += host.tells() && host.untested == 0ns ? 1 : 0;
  hosts_step = std::max(hosts_step, host.untested);
}

void Leeway::Census::add_server(const Standing& server, bool member, RunTime now) {
  sound += server.tells() && server.related && !server.lied ? 1 : 0;
  lost |= !server.has_time || !server.related;
  members += member ? 1 : 0;
  kept += server.tells() && member ? 1 : 0;
  lies |= server.lied && !server.has_time;
  stepped |= server.wall_step.by > 0ns && now < server.wall_step.at + kStepSaved;
  jumped = std::max(jumped, server.jumped);
}

Leeway::Census Leeway::count(SiteIndex site) {
  Census census;
  bool staffed = false;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const NodeSituation& place = situation_.nodes[id];
    const Standing& node = nodes_[id];
    if (place.site != site) continue;
    if (node.tells() && !node.blank && (place.host || place.member))
      census.informed_at = std::min(census.informed_at, node.informed_at);
    if (place.host) census.add_host(node, sites_[site]);
    if (!place.member && !node.in_doubt) continue;
    census.add_server(node, place.member, now_);
    if (node.in_doubt) continue;
    staffed = true;
    sites_[site].informed_at = std::max(sites_[site].informed_at, node.informed_at);
  }
  if (!staffed) sites_[site].memberless_at = now_;
  return census;
}

void Leeway::follow_liar(const Census& census, SiteStanding& site) {
  if (census.sound < 2) {
    if (census.lies) site.undecided_since = std::min(site.undecided_since, now_);
  } else if (site.undecided_since != kEndOfTime) {
    residue_ += drift_over(now_ - std::exchange(site.undecided_since, kEndOfTime));
    site.self_reliant = false;
  }
}

// A lone server may be the liar, so it can't vouch for the last pins of its peers. A server of
// another site that was away as they ended has no other link to them.
void Leeway::follow_lone_server(const Census& census, SiteIndex site) {
  RunTime& since = sites_[site].alone_since;
  since = census.members >= 2 && census.kept < 2 ? std::min(since, now_) : kEndOfTime;
  for (NodeId id = 0; id < servers_; ++id) {
    Standing& node = nodes_[id];
    const bool missed = node.left_at <= since && since <= node.sound_since + kMeasure;
    if (missed && node.present && now_ - node.sound_since < kCatchUp &&
        situation_.nodes[id].site != site)
      node.related = false;
  }
}

// A site whose servers all lost the time starts from the spans of others. Those may be old, or have
// crossed a link, and a host that is cut off could still hold one as wide.
void Leeway::follow_site(SiteIndex index, RunTime last_frame) {
  const Census census = count(index);
  SiteStanding& site = sites_[index];
  if (census.kept == 0) site.silent_at = now_;
  follow_liar(census, site);
  follow_lone_server(census, index);
  // A lone survivor may be the liar, so its peers can't go by its word alone. Beside a known liar,
  // `follow_liar` has counted what the hosts lose.
  const bool unborne = census.sound < 2 && (!census.lies || census.hosts < kFewestHosts);
  const bool timeless = census.lost && (census.kept == 0 || unborne);
  // A site without members has no scope of its own, and begins one anew when it gets some.
  if (site.memberless_at == now_)
    site.scope_residue = std::max(site.scope_residue, 2 * usual_width());
  site.self_reliant &= census.kept > 0 && !timeless;
  if (!timeless) {
    site.residue_before.reset();
    return;
  }
  if (!site.residue_before) {
    // A frame that was under way may commit yet. Whoever is away misses the site's last pins.
    stopped_at_ = std::max({stopped_at_, last_frame, due_at_});
    for (Standing& node : std::span{nodes_}.first(servers_))
      node.related &= node.present || !node.has_time;
    site.residue_before = residue_;
    site.scope_residue_before = site.scope_residue;
  }
  // With too few of its own hosts to say, a scope starts again at its old width, plus the cluster's
  // before the loss and after it.
  if (census.scope_hosts < kFewestHosts) {
    const Duration cluster = usual_width() + residue_ + drift_over(now_ - site.informed_at);
    site.scope_residue = std::max(site.scope_residue, site.scope_residue_before + 2 * cluster);
  }
  // With neither its rows nor a host, it has to wait until no old span can be read.
  if (census.scope_hosts == 0 && rows_lost_ && frames_lost_)
    site.scope_residue = scenario_->settings.refuse;
  const bool at_home = census.kept > 0 && census.hosts >= kFewestHosts;
  Duration cost =
      drift_over(at_home ? stopped_at_ - std::min(census.informed_at, stopped_at_) : staleness());
  // Few hosts are believed only while the span that the servers carried over a jump is unhealthy.
  if (census.hosts < kFewestHosts) {
    // Hosts that have lost their own time take that span, unless it is unreadable.
    const bool stuck = census.hosts_lost && census.jumped / 2 < scenario_->settings.refuse;
    cost += longest_round_trip(situation_) +
            (stuck ? census.jumped / 2 : std::min(census.jumped / 2, kUnhealthy));
  }
  // If all walls stepped, the hosts may have been frozen together with the lone survivor.
  if (census.kept > 0 && census.stepped && census.unstepped_hosts < kFewestHosts &&
      census.hosts_step <= scenario_->settings.refuse)
    cost += census.hosts_step / 2;
  residue_ = std::max(residue_, *site.residue_before + cost);
}

void Leeway::heal(Duration step) {
  due_at_ = now_;
  if (enough(&Standing::saves, majority) && (now_ <= horizon_ || now_ - hindered_at_ >= kGrace))
    horizon_ = now_ + std::max(kLeastAhead - save_takes(), kLeastAhead / 10);
  for (Standing& node : nodes_) {
    const Duration calm = node.present ? std::min(unhindered_for(), now_ - node.sound_since) : 0ns;
    node.has_time |= calm >= kCatchUp;
    node.related |= calm >= kCatchUp;
    if (node.present && now_ > std::max(widening_until_, node.sound_since + kGrace)) {
      node.informed_at = now_;
      node.blank = node.restarted = false;
      node.jumped = 0ns;
      if (!may_not_sync(node) && now_ > node.wall_step.at + kGrace) node.untested = 0ns;
    }
  }
  if (frames_lost_ && enough(&Standing::seated, majority)) {
    // Lost frames count as steered up to the saved horizon.
    const Duration outage = now_ + kGrace - stopped_at_;
    const Duration cost =
        drift_over(staleness() +
                   (disks_troubled_ || horizon_unknown_ ? outage : std::min(outage, kMostAhead)));
    // Servers that get no credit for the gap stay as far apart as they drifted, and a host covers
    // two.
    const Duration apart =
        horizon_unknown_ ? scaled(outage, scenario_->settings.oscillator_ppm / 1e6) : 0ns;
    residue_ += cost + apart;
    shared_residue_ += cost + apart;
    frames_lost_ = horizon_unknown_ = false;
  }
  if (now_ <= widening_until_) return;
  // An anchor that runs apart from its peers has only what the slew leaves over.
  const Settings& settings = scenario_->settings;
  const double spare_ppm = std::max(1.0 * settings.slew_ppm - settings.oscillator_ppm, 0.0);
  const auto fade = [&](Duration& residue) {
    residue = std::max(residue - scaled(step, spare_ppm / 1e6), 0ns);
  };
  fade(residue_);
  fade(region_residue_);
  fade(shared_residue_);
  for (SiteStanding& site : sites_) fade(site.scope_residue);
}

bool Leeway::servers_lack_time() const {
  return std::ranges::none_of(std::span{nodes_}.first(servers_), &Standing::tells);
}

Duration Leeway::due_for() const { return std::min(unhindered_for(), now_ - hosts_asked_until_); }

Duration Leeway::drift_over(Duration time) const {
  const Settings& settings = scenario_->settings;
  return scaled(time, drift_bound_ppm(settings.oscillator_ppm, settings.slew_ppm) / 1e6);
}

Duration Leeway::staleness() const {
  Duration most{};
  for (const Standing& node : nodes_) {
    if (node.has_time && !node.blank) most = std::max(most, stopped_at_ - node.informed_at);
  }
  return most;
}

bool Leeway::calm() const {
  return in_force_ == 0 && now_ >= calm_from_ && undecided_since() == kEndOfTime;
}

RunTime Leeway::undecided_since() const {
  return std::ranges::min_element(sites_, {}, &SiteStanding::undecided_since)->undecided_since;
}

RunTime Leeway::undecided_in_reach_since() const {
  std::optional<RunTime> latest;
  for (const SiteStanding& site : sites_) {
    if (site.silent_at < now_) latest = std::max(latest, {site.undecided_since});
  }
  return latest.value_or(kEndOfTime);
}

// Other sites' servers are no help in these scopes.
RunTime Leeway::informed_at_home(NodeId host) const {
  const SiteStanding& site = sites_[situation_.nodes[host].site];
  return std::min({nodes_[host].informed_at, site.informed_at, site.undecided_since});
}

// A host can't tell a wrong floor from its own slow clock, and goes without.
Duration Leeway::doubted_floor(NodeId host) const {
  if (!nodes_[host].beat_floors) return 0ns;
  const SiteId home = id_of(scenario_->sites[situation_.nodes[host].site].name);
  Duration highest{};
  for (const Site& site : scenario_->sites)
    highest = std::max(highest, scenario_->settings.floor(home, id_of(site.name)));
  return highest;
}

Duration Leeway::of(NodeId host, Scope scope) const {
  const Standing& node = nodes_[host];
  const SiteStanding& site = sites_[situation_.nodes[host].site];
  const bool memberless = site.informed_at <= site.memberless_at + kGrace;
  const bool homeless = memberless || site.informed_at <= node.lost_time_at;
  if (node.blank || (homeless && scope != Scope::cluster)) return scenario_->settings.refuse;
  const Duration residue = (site.self_reliant ? shared_residue_ : residue_) +
                           (may_not_sync(node) ? node.untested / 2 : 0ns);
  // Between two servers that disagree, a host has only its own clock to go by.
  const bool away = now_ <= site.silent_at + kGrace;
  RunTime informed_at =
      std::min(node.informed_at, memberless ? undecided_since() : site.undecided_since);
  if (away) informed_at = std::min(informed_at, undecided_in_reach_since());
  if (scope == Scope::cluster)
    return residue + drift_over(now_ - informed_at) + (away ? doubted_floor(host) : 0ns);
  // A scope that is not on the disks waits for old spans, since a lost frame may have begun it.
  const bool begins =
      site.memberless_at > -kEndOfTime || (scope == Scope::region && region_residue_ > 0ns);
  if (scopes_unknown_ && begins) return scenario_->settings.refuse;
  return residue + site.scope_residue + (scope == Scope::region ? region_residue_ : 0ns) +
         drift_over(now_ - informed_at_home(host));
}

}  // namespace sc::lab
