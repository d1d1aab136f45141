#include "sim/agenda.h"

#include <algorithm>
#include <functional>

#include "common/base/check.h"

namespace sc::lab {

void Agenda::after(Duration delay, Actor& actor, uint32_t reason, uint32_t detail) {
  check(delay >= 0ns, "nothing is planned for the past");
  const Entry entry{now_ + delay, asked_++, &actor, reason, detail};
  ++waiting_;
  if (slice_of(entry.due) != slice_) {
    wheel_[slice_of(entry.due) % kSlices].push_back(entry);
    return;
  }
  present_.push_back(entry);
  std::ranges::push_heap(present_, std::greater{});
}

void Agenda::step() {
  check(waiting_ > 0, "something is due");
  while (present_.empty()) next_slice();
  std::ranges::pop_heap(present_, std::greater{});
  const Entry entry = present_.back();
  present_.pop_back();
  --waiting_;
  now_ = entry.due;
  entry.actor->wake(entry.reason, entry.detail);
}

// Entries for a later turn of the wheel stay where they are.
void Agenda::next_slice() {
  std::erase_if(wheel_[++slice_ % kSlices], [this](const Entry& entry) {
    const bool due = slice_of(entry.due) == slice_;
    if (due) present_.push_back(entry);
    return due;
  });
  std::ranges::make_heap(present_, std::greater{});
}

}  // namespace sc::lab
