#pragma once

// What is behind a `spanclock` handle: a page, and the clocks that it names.

#include <atomic>
#include <memory>
#include <string>

#include "library/reader/clock_memory.h"
#include "library/reader/conversion.h"
#include "library/reader/edge_lines.h"
#include "library/reader/fake_clock.h"
#include "library/reader/scope_choice.h"
#include "library/reader/thread_state.h"
#include "platform/clock/source.h"
#include "platform/page/layout.h"
#include "spanclock/spanclock.h"

namespace sc {

// Thread-safe without locks, and so safe across fork. Results are spanclock_error values.
class Reader {
 public:
  Reader(std::string path, std::string_view scope) : choice_(scope), path_(std::move(path)) {}
  // It is never attached, so all its reads take the slowest way, and only that looks for a fake.
  explicit Reader(std::unique_ptr<FakeClock> fake)
      : choice_(fake->scope()), fake_(std::move(fake)) {}
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader();

  // Maps the page and opens its clocks, unless that would change nothing.
  int attach();

  const std::string& path() const { return path_; }
  FakeClock* fake() const { return fake_.get(); }  // null for a real clock
  Scope scope() const { return choice_.scope(); }
  // Names the cluster and the scope, once a read has succeeded.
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
  int read_named(spanclock_reading& out);
  // In the handle's scope, and in the others that have a span.
  int read_all(PerScope<spanclock_reading>& out);
  // All of `out` but its span, for any of the host's scopes. Call it after a read.
  int find_era(Scope kind, ScopeNow& out);
  // While this stays the same, so do all slots.
  uint64_t slots_written() const;
  int read_monotonic(Span& out);
  int read_utc(UtcSpan& out);
  // How long, by the machine's timers, until a read should be past `time`. Zero if it is.
  int until_past(ClusterTime time, Duration& out);
  // The same, from a span that was just read.
  Duration until_past(ClusterTime time, const Span& span) const;
  int doubtful(DoubtfulWindow& out);
  int last_sync(Span& out);  // the span that the agent published then
  void set_limit(Duration limit) { limit_.store(limit, std::memory_order_relaxed); }
  // The lower of the handle's and the cluster's. Call it after a read has succeeded.
  Duration limit() const { return std::min(limit_.load(), clusters_limit()); }
  Duration clusters_limit() const;

 private:
  // A slot this old, or a refusal, may mean that the page was deleted and made anew. The reader
  // then looks, but no more often than this.
  static constexpr Duration kIdle = kReadersFollowIn;

  using Look = Twin<SlotRecord>::Look;

  // Constant but for its marks. Threads may still be using one that was replaced, so all are
  // kept.
  struct Attachment {
    PageView page;
    const Twin<SlotRecord>* slot = nullptr;  // of the handle's scope
    // The full checks passed when `mark_of_checks` was this. They hold until it changes: an
    // oscillator has one boot and one set of markers, and a suspend is a step.
    std::atomic<uint64_t> checked = 0;
    // `checked` was found to hold, and the slot to be intact, when the coarse wall clock plus the
    // generation plus the slot's digest was this. A step changes that clock, so this spares most
    // reads a second one.
    std::atomic<uint64_t> confirmed = 0;
    ClockSource source;
    uint64_t clock_key = 0;
    bool late_vmclock = false;   // the page had one
    bool lacks_vmclock = false;  // the agent's, which `source` then leaves out
    Attachment* replaced = nullptr;
    // Drawn only where the counter is the cycle counter, scaled, so that reading one is reading
    // both.
    EdgeLines lines;
    // The same for the other scopes. Their edition is that of `lines` plus the page's
    // `sum_of_generations`.
    PerScope<EdgeLines> other_lines;

    bool has_clocks_of(const SlotCopy& copy) const {
      return copy.record.clock_key == clock_key && (copy.late_vmclock != 0) == late_vmclock;
    }
    // What `source` gives, if it has seen no disruption since the slot was made.
    uint64_t vm_marker_for(const SlotCopy& copy) const {
      return lacks_vmclock ? 0 : copy.vm_marker();
    }
    // With markers that can be compared with the slot's.
    RawReading read_clocks(const SlotCopy& copy) const;
  };

