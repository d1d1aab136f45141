#include "run/gateway.h"

#include <algorithm>
#include <array>

namespace sc::lab {

Result<Gateway> Gateway::open(spanclock* clock) {
  spanclock_queue* queue = nullptr;
  if (const int error = spanclock_queue_open(clock, &queue))
    return fail("can't open a queue for commit waits: {}", spanclock_strerror(error));
  return Gateway(clock, queue);
}

void Gateway::push(const Wait& wait) {
  if (free_tags_.empty()) {
    free_tags_.push_back(waits_.size());
    waits_.emplace_back();
  }
  const uint64_t tag = free_tags_.back();
  if (spanclock_queue_push(queue_.get(), wait.latest.time_since_epoch().count(), tag) !=
      SPANCLOCK_OK)
    return;
  waits_[tag] = wait;
  free_tags_.pop_back();
}

std::span<const Gateway::Wait> Gateway::take() {
  released_.clear();
  const auto before = earliest();
  std::array<uint64_t, 256> tags;
  for (size_t count = tags.size(); count == tags.size();) {
    spanclock_queue_take(queue_.get(), tags.data(), tags.size(), 0, &count);
    for (const uint64_t tag : std::span(tags).first(count)) {
      released_.push_back(waits_[tag]);
      free_tags_.push_back(tag);
    }
  }
  // If a fault has just set the host's clock back, the later read proves nothing.
  if (const auto after = released_.empty() ? std::nullopt : earliest(); after && after >= before)
    early_ += std::ranges::count_if(released_, [&](const Wait& w) { return w.latest >= *after; });
  return released_;
}

std::optional<ClusterTime> Gateway::earliest() const {
  spanclock_span span{};
  if (spanclock_now(clock_, &span) != SPANCLOCK_OK) return std::nullopt;
  return ClusterTime{Duration{span.earliest_ns}};
}

}  // namespace sc::lab
