#include "scenario/director.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "common/base/vectors.h"
#include "scenario/fault_keys.h"
#include "scenario/targets.h"

namespace sc::lab {
namespace {

constexpr Duration kRetryAfter = 10ms;  // while a fault waits for a steerer or an anchor
constexpr Duration kFlipEvery = 50ms;
constexpr Duration kMeanBetweenFlips = 3s;  // of one clock

// What the faults in force ask of one node, beyond its NodeSituation.
struct Orders {
  bool paused = false;
  std::optional<double> drift_ppm;
  double storm = 0;
  uint32_t replays = 0;
  std::optional<Duration> fsync;
};

// What a node comes back with, gathered over all the kills that kept it down.
struct Comeback {
  DiskFate disk = DiskFate::kept;
  bool reboot = false;
};

struct State {
  Situation situation;
  std::vector<Orders> orders;
};

// Without `for_s`, these are over as soon as they are done.
bool is_momentary(Action action) {
  return action == Action::jump || action == Action::transfer || action == Action::rotate_keys ||
         action == Action::recover || action == Action::raise_level;
}

void impose_on_link(const Fault& fault, Situation& situation) {
  for (size_t way = 0; way < 2; ++way) {
    Path& path = situation.path(fault.between[way], fault.between[1 - way]);
    if (fault.action == Action::cut && (way == 0 || !fault.one_way)) path.loss = 1;
    if (fault.delay) path.delay = (*fault.delay)[way];
    path.jitter = fault.jitter.value_or(path.jitter);
    path.loss = fault.loss.value_or(path.loss);
  }
}

}  // namespace

// After each change it derives the wanted state afresh from the strikes in force, and tells the
// stage the difference. Overlapping faults then need no special cases.
class Director::Play {
 public:
  Play(const Scenario& scenario, const std::vector<Node>& nodes, Stage& stage, Audience& audience)
      : scenario_(scenario),
        nodes_(nodes),
        stage_(stage),
        audience_(audience),
        targets_random_(random_for(scenario.seed, "targets")),
        obstacles_random_(random_for(scenario.seed, "obstacles")),
        flips_random_(random_for(scenario.seed, "flips")),
        calm_(calm_situation(scenario, nodes)),
        state_{calm_, std::vector<Orders>(nodes.size())},
        comebacks_(nodes.size()),
        given_up_(nodes.size()) {
    for (size_t i = 0; i < scenario.faults.size(); ++i) plan(scenario.faults[i].at, Step::fire, i);
    for (const Node& node : nodes) own_drift_.push_back(node.drift_ppm);
    if (scenario.clocks.pattern == DriftPattern::flip) plan(0s, Step::flip, 0);
  }

  RunTime next_due() const { return agenda_.empty() ? kEndOfTime : agenda_.begin()->due; }
  const Situation& situation() const { return state_.situation; }

  void advance(RunTime now) {
    while (next_due() <= now) {
      const Job job = agenda_.extract(agenda_.begin()).value();
      const size_t index = job.index;
      if (job.step == Step::undo) undo(index, now);
      if (job.step == Step::fire) plan_repeat(index, job.due);
      if (job.step == Step::fire || job.step == Step::retry) fire(index, job.due, now);
      if (job.step == Step::flip) flip(job.due);
    }
  }

  void on_recovered(RunTime now, const std::vector<NodeId>& members) {
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      const bool gone = state_.situation.nodes[id].member && !has(members, id);
      if (gone || (given_up_[id] && has(members, id))) set_given_up(id, gone);
    }
    audience_.on_situation(now, state_.situation);
  }

 private:
  enum class Step : uint8_t { undo, retry, fire, flip };  // the order within one instant
  struct Job {
    RunTime due;
    Step step;
    size_t index;  // of the fault, or of the strike to undo
    auto operator<=>(const Job&) const = default;
  };

  void plan(RunTime due, Step step, size_t index) {
    if (due <= scenario_.duration) agenda_.insert({due, step, index});
  }

