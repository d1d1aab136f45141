#include "library/reader/wait_queue.h"

#include <sys/timerfd.h>

#include <algorithm>

#include "library/reader/waits.h"

namespace sc {
namespace {

// Under load something is always about to be past. Sleeping no less than this releases waits in
// batches, and leaves the taker's core mostly idle.
constexpr Duration kShortestSleep = 25us;
// To timerfd_settime.
constexpr Duration kDisarmed = 0ns;
constexpr Duration kAtOnce = 1ns;

// It is unreadable from now until it fires.
void set_timer(const Fd& timer, Duration after) {
  const itimerspec setting{.it_value = {after / 1s, (after % 1s).count()}};
  timerfd_settime(timer.get(), 0, &setting, nullptr);
}

}  // namespace

WaitQueue::WaitQueue(Reader& reader, Fd timer) : reader_(reader), timer_(std::move(timer)) {}

int WaitQueue::push(ClusterTime time, uint64_t tag) {
  if (shut_down_) return SPANCLOCK_ERR_CLOSED;
  time = std::min(time, ClusterTime::max() - 1ns);  // in `alarm_for_`, the highest means none
  const uint64_t number = pushed_++;
  try {
    if (number >= ended_ + SPANCLOCK_LARGEST_QUEUE && !make_room_for(number)) {
      ++ended_;
      return SPANCLOCK_ERR_FULL;
    }
    Lane& lane = lanes_[own_lane_number() % kLanes];
    const std::scoped_lock lock(lane.mutex);
    lane.waits.push_back({time, number, tag});
  } catch (const std::bad_alloc&) {
    ++ended_;
    throw;
  }
  if (time < alarm_for_.load()) {
    const std::scoped_lock lock(mutex_);
    if (time < alarm_for_.load() && !shut_down_) {
      alarm_for_ = time;
      set_timer_for(time, 0ns);
    }
  }
  return SPANCLOCK_OK;
}

int WaitQueue::take(std::span<uint64_t> tags, Duration timeout, size_t& count) {
  const Deadline deadline(timeout);
  // Only a wait that outlasts a sleep ends in a spin. Under load none does.
  for (Duration spin{};; spin = kSpin) {
    // Taken before the read, so that a thread that was held up gets one more look.
    const Duration left = deadline.left();
    std::unique_lock lock(mutex_);
    if (shut_down_) return SPANCLOCK_ERR_CLOSED;
    if (const int error = release(tags, count); error != SPANCLOCK_OK && !may_pass(error))
      return error;
    if (count > 0 || left <= 0ns) {
      // An event loop spins by being called back at once.
      if (watched_ && !set_alarm(count > 0 ? 0ns : kSpin)) set_timer(timer_, kAtOnce);
      return count > 0 ? SPANCLOCK_OK : SPANCLOCK_ERR_TIMEOUT;
    }
    const bool sleeps = set_alarm(spin);
    lock.unlock();
    if (sleeps) wait_readable(timer_.get(), left);
  }
}

// Finding one wait would take a search, so they are dropped together, once that search
// costs each cancel no more than two steps.
int WaitQueue::cancel(uint64_t tag) {
  const std::scoped_lock lock(mutex_);
  cancelled_[tag] = pushed_;
  ++cancels_;
  collect();
  if (2 * cancels_ >= order_.size()) drop_cancelled();
  return SPANCLOCK_OK;
}

void WaitQueue::drop_cancelled() {
  if (cancels_ == 0) return;
  ended_ += order_.drop_if([this](const QueuedWait& wait) { return is_cancelled(wait); });
  cancelled_ = decltype(cancelled_)();
  cancels_ = 0;
}

// One cancel may have withdrawn any number of waits. A queue that is truly full must not be
// searched at every push.
bool WaitQueue::make_room_for(uint64_t number) {
  const std::scoped_lock lock(mutex_);
  if (const Duration now = system_clock(CLOCK_MONOTONIC_COARSE);
      cancels_ > 0 && now >= next_search_) {
    next_search_ = now + 1s;
    collect();
    drop_cancelled();
  }
  return number < ended_ + SPANCLOCK_LARGEST_QUEUE;
}

int WaitQueue::fd() {
  const std::scoped_lock lock(mutex_);
  if (!watched_ && !shut_down_) set_alarm(0ns);
  watched_ = true;
  return timer_.get();
}

void WaitQueue::shut_down() {
  const std::scoped_lock lock(mutex_);
  shut_down_ = true;
  set_timer(timer_, kAtOnce);
}

// The lanes are swapped out before any is merged, so that all end at nearly the same time, and the
// next merge carries on from this one's end.
void WaitQueue::collect() {
  // A queue that is idle gives back the room that a backlog took. A busy one would need it again.
  constexpr size_t kOrdinaryBatch = 1 << 14;
  merge_batches();  // what a lack of memory has left
  for (size_t i = 0; i < kLanes; ++i) {
    if (order_.empty() && batches_[i].capacity() > kOrdinaryBatch) batches_[i].shrink_to_fit();
    const std::scoped_lock lock(lanes_[i].mutex);
    batches_[i].swap(lanes_[i].waits);
  }
  merge_batches();
}

// One thread's times mostly rise, so a batch seldom needs sorting.
void WaitQueue::merge_batches() {
  std::array<std::vector<QueuedWait>*, kLanes> left{};
  size_t count = 0;
  for (std::vector<QueuedWait>& batch : batches_) {
    if (batch.empty()) continue;
    std::ranges::reverse(batch);
    if (!std::ranges::is_sorted(batch, kHigher)) std::ranges::sort(batch, kHigher);
    left[count++] = &batch;
  }
  while (count > 0) {
    auto* const lowest =
        std::ranges::min_element(left.data(), left.data() + count, std::less<QueuedWait>{},
                                 [](auto* batch) -> auto& { return batch->back(); });
    order_.insert((*lowest)->back());
    (*lowest)->pop_back();
    if ((*lowest)->empty()) *lowest = left[--count];
  }
}

int WaitQueue::release(std::span<uint64_t> tags, size_t& count) {
  // Lanes are emptied one by one. A push from this number on may have followed one that was missed.
  const uint64_t too_new = pushed_;
  collect();
  if (order_.empty()) return SPANCLOCK_OK;
  Span span;
  if (const int error = reader_.read(span); error != SPANCLOCK_OK) {
    // A taker that cancels all its waits at an error must not be given it for ever.
    if (!may_pass(error)) drop_cancelled();
    return order_.empty() ? SPANCLOCK_OK : error;
  }
  const size_t before = order_.size();
  for (; count < tags.size() && !order_.empty(); order_.drop_lowest()) {
    const QueuedWait& lowest = order_.lowest();
    if (lowest.time >= span.earliest || lowest.number >= too_new) break;
    if (!is_cancelled(lowest)) tags[count++] = lowest.tag;
  }
  ended_ += before - order_.size();
  return SPANCLOCK_OK;
}

bool WaitQueue::is_cancelled(const QueuedWait& wait) const {
  const auto found = cancelled_.find(wait.tag);
  return found != cancelled_.end() && wait.number < found->second;
}

// A push either reaches its lane before this collects it, or sees the raised `alarm_for_`.
bool WaitQueue::set_alarm(Duration spin) {
  alarm_for_ = lowest_time();
  collect();
  alarm_for_ = lowest_time();
  if (!order_.empty()) return set_timer_for(lowest_time(), spin);
  set_timer(timer_, kDisarmed);
  return true;
}

bool WaitQueue::set_timer_for(ClusterTime time, Duration spin) {
  Duration sleep = kAtOnce;
  Span span;
  if (const int error = reader_.read(span); error != SPANCLOCK_OK) {
    if (may_pass(error)) sleep = kRetryEvery;
  } else if (const Duration remaining = reader_.until_past(time, span); remaining < spin) {
    return false;
  } else if (spin > 0ns) {
    sleep = std::max(std::min(next_sleep(remaining, span), remaining - spin), kAtOnce);
  } else if (remaining > 0ns) {
    sleep = std::max(next_sleep(remaining, span), kShortestSleep);
  }
  set_timer(timer_, sleep);
  return true;
}

ClusterTime WaitQueue::lowest_time() const {
  return order_.empty() ? ClusterTime::max() : order_.lowest().time;
}

}  // namespace sc
