#pragma once

// What is behind a `spanclock` handle: a page, and the clocks that it names.

#include <atomic>
#include <string>

#include "clock/source.h"
#include "page/layout.h"
#include "spanclock/spanclock.h"

namespace sc {

// Thread-safe without locks, and so safe across fork. Results are spanclock_error values.
class Reader {
 public:
  explicit Reader(std::string path) : path_(std::move(path)) {}
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader();

  // Maps the page and opens its clocks, unless that would change nothing.
  int attach();

  [[gnu::always_inline]] int read(Span& out);
  int read_monotonic(Span& out);
  // How long, by the machine's timers, until a read should be past `time`. Zero if it is.
  int until_past(ClusterTime time, Duration& out);
  int doubtful(DoubtfulWindow& out);
  void set_limit(Duration limit) { limit_.store(limit, std::memory_order_relaxed); }

 private:
  // Constant but for `vouched`. Threads may still be using one that was replaced, so all are kept.
  struct Attachment {
    PageView page;
    ClockSource source;
    uint64_t clock_key = 0;
    Attachment* replaced = nullptr;
    // The `occasion` on which the full checks last passed, on the machine's clocks.
    std::atomic<uint64_t> vouched = 0;
  };

  // Differs after each publication, and after each tick or step of the wall clock. A resume steps
  // the wall clock, and so does a restore from a checkpoint.
  static uint64_t occasion(uint64_t generation) {
    return generation + static_cast<uint64_t>(system_clock(CLOCK_REALTIME_COARSE).count());
  }

  int load(Attachment*& attachment, Twin<SlotRecord>::Loaded& loaded);
  [[gnu::noinline]] int read_in_full(Span& out);
  bool may_look_again();
  bool page_was_replaced(const Attachment& attachment) const;

  std::atomic<Attachment*> attachment_ = nullptr;
  std::atomic<Duration> limit_ = kLargestDuration;
  std::atomic<Duration> last_look_ = 0ns;
  const std::string path_;
  // On a cache line of its own, so that writes to it don't slow plain reads.
  alignas(64) std::atomic<ClusterTime> highest_center_ = ClusterTime::min();
};

// The quick way. It reads the counter, the witness and the hypervisor's marker every time. What it
// skips (the checksum, the boot id, the two clocks that show a suspend) can't have changed while
// the occasion is the one that `read_in_full` vouched for. Anything unusual goes there too.
//
// Order: the slot is loaded before the clocks, and the kernel's read of the counter waits for all
// earlier loads, so it also follows whatever the caller has seen. The markers come after the
// clocks; ClockSource::read says why that needs no fence. The CPU may read the witness, or start
// the caller's next loads, a few hundred nanoseconds out of turn, which kReadMargin covers.
inline int Reader::read(Span& out) {
  const Attachment* attachment = attachment_.load(std::memory_order_acquire);
  if (attachment == nullptr || attachment->source.is_software()) [[unlikely]]
    return read_in_full(out);
  const auto [record, generation] = attachment->page.layout().slot.load();
  const Slot& slot = record.slot;
  const RawReading now{LocalTime{attachment->source.machine().counter()}, cycles()};
  if (occasion(generation) == attachment->vouched.load(std::memory_order_relaxed) &&
      attachment->source.vm_marker() == slot.baseline.reading.markers.vm &&
      now.counter >= slot.baseline.reading.counter && !slot.baseline.gap(now).parted()) [[likely]] {
    const SlotRead result = widen(slot, now.counter, Gap{}, limit_.load(std::memory_order_relaxed));
    out = result.span;
    if (result.refusal == Refusal::none) [[likely]]
      return SPANCLOCK_OK;
  }
  return read_in_full(out);
}

}  // namespace sc