  void plan_repeat(size_t index, RunTime due) {
    const Fault& fault = scenario_.faults[index];
    if (fault.every && due + *fault.every <= fault.until && due + *fault.every < scenario_.duration)
      plan(due + *fault.every, Step::fire, index);
  }

  // Nothing while it must wait for its target.
  std::optional<Strike> aim(const Fault& fault, RunTime now) {
    const Situation& situation = state_.situation;
    Random& random = is_partial(fault.action) ? obstacles_random_ : targets_random_;
    const auto targets = fault.action == Action::add_server
                             ? free_spare(fault.site)
                             : choose_targets(fault, situation, stage_, random, liars_);
    if (!targets) return std::nullopt;
    Strike strike{&fault, now, {}, *targets, describe(fault, *targets)};
    std::optional<std::vector<NodeId>> peers;
    if (fault.peers) {
      peers = choose_peers(*fault.peers, *targets, situation, stage_, random, liars_);
      if (!peers) return std::nullopt;
      strike.text += fmt::format(", peers {}{}", to_text(*fault.peers, scenario_), listed(*peers));
    }
    if (is_partial(fault.action))
      strike.obstacle = std::make_shared<Obstacle>(fault, *targets, std::move(peers), random());
    return strike;
  }

  void fire(size_t index, RunTime due, RunTime now) {
    const Fault& fault = scenario_.faults[index];
    std::optional<Strike> aimed = aim(fault, now);
    if (!aimed) {
      if (now + kRetryAfter <= fault.until) plan(now + kRetryAfter, Step::retry, index);
      return;
    }
    const size_t number = strikes_++;
    const Strike& strike = in_force_[number] = std::move(*aimed);
    for (const NodeId id : strike.targets) remember(fault, id);
    audience_.on_strike(number, strike);
    if (fault.action == Action::recover && fault.word == Word::none && !fault.scope)
      give_up_the_dead();
    State wanted = derive();
    audience_.on_situation(now, wanted.situation);
    reconcile(std::move(wanted));
    act(strike, true);
    if (fault.lasts) plan(due + *fault.lasts, Step::undo, number);
    if (!fault.lasts && is_momentary(fault.action)) undo(number, now);
  }

  void undo(size_t number, RunTime now) {
    Strike strike = std::move(in_force_.extract(number).mapped());
    if (strike.fault->lasts) act(strike, false);
    reconcile(derive());
    strike.ended = now;
    audience_.on_situation(now, state_.situation);
    audience_.on_strike(number, strike);
  }

  std::optional<std::vector<NodeId>> free_spare(SiteIndex site) const {
    for (NodeId id = 0; id < nodes_.size() && !nodes_[id].is_host(); ++id) {
      if (nodes_[id].role == Node::Role::spare && nodes_[id].site == site && !is_added(id))
        return std::vector{id};
    }
    return std::nullopt;
  }

  bool is_added(NodeId spare) const {
    return std::ranges::any_of(in_force_, [&](const auto& entry) {
      return entry.second.fault->action == Action::add_server && entry.second.targets[0] == spare;
    });
  }

  // The cluster makes this change by itself, so the stage is not asked for it.
  void set_given_up(NodeId id, bool given_up) {
    given_up_[id] = given_up;
    state_.situation.nodes[id].member = !given_up;
  }

