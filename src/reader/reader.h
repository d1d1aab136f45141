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
  // A slot this old, or a refusal, may mean that the page was deleted and made anew. The reader
  // then looks, but no more often than this.
  static constexpr Duration kIdle = 1s;

  using Look = Twin<SlotRecord>::Look;

  // Constant but for its two marks. Threads may still be using one that was replaced, so all are
  // kept.
  struct Attachment {
    PageView page;
    // The full checks passed when `steps_mark` plus the oscillator's id was this. They hold until
    // either changes: an oscillator has one boot and one set of markers, and a suspend is a step.
    std::atomic<uint64_t> checked = 0;
    // `checked` was found to hold, and the slot to be intact, when the coarse wall clock plus the
    // generation was this. A step changes that clock, so this spares most reads a second one.
    std::atomic<uint64_t> confirmed = 0;
    ClockSource source;
    uint64_t clock_key = 0;
    Attachment* replaced = nullptr;
  };

  [[gnu::always_inline]] bool read_quickly(Attachment& attachment, Span& out) const;
  [[gnu::noinline]] bool confirm(Attachment& attachment, Look look, LocalTime counter,
                                 Duration coarse_wall) const;
  [[gnu::noinline]] int read_in_full(Span& out);
  int load(Attachment*& attachment, Twin<SlotRecord>::Loaded& loaded);
  bool look_is_due(Duration coarse_wall) const;
  bool may_look_again();
  bool page_was_replaced(const Attachment& attachment) const;

  // On a cache line of its own, so that writes to it don't slow plain reads.
  struct alignas(64) {
    std::atomic<ClusterTime> center = ClusterTime::min();
  } highest_;
  std::atomic<Attachment*> attachment_ = nullptr;
  std::atomic<Duration> limit_ = kLargestDuration;
  std::atomic<Duration> last_look_ = 0ns;
  const std::string path_;
};

inline int Reader::read(Span& out) {
  Attachment* attachment = attachment_.load(std::memory_order_acquire);
  if (attachment != nullptr && !attachment->source.is_software() && read_quickly(*attachment, out))
      [[likely]]
    return SPANCLOCK_OK;
  Span span;  // apart from `out`, which can then stay in registers
  const int error = read_in_full(span);
  out = span;
  return error;
}

// Reads the counter, the witness and the hypervisor's marker every time, and learns from the coarse
// wall clock that the other markers can't have changed. Anything unusual is left to `read_in_full`.
//
// Order: the kernel's read of the counter waits for all earlier loads, so it follows the slot's
// publication and whatever the caller has seen. The markers come after the clocks, and
// ClockSource::read says why that needs no fence. The CPU may read the witness, or start the
// caller's next loads, a few hundred nanoseconds out of turn, which kReadMargin covers.
inline bool Reader::read_quickly(Attachment& attachment, Span& out) const {
  const Look look(attachment.page.layout().slot);
  const LocalTime counter{attachment.source.machine().counter()};
  const uint64_t witness = cycles();
  const Duration coarse_wall = system_clock(CLOCK_REALTIME_COARSE);
  if (coarse_wall.count() + look.generation() !=
          attachment.confirmed.load(std::memory_order_relaxed) &&
      !confirm(attachment, look, counter, coarse_wall)) [[unlikely]]
    return false;

  // Only the words that are needed, straight from the page.
  const Baseline baseline{0,
                          {look.field<LocalTime>(offsetof(Slot, baseline.reading.counter)),
                           look.field(offsetof(Slot, baseline.reading.witness))},
                          {look.field<int64_t>(offsetof(Slot, baseline.scale.per_cycle))}};
  const uint64_t vm = look.field(offsetof(Slot, baseline.reading.markers.vm));
  const auto as_of = look.field<LocalTime>(offsetof(Slot, estimate.as_of));
  const Span estimate{look.field<ClusterTime>(offsetof(Slot, estimate.span.earliest)),
                      look.field<ClusterTime>(offsetof(Slot, estimate.span.latest))};
  const RateRange per_tick{look.field<Scale>(offsetof(Slot, per_tick.slow)),
                           look.field<Scale>(offsetof(Slot, per_tick.fast))};
  const auto refuse = look.field<Duration>(offsetof(Slot, era.refuse));
  const Duration elapsed = counter - as_of;
  if (!look.current() || vm != attachment.source.vm_marker() ||
      !baseline.in_step(counter, witness) || elapsed <= 0ns || elapsed > kLongestElapsed)
      [[unlikely]]
    return false;

  const Duration limit = std::min(refuse, limit_.load(std::memory_order_relaxed));
  const SlotRead result = widen(estimate, per_tick, elapsed, elapsed, limit);
  out = result.span;
  return result.refusal == Refusal::none;
}

}  // namespace sc
