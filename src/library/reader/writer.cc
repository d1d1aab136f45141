// A writer's watermark: a time at or below which it has no id in flight, and will never begin one.
//
// `watermark` raises the floor, and then looks at each lane under its lock. `begin` adds an id to a
// lane only if, under that lock, it is above the floor. Whichever has the lock first, the id is
// either seen or above the floor. That needs nothing of the clock. The floor comes from a span's
// lower edge so that it is also past, and so lies below the later ids of every other process.

#include <array>
#include <bit>
#include <mutex>
#include <thread>

#include "library/reader/c_types.h"
#include "library/reader/handle.h"
#include "library/reader/ids.h"
#include "library/reader/ids_in_flight.h"
#include "library/reader/lanes.h"
#include "platform/os/no_cancel.h"

namespace sc {
namespace {

// For sections of a few nanoseconds. Unlocking is a plain store, where std::mutex has a second
// atomic operation: see journal/watermarks.md.
class BriefLock {
 public:
  void lock() {
    while (held_.exchange(true, std::memory_order_acquire)) [[unlikely]]
      wait();
  }
  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  // It ends in a sleep, because the holder may need this CPU, and have a lower priority.
  [[gnu::noinline]] void wait() const {
    for (int spins = 0; spins < 4096; ++spins)
      if (!held_.load(std::memory_order_relaxed)) return;
    const NoCancel in_a_read;
    std::this_thread::sleep_for(1us);
  }

  std::atomic<bool> held_ = false;
};

ClusterTime time_of(spanclock_id id) { return ClusterTime{Duration{id.time_ns}}; }

}  // namespace
}  // namespace sc

// NOLINTNEXTLINE(readability-identifier-naming): the C name
struct spanclock_writer {
 public:
  explicit spanclock_writer(sc::Reader& reader) : reader_(reader) {}

  // A forked child may have the lanes in any state, and must not even destroy them.
  bool is_inherited() const { return owner_.is_another_process(); }

  [[gnu::always_inline]] int begin(sc::ClusterTime after, spanclock_id& id, sc::Span& span) {
    const size_t own = sc::own_lane_number() % kLanes;
    if ((used_.load() >> own & 1) == 0) [[unlikely]]
      used_ |= uint64_t{1} << own;
    Lane& lane = lanes_[own];
    for (;;) {
      const int error = next_id(reader_, std::max(after, floor_.load()), id, span);
      if (error != SPANCLOCK_OK) [[unlikely]]
        return error;
      const std::scoped_lock lock(lane.lock);
      if (sc::time_of(id) <= floor_.load()) [[unlikely]]
        continue;  // this thread was held up, and a watermark has passed the id
      if (lane.ids.size() == SPANCLOCK_LARGEST_QUEUE) [[unlikely]]
        return SPANCLOCK_ERR_FULL;
      lane.ids.add(id);
      return SPANCLOCK_OK;
    }
  }

  int end(spanclock_id id) {
    if (lanes_[sc::own_lane_number() % kLanes].remove(id)) [[likely]]
      return SPANCLOCK_OK;
    for (uint64_t left = used_; left != 0; left &= left - 1)
      if (lanes_[std::countr_zero(left)].remove(id)) return SPANCLOCK_OK;
    return SPANCLOCK_ERR_ARGUMENT;
  }

  int watermark(sc::ClusterTime& out) {
    sc::Span span;
    if (const int error = reader_.read(span); error != SPANCLOCK_OK) return error;
    const sc::ClusterTime past = span.earliest - kTick;
    sc::ClusterTime floor = floor_;
    while (floor < past && !floor_.compare_exchange_weak(floor, past)) {
    }
    out = std::max(floor, past);
    for (uint64_t left = used_; left != 0; left &= left - 1) {
      Lane& lane = lanes_[std::countr_zero(left)];
      const std::scoped_lock lock(lane.lock);
      if (lane.ids.size() > 0) out = std::min(out, sc::time_of(lane.ids.lowest()) - kTick);
    }
    return SPANCLOCK_OK;
  }

 private:
  static constexpr size_t kLanes = 64;
  static constexpr sc::Duration kTick{1};

  struct alignas(sc::kApart) Lane {
    [[gnu::always_inline]] bool remove(spanclock_id id) {
      const std::scoped_lock held(lock);
      return ids.remove(id);
    }

    sc::BriefLock lock;
    sc::IdsInFlight ids;
  };

  sc::Reader& reader_;
  const sc::Owner owner_;
  std::atomic<sc::ClusterTime> floor_ = sc::ClusterTime::min();
  // A bit for each lane. It is set before `begin` loads the floor, and `watermark` loads it after
  // raising the floor, so a lane that is skipped has only ids above that.
  std::atomic<uint64_t> used_ = 0;
  std::array<Lane, kLanes> lanes_;
};

extern "C" {

int spanclock_writer_open(spanclock* clock, spanclock_writer** out) try {
  if (clock == nullptr || out == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  *out = new spanclock_writer(*clock);
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

[[gnu::flatten]] int spanclock_writer_begin(spanclock_writer* writer, int64_t after_ns,
                                            spanclock_id* id, spanclock_span* span) try {
  if (writer == nullptr || id == nullptr || sc::Duration{after_ns} > sc::kLargestDuration)
      [[unlikely]]
    return SPANCLOCK_ERR_ARGUMENT;
  if (writer->is_inherited()) [[unlikely]]
    return SPANCLOCK_ERR_CLOSED;
  spanclock_id begun{};
  sc::Span read;
  const int error = writer->begin(sc::ClusterTime{sc::Duration{after_ns}}, begun, read);
  if (error != SPANCLOCK_OK) [[unlikely]]
    return error;
  *id = begun;
  if (span != nullptr) *span = to_c(read);
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

[[gnu::flatten]] int spanclock_writer_end(spanclock_writer* writer, spanclock_id id) {
  if (writer == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  return writer->is_inherited() ? SPANCLOCK_ERR_CLOSED : writer->end(id);
}

int spanclock_writer_watermark(spanclock_writer* writer, int64_t* out_ns) {
  if (writer == nullptr || out_ns == nullptr) return SPANCLOCK_ERR_ARGUMENT;
  sc::ClusterTime mark;
  const int error = writer->is_inherited() ? SPANCLOCK_ERR_CLOSED : writer->watermark(mark);
  if (error == SPANCLOCK_OK) *out_ns = mark.time_since_epoch().count();
  return error;
}

void spanclock_writer_close(spanclock_writer* writer) {
  if (writer != nullptr && !writer->is_inherited()) delete writer;
}

}  // extern "C"