  // An intact slot of the handle's scope, and an attachment with the clocks that it was made on.
  struct Loaded : PageView::Loaded {
    Attachment* attachment = nullptr;
  };

  // From the quickest way to read to the slowest. Each leaves anything unusual to the next.
  [[gnu::always_inline]] bool read_cycles(const Attachment& attachment, Span& out,
                                          uint64_t& edition) const;
  [[gnu::noinline]] int read_both_clocks(Span& out, uint64_t& edition);
  int read_in_full(Span& out, uint64_t& edition);

  // As `read_cycles`, for `read_all`.
  bool read_all_cycles(const Attachment& attachment, PerScope<spanclock_reading>& out) const;

  struct Glance {
    LocalTime counter;
    uint64_t edition = 0;
    bool first = false;  // of that edition
  };
  // These take a copy of the slot that `look` is at. All but `glance` need it to be intact.
  [[gnu::always_inline]] std::optional<Glance> glance(Attachment& attachment, Look look,
                                                      const SlotCopy& copy) const;
  static std::optional<SlotSpans> spans_at(LocalTime counter, const Attachment& attachment,
                                           const SlotCopy& copy);
  bool span_at(LocalTime counter, const Attachment& attachment, const SlotCopy& copy,
               Span& out) const;
  void draw_lines(EdgeLines& lines, const Attachment& attachment, const SlotCopy& copy, ScopeId id,
                  uint64_t edition) const;
  bool confirm(const Attachment& attachment, const SlotCopy& copy, LocalTime counter,
               Duration coarse_wall) const;
  struct Checked {
    SlotRead result;
    RawReading now;
    bool settled = false;  // as in ClockMemory::Findings
  };
  // `own` is the slot of the handle's scope, by which it remembers. Nothing as for
  // ClockMemory::observe.
  std::optional<Checked> read_record(ClockMemory::Version memory, const Attachment& attachment,
                                     const PageView::Loaded& loaded, const Slot& own);
  std::optional<int> read_others(PerScope<spanclock_reading>& out);  // likewise
  int load(Loaded& out, bool attached = false);  // `attached`: just now, so don't try again
  int load_newest(Loaded& out);                  // for calls that read no span
  bool follow_page(const Loaded& loaded, const RawReading& now);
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
  ClockMemory memory_;
  const std::string path_;
  const std::unique_ptr<FakeClock> fake_;
};

inline int Reader::read(Span& out, uint64_t& edition) {
  admit_bus_errors();
  const Attachment* attachment = attachment_.load(std::memory_order_acquire);
  if (attachment != nullptr && read_cycles(*attachment, out, edition)) [[likely]]
    return SPANCLOCK_OK;
  // Apart from the results, which can then stay in registers.
  Span span;
  uint64_t slow_edition = 0;
  const int error = read_both_clocks(span, slow_edition);
  out = span;
  edition = slow_edition;
  return error;
}

// Where the kernel works the counter out from the cycle counter, this reads only the latter between
// two ticks of the coarse clock. Comparing the two at every read would compare a clock with itself.
//
// Order: the cycle counter is read after all earlier loads, so it follows the slot's publication
// and whatever the caller has seen. The markers come after it, and ClockSource::read says why that
// needs no fence. The CPU may start the caller's next loads a few hundred nanoseconds out of turn,
// which kReadMargin covers.
inline bool Reader::read_cycles(const Attachment& attachment, Span& out, uint64_t& edition) const {
  const uint64_t version = attachment.lines.version();
  if (version == 0) return false;
  const uint64_t generation = Look(*attachment.slot).generation();
  const uint64_t now = cycles_in_order();
  edition = system_clock(CLOCK_REALTIME_COARSE).count() + generation;
  return attachment.lines.at(
      now, {edition, attachment.source.vm_marker(), limit_.load(std::memory_order_relaxed)},
      version, out);
}

}  // namespace sc
