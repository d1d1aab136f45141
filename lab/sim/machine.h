#pragma once

// What servers and hosts have in common: clocks, one process, and its timer.

#include <optional>

#include "platform/clock/bent_clock.h"
#include "sim/world.h"

namespace sc::lab {

// A packet in a socket's queue, with the kernel's stamp.
struct Arrival {
  Packet packet;
  LocalTime stamp;
  uint32_t upsets = 0;  // of the machine's clocks, by then
};

class Machine : public Actor, public Endpoint {
 public:
  Machine(World& world, NodeId id);

  virtual void start(DiskFate disk, bool reboot) = 0;
  virtual void kill() = 0;
  virtual void set_keys(const ServerKeys& keys) = 0;
  void set_paused(bool paused);
  // Unless the sleep is `announced`, only a step of the wall clock shows it afterwards.
  void set_asleep(bool asleep, bool announced);
  void jump(WhichClock clock, Duration by);
  void set_drift(double ppm);

  NodeId id() const { return id_; }
  const std::string& name() const { return world_.nodes[id_].name; }

 protected:
  static constexpr uint32_t kTimer = 0;  // a reason to wake; the others are the subclasses'

  virtual void on_pause() {}
  // The process may run again, and catches up on what waited.
  virtual void thaw() = 0;

  bool asleep() const { return sleepers_ > 0; }
  bool frozen() const { return paused_ || asleep(); }
  // Whether its clocks have ever all gone wrong together.
  bool was_wild() const { return was_wild_; }
  // By how much at most, since it last forgot: its jumps, and its drift beyond the bound.
  Duration slip() const;
  void forget_slip();
  Duration wall_steps() const { return wall_steps_; }  // of the wall clock alone
  RawReading raw() const { return clock_.read(world_.now()); }
  const BentClock& clock() const { return clock_; }

  // Starts the process's guard, from `saved` if that is of this boot.
  void open_clock(bool reboot, const std::optional<Baseline>& saved);
  void close_clock();
  const Baseline& baseline() const;
  OscillatorGuard::Observation observe();

  Arrival stamped(Packet packet) const { return {std::move(packet), raw().counter, upsets_}; }
  // A stamp from before a jump can't be trusted, so the daemons then take the present.
  LocalTime received(const Arrival& arrival, LocalTime now) const {
    return arrival.upsets == upsets_ ? arrival.stamp : now;
  }

  // As a daemon does, it turns the deadline into a sleep, which later jumps don't affect.
  void set_timer(LocalTime deadline, LocalTime now);
  // For each wake with kTimer: whether the deadline has come.
  bool timer_rang();

  World& world() const { return world_; }

 private:
  World& world_;
  NodeId id_;
  BentClock clock_;
  std::optional<OscillatorGuard> guard_;
  RealTime due_ = kEndOfTime;
  RealTime planned_ = kEndOfTime;  // the earliest wake on the agenda
  RealTime fell_asleep_{};
  Duration wall_steps_{};
  Duration slipped_{};  // up to `slipping_since_`
  RealTime slipping_since_{};
  double excess_ppm_ = 0;
  uint32_t upsets_ = 0;
  uint32_t spins_ = 0;
  uint8_t sleepers_ = 0;
  bool paused_ = false;
  bool was_wild_ = false;
};

}  // namespace sc::lab
