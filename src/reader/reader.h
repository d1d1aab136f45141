#pragma once

// What is behind a `spanclock` handle: a page, and the clocks that it names.

#include <atomic>
#include <string>

#include "clock/source.h"
#include "page/layout.h"
#include "reader/scope_choice.h"
#include "spanclock/spanclock.h"

namespace sc {

// Thread-safe without locks, and so safe across fork. Results are spanclock_error values.
class Reader {
 public:
  Reader(std::string path, std::string_view scope) : choice_(scope), path_(std::move(path)) {}
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader();

  // Maps the page and opens its clocks, unless that would change nothing.
  int attach();

  Scope scope() const { return choice_.scope(); }
  // Names the cluster and the scope, once a read has succeeded. 0 under an agent of format 1.
  uint64_t scope_key() const { return choice_.key(); }
  // Whether the page has the handle's scope. Call it after `attach`.
  int find_scope();
  int scopes(ScopesRecord& out);

  // `edition` changes with each new slot, and at each tick of the coarse clock.
  [[gnu::always_inline]] int read(Span& out, uint64_t& edition);
  [[gnu::always_inline]] int read(Span& out) {
    uint64_t edition = 0;
    return read(out, edition);
  }
  // In the handle's scope, and if `all` is set, in the others that have a span.
  int read_named(PerScope<spanclock_reading>& out, bool all);
  int read_monotonic(Span& out);
  // How long, by the machine's timers, until a read should be past `time`. Zero if it is.
  int until_past(ClusterTime time, Duration& out);
  int doubtful(DoubtfulWindow& out);
  void set_limit(Duration limit) { limit_.store(limit, std::memory_order_relaxed); }
  // The lower of the handle's and the cluster's.
  Duration limit();

 private:
  // A slot this old, or a refusal, may mean that the page was deleted and made anew. The reader
  // then looks, but no more often than this.
  static constexpr Duration kIdle = 1s;

  using Look = Twin<SlotRecord>::Look;

  // Constant but for its two marks. Threads may still be using one that was replaced, so all are
  // kept.
  struct Attachment {
    PageView page;
    const Twin<SlotRecord>* slot = nullptr;  // of the handle's scope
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

  // An intact slot of the handle's scope, and an attachment with the clocks that it was made on.
  struct Loaded {
    Attachment* attachment = nullptr;
    SlotRecord record;
    uint64_t generation = 0;
  };
  struct FullRead {
    Loaded from;
    Span span;
    uint64_t edition = 0;
  };

  [[gnu::always_inline]] bool read_quickly(Attachment& attachment, Span& out,
                                           uint64_t& edition) const;
  [[gnu::noinline]] bool confirm(Attachment& attachment, Look look, LocalTime counter,
                                 Duration coarse_wall) const;
  [[gnu::noinline]] int read_in_full(Span& out, uint64_t& edition);
  int read_in_full(FullRead& out);
  int load(Loaded& out, bool attached = false);  // `attached`: just now, so don't try again
  int admit(const Loaded& loaded, bool for_good);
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
  ScopeChoice choice_;
  const std::string path_;
};

inline int Reader::read(Span& out, uint64_t& edition) {
  Attachment* attachment = attachment_.load(std::memory_order_acquire);
  if (attachment != nullptr && !attachment->source.is_software() &&
      read_quickly(*attachment, out, edition)) [[likely]]
    return SPANCLOCK_OK;
  // Apart from the results, which can then stay in registers.
  Span span;
  uint64_t slow_edition = 0;
  const int error = read_in_full(span, slow_edition);
  out = span;
  edition = slow_edition;
  return error;
}

// Reads the counter, the witness and the hypervisor's marker every time, and learns from the coarse
// wall clock that the other markers can't have changed. Anything unusual is left to `read_in_full`.
//
// Order: the kernel's read of the counter waits for all earlier loads, so it follows the slot's
// publication and whatever the caller has seen. The markers come after the clocks, and
// ClockSource::read says why that needs no fence. The CPU may read the witness, or start the
// caller's next loads, a few hundred nanoseconds out of turn, which kReadMargin covers.
inline bool Reader::read_quickly(Attachment& attachment, Span& out, uint64_t& edition) const {
  const Look look(*attachment.slot);
  const LocalTime counter{attachment.source.machine().counter()};
  const uint64_t witness = cycles();
  const Duration coarse_wall = system_clock(CLOCK_REALTIME_COARSE);
  edition = coarse_wall.count() + look.generation();
  if (edition != attachment.confirmed.load(std::memory_order_relaxed) &&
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