  void give_up_the_dead() {
    std::vector<NodeId> dead;
    size_t alive = 0;
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      const NodeSituation& node = state_.situation.nodes[id];
      if (node.member && !node.up) dead.push_back(id);
      if (node.member && node.up) ++alive;
    }
    if (alive == 0 || alive > dead.size()) return;
    for (const NodeId id : dead) set_given_up(id, true);
  }

  // What outlasts the strike.
  void remember(const Fault& fault, NodeId id) {
    Comeback& comeback = comebacks_[id];
    if (fault.action == Action::add_server) given_up_[id] = false;
    if (fault.action == Action::add_server && !std::exchange(calm_.nodes[id].up, true))
      comeback.disk = DiskFate::empty;
    if (fault.action != Action::kill) return;
    if (fault.disk != DiskFate::kept && !nodes_[id].is_host()) comeback.disk = fault.disk;
    comeback.reboot |= fault.reboot;
  }

  State derive() const {
    State state{calm_, std::vector<Orders>(nodes_.size())};
    uint64_t bit = 1;
    for (const auto& [number, strike] : in_force_) {
      const Fault& fault = *strike.fault;
      if (fault.action == Action::link) impose_on_link(fault, state.situation);
      if (fault.action == Action::regions) state.situation.regions = fault.regions;
      if (strike.obstacle) state.situation.obstacles.push_back(strike.obstacle);
      if (fault.action == Action::lag)
        state.situation.lags.push_back({strike.targets, fault.lag, fault.jitter.value_or(0ns)});
      for (const NodeId id : strike.targets)
        impose(strike, bit, state.situation.nodes[id], state.orders[id]);
      if (fault.from == Peers::servers) state.situation.spares_hosts |= bit;
      if (fault.from == Peers::hosts) state.situation.spares_servers |= bit;
      if (fault.action == Action::isolate) bit = std::rotl(bit, 1);
    }
    for (const auto& [number, strike] : in_force_) {  // a cut outranks any change of the link
      if (strike.fault->action == Action::cut) impose_on_link(*strike.fault, state.situation);
    }
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      NodeSituation& node = state.situation.nodes[id];
      node.member &= !given_up_[id];
      node.powered = node.up || !comebacks_[id].reboot;
    }
    return state;
  }

  void impose(const Strike& strike, uint64_t bit, NodeSituation& node, Orders& orders) const {
    const Fault& fault = *strike.fault;
    if (fault.action == Action::jump && fault.clock == WhichClock::wall) {
      if (fault.by > 0ns || fault.lasts) node.wall_step += std::chrono::abs(fault.by);
      return;
    }
    node.targeted |= !only_cuts(fault) && !is_harmless(fault, scenario_.settings);
    switch (fault.action) {
      case Action::kill:
        node.up = false;
        node.bent |= fault.reboot;
        break;
      case Action::pause:
        node.frozen = orders.paused = true;
        break;
      case Action::suspend:
        node.frozen = node.bent = true;
        break;
      case Action::freeze:
        node.frozen = node.bent = true;
        node.wild |= !node.host;  // its own span is wrong, though it must not give that out
        break;
      case Action::isolate:
        node.isolated |= bit;
        if (fault.direction != Direction::out) node.deaf |= bit;
        if (fault.direction != Direction::in) node.mute |= bit;
        break;
      case Action::jump:
        node.bent = true;
        node.wild |= fault.clock == WhichClock::all;
        break;
      case Action::drift:
        orders.drift_ppm = fault.ppm;
        if (std::abs(fault.ppm) > scenario_.settings.oscillator_ppm) node.bent = node.wild = true;
        break;
      case Action::storm:
        orders.replays += fault.replays;
        orders.storm += fault.requests_per_s / static_cast<double>(strike.targets.size());
        break;
      case Action::slow_disk:
        orders.fsync = fault.fsync;
        break;
      case Action::add_server:
      case Action::remove_server:
        node.member = fault.action == Action::add_server;
        break;
      default:
        break;
    }
  }

  void reconcile(State wanted) {
    const State old = std::exchange(state_, std::move(wanted));
    bool network_changed = old.situation.paths != state_.situation.paths ||
                           old.situation.lags != state_.situation.lags ||
                           old.situation.obstacles != state_.situation.obstacles ||
                           old.situation.spares_hosts != state_.situation.spares_hosts ||
                           old.situation.spares_servers != state_.situation.spares_servers;
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      const NodeSituation& was = old.situation.nodes[id];
      const NodeSituation& is = state_.situation.nodes[id];
      network_changed |=
          std::tie(was.isolated, was.deaf, was.mute) != std::tie(is.isolated, is.deaf, is.mute);
    }
    if (network_changed) stage_.set_network(state_.situation);
    for (NodeId id = 0; id < nodes_.size(); ++id)
      reconcile_node(id, old.situation.nodes[id], old.orders[id]);
  }

  void reconcile_node(NodeId id, const NodeSituation& was, const Orders& old) {
    const NodeSituation& is = state_.situation.nodes[id];
    const Orders& orders = state_.orders[id];
    if (was.up && !is.up) stage_.kill(id);
    if (orders.drift_ppm != old.drift_ppm)
      stage_.set_drift(id, orders.drift_ppm.value_or(own_drift_[id]));
    if (orders.replays != old.replays) stage_.set_replays(id, orders.replays);
    if (orders.storm != old.storm) stage_.set_storm(id, orders.storm);
    if (orders.fsync != old.fsync) stage_.set_fsync(id, orders.fsync);
    if (!was.up && is.up) {
      const Comeback comeback = std::exchange(comebacks_[id], {});
      stage_.start(id, comeback.disk, comeback.reboot);
    }
    if (is.up && orders.paused != (was.up && old.paused)) stage_.set_paused(id, orders.paused);
    if (is.member != was.member) stage_.set_member(id, is.member);
  }

  // The part of a fault that is a deed rather than a state.
  void act(const Strike& strike, bool begins) {
    const Fault& fault = *strike.fault;
    const bool extra = fault.action >= Action::suspend;
    if (extra && !needs_target(fault.action)) stage_.apply_extra(fault, std::nullopt, begins);
    for (const NodeId id : strike.targets) {
      if (extra) stage_.apply_extra(fault, id, begins);
      if (fault.action == Action::jump) stage_.jump(id, fault.clock, begins ? fault.by : -fault.by);
    }
  }

  void flip(RunTime due) {
    const double expected =
        static_cast<double>(nodes_.size()) * to_seconds(kFlipEvery) / to_seconds(kMeanBetweenFlips);
    for (auto left = static_cast<uint64_t>(expected + flips_random_.fraction()); left > 0; --left) {
      const auto id = static_cast<NodeId>(flips_random_.below(nodes_.size()));
      own_drift_[id] = -own_drift_[id];
      if (!state_.orders[id].drift_ppm) stage_.set_drift(id, own_drift_[id]);
    }
    plan(due + kFlipEvery, Step::flip, 0);
  }

  std::string describe(const Fault& fault, const std::vector<NodeId>& targets) const {
    std::string text(name_of(fault.action));
    if (needs_target(fault.action)) text += fmt::format(" {}", to_text(fault.target, scenario_));
    if (fault.action == Action::cut || fault.action == Action::link) {
      text += fmt::format(" {} {} {}", scenario_.sites[fault.between[0]].name,
                          fault.one_way ? "to" : "and", scenario_.sites[fault.between[1]].name);
    }
    return text + details_of(fault) + listed(targets);
  }

  std::string listed(const std::vector<NodeId>& ids) const {
    if (ids.size() > 4) return fmt::format(" ({} nodes)", ids.size());
    std::string text;
    for (const NodeId id : ids) text += (id == ids[0] ? " (" : ", ") + nodes_[id].name;
    return ids.empty() ? text : text + ")";
  }

  const Scenario& scenario_;
  const std::vector<Node>& nodes_;
  Stage& stage_;
  Audience& audience_;
  Random targets_random_;
  Random obstacles_random_;
  Random flips_random_;
  Liars liars_;
  Situation calm_;
  State state_;
  std::vector<Comeback> comebacks_;
  std::vector<bool> given_up_;  // by `recover`
  std::vector<double> own_drift_;
  std::multiset<Job> agenda_;
  std::map<size_t, Strike> in_force_;
  size_t strikes_ = 0;
};

Director::Director(const Scenario& scenario, const std::vector<Node>& nodes, Stage& stage,
                   Audience& audience)
    : play_(std::make_unique<Play>(scenario, nodes, stage, audience)) {}
Director::~Director() = default;
RunTime Director::next_due() const { return play_->next_due(); }
void Director::advance(RunTime now) { play_->advance(now); }
void Director::on_recovered(RunTime now, const std::vector<NodeId>& members) {
  play_->on_recovered(now, members);
}
const Situation& Director::situation() const { return play_->situation(); }

}  // namespace sc::lab
