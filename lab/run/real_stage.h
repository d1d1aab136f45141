#pragma once

// Turns the director's orders into what happens to processes, sockets, disks and clocks.

#include <vector>

#include "run/administrator.h"
#include "run/event_log.h"
#include "run/firewall.h"
#include "run/relay.h"
#include "run/storm.h"
#include "scenario/director.h"

namespace sc::lab {

class RealStage : public Stage {
 public:
  // All must outlive the stage.
  struct Parts {
    const Testbed& testbed;
    SoftwareClocks& clocks;
    Relay& relay;
    Firewall& firewall;
    Disks& disks;
    Fleet& fleet;
    Storm& storm;
    EventLog& events;
    Administrator& administrator;
    const Judge& judge;
  };

  explicit RealStage(const Parts& parts);

  // Does what was put off: starts, which go together, and steps that take time. Returns the first
  // error of any order so far. Call it after each batch of orders, and often.
  Result<> catch_up();

  std::optional<NodeId> steerer() override;
  std::optional<NodeId> anchor(SiteIndex site) override;
  std::optional<NodeId> site_steerer(SiteIndex site) override {
    return parts_.judge.site_steerer(site);
  }
  void kill(NodeId node) override;
  void start(NodeId node, DiskFate disk, bool reboot) override;
  void set_paused(NodeId node, bool paused) override;
  void set_network(const Situation& situation) override;
  void jump(NodeId node, WhichClock clock, Duration by) override;
  void set_drift(NodeId node, double ppm) override;
  void set_storm(NodeId server, double requests_per_s) override;
  void set_fsync(NodeId server, std::optional<Duration> takes) override;
  void set_member(NodeId server, bool member) override;
  void apply_extra(const Fault& fault, std::optional<NodeId> node, bool begins) override;

 private:
  struct Condition {
    bool paused = false;
    int suspensions = 0;
    int bad_disks = 0;
    Duration asleep_since{};
    Duration started{};

    bool frozen() const { return paused || suspensions > 0; }
  };

  void note(const Result<>& outcome);
  void start_waiting();
  bool is_running(NodeId node) const;
  void suspend(NodeId node, bool begins);
  void rotate_a_step();

  Parts parts_;
  std::vector<Condition> conditions_;
  std::vector<NodeId> to_start_;
  int rotation_steps_left_ = 0;
  Duration next_rotation_step_{};
  Result<> outcome_;
};

}  // namespace sc::lab
