#pragma once

// A lane is a part of a simulation with a clock of its own, which one thread plays at a time.

#include <cstdint>
#include <functional>
#include <optional>
#include <variant>
#include <vector>

#include "sim/packet.h"

namespace sc::lab {

using LaneIndex = uint32_t;
// It has all that belongs to no site. In a run with no other lane, it has the sites too.
inline constexpr LaneIndex kCommonLane = 0;

class Actor {
 public:
  virtual ~Actor() = default;
  // Both values are the actor's own.
  virtual void wake(uint32_t reason, uint32_t detail) = 0;

  std::optional<LaneIndex> own_lane;  // without one, it wakes in the lane that asked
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
  void prefetch(uint32_t ticket) const { __builtin_prefetch(&values_[ticket]); }
  T collect(uint32_t ticket) {
    free_.push_back(ticket);
    return std::move(values_[ticket]);
  }

 private:
  std::vector<T> values_;
  std::vector<uint32_t> free_;
};

// A packet could travel in a call, but that would cost each an allocation.
struct Parcel {
  Endpoint* endpoint = nullptr;
  Packet packet;
};
using Errand = std::variant<std::function<void()>, Parcel>;

// What one lane asks of another.
struct Letter {
  LaneIndex to = kCommonLane;
  RealTime due{};
  uint64_t serial = 0;
  Errand errand;
};

// Wakes actors in order of time, and within one instant by their serial numbers. Only the present
// millisecond is kept sorted, so a million timers cost no more each than ten.
class alignas(128) Lane : private Actor {
 public:
  explicit Lane(LaneIndex index) : index_(index), serial_(uint64_t{index} << kSerialBits) {}

  // That of the calling thread.
  static LaneIndex playing() { return current; }

  RealTime now() const { return now_; }
  // They rise, and no two lanes share one. So ties don't depend on when a letter is delivered.
  uint64_t next_serial() { return serial_++; }

  void plan(RealTime due, uint64_t serial, Actor& actor, uint32_t reason, uint32_t detail);
  void deliver(Letter letter);

  // Both need something to be planned.
  RealTime next_due();
  void wake_next();
  // Wakes all that is due before `end`, and then sets the clock to it.
  void play_until(RealTime end);

  std::vector<Letter> outgoing;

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
  static constexpr int kSerialBits = 48;
  static constexpr int kSliceBits = 20;
  static constexpr uint64_t kSlices = 1024;

  static uint64_t slice_of(RealTime time) {
    return static_cast<uint64_t>(time.count()) >> kSliceBits;
  }
  void next_slice();
  void wake(uint32_t reason, uint32_t ticket) override;

  static inline thread_local LaneIndex current = kCommonLane;

  LaneIndex index_;
  uint64_t serial_;
  RealTime now_{};
  uint64_t waiting_ = 0;
  uint64_t slice_ = 0;
  std::vector<Entry> present_;  // a heap of what is due in `slice_` or before
  std::vector<std::vector<Entry>> wheel_{kSlices};
  Cloakroom<Errand> errands_;
};

// A value for each lane, so that threads share none. `*` and `->` give the calling thread's.
template <class T>
class PerLane {
 public:
  explicit PerLane(size_t lanes) : slots_(lanes) {}
  // `make` gets the index of each lane in turn.
  PerLane(size_t lanes, const auto& make) {
    for (LaneIndex lane = 0; lane < lanes; ++lane) slots_.push_back({make(lane)});
  }

  T& operator*() { return slots_[Lane::playing()].value; }
  T* operator->() { return &**this; }
  // Only for the common lane, while the others stand still.
  void each(const auto& visit) {
    for (auto& slot : slots_) visit(slot.value);
  }

 private:
  struct alignas(128) Slot {
    T value;
  };
  std::vector<Slot> slots_;
};

}  // namespace sc::lab
