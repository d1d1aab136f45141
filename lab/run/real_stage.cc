#include "run/real_stage.h"

#include <algorithm>
#include <array>

#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr std::array kRotation{RotationStep::add, RotationStep::use, RotationStep::retire};
constexpr int kRotationSteps = kRotation.size();
constexpr Duration kBetweenRotationSteps = 1s;
// A younger daemon may have no handler for SIGHUP yet, and would die of it.
constexpr Duration kOldEnoughToReload = 500ms;

Hand hand_of(WhichClock clock) {
  constexpr std::array kHands{Hand::wall, Hand::counter, Hand::witness, Hand::all};
  return kHands[static_cast<size_t>(clock)];
}

}  // namespace

RealStage::RealStage(const Parts& parts) : parts_(parts), conditions_(parts.testbed.end()) {}

void RealStage::note(const Result<>& outcome) {
  if (outcome_) outcome_ = outcome;
}

Result<> RealStage::catch_up() {
  start_waiting();
  note(parts_.firewall.enforce());
  if (rotation_steps_left_ > 0 && true_now() >= next_rotation_step_) rotate_a_step();
  return outcome_;
}

void RealStage::start_waiting() {
  if (to_start_.empty()) return;
  note(parts_.fleet.start(to_start_));
  for (const NodeId node : std::exchange(to_start_, {})) {
    parts_.firewall.on_start(node);
    conditions_[node].started = true_now();
    if (conditions_[node].frozen()) parts_.fleet.set_paused(node, true);
  }
}

bool RealStage::is_running(NodeId node) const {
  return parts_.fleet.is_up(node) && !conditions_[node].frozen();
}

std::optional<NodeId> RealStage::steerer() {
  const auto server = parts_.events.steerer();
  return server && is_running(*server) ? server : std::nullopt;
}

std::optional<NodeId> RealStage::anchor(SiteIndex site) {
  const auto server = parts_.administrator.anchor(site);
  return server && is_running(*server) ? server : std::nullopt;
}

void RealStage::kill(NodeId node) {
  start_waiting();
  parts_.fleet.kill(node);
  parts_.events.on_kill(node);
  conditions_[node].paused = false;
}

void RealStage::start(NodeId node, DiskFate disk, bool reboot) {
  if (node < parts_.testbed.first_host()) {
    parts_.fleet.await_end(node);
    note(parts_.disks.impose(node, disk));
    std::error_code error;
    if (reboot) remove_all(parts_.testbed.note_dir(node), error);
    if (error) note(fail("can't remove a note: {}", error.message()));
  }
  if (reboot) parts_.clocks.reboot(node);
  to_start_.push_back(node);
}

void RealStage::set_paused(NodeId node, bool paused) {
  conditions_[node].paused = paused;
  parts_.fleet.set_paused(node, conditions_[node].frozen());
}

void RealStage::set_network(const Situation& situation) {
  parts_.relay.set(situation);
  parts_.firewall.set(situation);
}

void RealStage::jump(NodeId node, WhichClock clock, Duration by) {
  parts_.clocks.jump(node, hand_of(clock), by);
}

void RealStage::set_drift(NodeId node, double ppm) { parts_.clocks.set_rate(node, ppm); }

void RealStage::set_storm(NodeId server, double requests_per_s) {
  note(parts_.storm.set_rate(server, requests_per_s));
}

void RealStage::set_fsync(NodeId server, std::optional<Duration> takes) {
  parts_.disks.switches(server).fsync_ns = takes.value_or(0ns).count();
}

void RealStage::set_member(NodeId server, bool member) {
  parts_.administrator.set_member(server, member);
}

void RealStage::apply_extra(const Fault& fault, std::optional<NodeId> node, bool begins) {
  const bool on_server = node && *node < parts_.testbed.first_host();
  if (fault.action == Action::suspend && node) suspend(*node, begins);
  if (fault.action == Action::bad_disk && on_server) {
    parts_.disks.switches(*node).broken = (conditions_[*node].bad_disks += begins ? 1 : -1) > 0;
  }
  if (auto edit = settings_edit(fault, parts_.testbed.scenario(), begins)) {
    parts_.administrator.ask(EditSettings{std::move(edit)});
  }
  if (!begins) return;
  if (fault.action == Action::transfer && on_server) {
    parts_.administrator.ask(Transfer{id_of(parts_.testbed.node(*node).name)});
  }
  if (const auto word = scope_word(fault)) {
    parts_.administrator.ask(*word);
  } else if (fault.action == Action::recover) {
    parts_.administrator.ask(Recover{
        .word = fault.word, .down_for = fault.down_for, .since_majority = fault.since_majority});
  }
  if (fault.action == Action::rotate_keys) rotation_steps_left_ += kRotationSteps;
}

void RealStage::suspend(NodeId node, bool begins) {
  Condition& condition = conditions_[node];
  if (begins && condition.suspensions++ == 0) condition.asleep_since = true_now();
  if (!begins && --condition.suspensions == 0) {
    parts_.clocks.suspend(node, true_now() - condition.asleep_since);
  }
  parts_.fleet.set_paused(node, condition.frozen());
}

void RealStage::rotate_a_step() {
  const auto is_young = [now = true_now()](const Condition& condition) {
    return now < condition.started + kOldEnoughToReload;
  };
  if (std::ranges::any_of(conditions_, is_young)) return;
  const int step = kRotationSteps - 1 - --rotation_steps_left_ % kRotationSteps;
  note(rotate_keys(parts_.testbed.layout(), kRotation[step]));
  for (NodeId node = 0; node < parts_.testbed.end(); ++node) parts_.fleet.reload_keys(node);
  next_rotation_step_ = true_now() + kBetweenRotationSteps;
}

}  // namespace sc::lab
