#pragma once

// Two ways from one thread to one other. Neither ever waits, so a thread that is descheduled in
// the middle of a call holds nobody up.

#include <array>
#include <atomic>
#include <cstddef>
#include <optional>

namespace sc {

// The newest value only. Writer and reader each own one of three slots, and swap it for the spare.
template <class T>
class Latest {
 public:
  void put(const T& value) {
    slots_[writing_] = value;
    writing_ = spare_.exchange(writing_ | kFresh, std::memory_order_acq_rel) & ~kFresh;
  }

  // Valid until the next call. Before any `put`, a default T.
  const T& get() {
    if ((spare_.load(std::memory_order_relaxed) & kFresh) != 0) {
      reading_ = spare_.exchange(reading_, std::memory_order_acq_rel) & ~kFresh;
    }
    return slots_[reading_];
  }

 private:
  static constexpr unsigned kFresh = 4;

  std::array<T, 3> slots_{};
  unsigned writing_ = 0;
  unsigned reading_ = 1;
  std::atomic<unsigned> spare_ = 2;
};

// First in, first out. What doesn't fit is dropped.
template <class T, size_t kCapacity>
class BoundedQueue {
 public:
  bool push(T value) {
    const size_t end = end_.load(std::memory_order_relaxed);
    if (end - begin_.load(std::memory_order_acquire) == kCapacity) return false;
    slots_[end % kCapacity] = std::move(value);
    end_.store(end + 1, std::memory_order_release);
    return true;
  }

  std::optional<T> pop() {
    const size_t begin = begin_.load(std::memory_order_relaxed);
    if (begin == end_.load(std::memory_order_acquire)) return std::nullopt;
    std::optional<T> value = std::move(slots_[begin % kCapacity]);
    begin_.store(begin + 1, std::memory_order_release);
    return value;
  }

 private:
  std::atomic<size_t> begin_ = 0;
  std::array<T, kCapacity> slots_{};
  std::atomic<size_t> end_ = 0;
};

}  // namespace sc
