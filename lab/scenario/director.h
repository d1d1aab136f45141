#pragma once

// Plays a scenario's faults: repeats, the choice of targets, overlaps and undoing.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scenario/situation.h"

namespace sc::lab {

// What a runner provides. Calls that reach a node never repeat its present state, and none should
// block for long.
class Stage {
 public:
  virtual ~Stage() = default;

  virtual std::optional<NodeId> steerer() = 0;  // in office; otherwise the fault waits for one
  virtual std::optional<NodeId> anchor(SiteIndex site) = 0;  // the first of its anchors that runs
  virtual std::optional<NodeId> site_steerer(SiteIndex site) = 0;  // of its own scope

  virtual void kill(NodeId node) = 0;  // it may be paused
  // Also a spare's first start, with an empty disk. Hosts have no disk.
  virtual void start(NodeId node, DiskFate disk, bool reboot) = 0;
  virtual void set_paused(NodeId node, bool paused) = 0;
  virtual void set_network(const Situation& situation) = 0;
  // These four may name a node that is down, and outlast its restarts.
  virtual void jump(NodeId node, WhichClock clock, Duration by) = 0;
  virtual void set_drift(NodeId node, double ppm) = 0;  // for `drift`, and for the "flip" pattern
  virtual void set_storm(NodeId server, double requests_per_s) = 0;
  // Its storm is to repeat the next so many requests that hosts send it. Only in the simulator.
  virtual void set_replays(NodeId /*server*/, uint32_t /*requests*/) {}
  virtual void set_fsync(NodeId server, std::optional<Duration> takes) = 0;
  // Asks the cluster until it acknowledges, or until the next call for that server.
  virtual void set_member(NodeId server, bool member) = 0;
  // The faults from Action::suspend on, once for each target, or once with none.
  virtual void apply_extra(const Fault& fault, std::optional<NodeId> node, bool begins) = 0;
};

// One firing of a fault.
struct Strike {
  const Fault* fault = nullptr;
  RunTime began{};
  std::optional<RunTime> ended;
  std::vector<NodeId> targets;
  std::string text;                    // "kill steerer (s7)"
  std::shared_ptr<Obstacle> obstacle;  // of a partial fault
};

// Hears of each change before a fault begins, and after it ends. The judge is one.
class Audience {
 public:
  virtual ~Audience() = default;
  virtual void on_situation(RunTime now, const Situation& situation) = 0;
  // Strikes count from 0. One that ends is told again, under the same number.
  virtual void on_strike(size_t number, const Strike& strike) = 0;
};

// Everything passed in must outlive it. For one thread.
class Director {
 public:
  Director(const Scenario& scenario, const std::vector<Node>& nodes, Stage& stage,
           Audience& audience);
  Director(const Director&) = delete;
  Director& operator=(const Director&) = delete;
  ~Director();

  RunTime next_due() const;  // kEndOfTime: nothing is left
  void advance(RunTime now);
  // The members that the cluster has once a `recover` is done. If the servers that it gives up are
  // all down, that is known beforehand, and they are no members from the moment it is run.
  void on_recovered(RunTime now, const std::vector<NodeId>& members);
  const Situation& situation() const;

 private:
  class Play;
  std::unique_ptr<Play> play_;
};

}  // namespace sc::lab
