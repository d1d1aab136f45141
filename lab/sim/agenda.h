#pragma once

// Simulated time, and what is due when.

#include <cstdint>
#include <vector>

#include "common/time/units.h"

namespace sc::lab {

// Real time, since the simulation began.
using RealTime = Duration;

class Actor {
 public:
  virtual ~Actor() = default;
  // Both values are the actor's own.
  virtual void wake(uint32_t reason, uint32_t detail) = 0;
};

// Wakes actors in order of time, and within one instant in the order of asking. Only the present
// millisecond is kept sorted, so a million timers cost no more each than ten.
class Agenda {
 public:
  RealTime now() const { return now_; }

  void after(Duration delay, Actor& actor, uint32_t reason = 0, uint32_t detail = 0);
  // Wakes the next actor. There must be one.
  void step();

 private:
  struct Entry {
    RealTime due;
    uint64_t serial;
    Actor* actor;
    uint32_t reason;
    uint32_t detail;

    bool operator>(const Entry& other) const {
      return due != other.due ? due > other.due : serial > other.serial;
    }
  };
  static constexpr int kSliceBits = 20;
  static constexpr uint64_t kSlices = 1024;

  static uint64_t slice_of(RealTime time) {
    return static_cast<uint64_t>(time.count()) >> kSliceBits;
  }
  void next_slice();

  RealTime now_{};
  uint64_t asked_ = 0;
  uint64_t waiting_ = 0;
  uint64_t slice_ = 0;
  std::vector<Entry> present_;  // a heap
  std::vector<std::vector<Entry>> wheel_{kSlices};
};

// Holds values while they wait on the agenda, which carries only their number.
template <class T>
class Cloakroom {
 public:
  uint32_t leave(T value) {
    if (free_.empty()) {
      values_.push_back(std::move(value));
      return values_.size() - 1;
    }
    const uint32_t ticket = free_.back();
    free_.pop_back();
    values_[ticket] = std::move(value);
    return ticket;
  }
  T collect(uint32_t ticket) {
    free_.push_back(ticket);
    return std::move(values_[ticket]);
  }

 private:
  std::vector<T> values_;
  std::vector<uint32_t> free_;
};

}  // namespace sc::lab
