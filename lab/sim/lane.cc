#include "sim/lane.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace sc::lab {

void Lane::plan(RealTime due, uint64_t serial, Actor& actor, uint32_t reason, uint32_t detail) {
  check(due >= now_, "nothing is planned for the past");
  const Entry entry{
      .due = due, .serial = serial, .actor = &actor, .reason = reason, .detail = detail};
  ++waiting_;
  if (slice_of(due) > slice_) {
    wheel_[slice_of(due) % kSlices].push_back(entry);
    return;
  }
  present_.push_back(entry);
  std::ranges::push_heap(present_, std::greater{});
}

void Lane::deliver(Letter letter) {
  plan(letter.due, letter.serial, *this, 0, errands_.leave(std::move(letter.errand)));
}

void Lane::wake(uint32_t /*reason*/, uint32_t ticket) {
  Errand errand = errands_.collect(ticket);
  if (auto* parcel = std::get_if<Parcel>(&errand)) {
    parcel->endpoint->receive(std::move(parcel->packet));
  } else {
    std::get<std::function<void()>>(errand)();
  }
}

RealTime Lane::next_due() {
  check(waiting_ > 0, "something is due");
  while (present_.empty()) next_slice();
  return present_.front().due;
}

void Lane::wake_next() {
  now_ = next_due();
  std::ranges::pop_heap(present_, std::greater{});
  const Entry entry = present_.back();
  present_.pop_back();
  --waiting_;
  entry.actor->wake(entry.reason, entry.detail);
}

void Lane::play_until(RealTime end) {
  const LaneIndex outer = std::exchange(current, index_);
  while (true) {
    while (present_.empty() && slice_ < slice_of(end)) next_slice();
    if (present_.empty() || present_.front().due >= end) break;
    wake_next();
  }
  now_ = end;
  current = outer;
}

// Entries for a later turn of the wheel stay where they are.
void Lane::next_slice() {
  std::erase_if(wheel_[++slice_ % kSlices], [this](const Entry& entry) {
    const bool due = slice_of(entry.due) == slice_;
    if (due) present_.push_back(entry);
    if (due && entry.actor == this) errands_.prefetch(entry.detail);
    return due;
  });
  std::ranges::make_heap(present_, std::greater{});
}

}  // namespace sc::lab
