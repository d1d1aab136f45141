#include "library/reader/reader.h"

#include <bit>
#include <memory>

#include "common/base/check.h"
#include "common/time/leased_read.h"
#include "library/reader/c_types.h"
#include "platform/os/no_cancel.h"

namespace sc {
namespace {

// To another page, in one call. A file system may give one file a new id at each look.
constexpr int kMostMoves = 4;

int error_of(PageFault fault) {
  switch (fault) {
    case PageFault::missing:
      return SPANCLOCK_ERR_NO_PAGE;
    case PageFault::forbidden:
      return SPANCLOCK_ERR_PERMISSION;
    case PageFault::foreign:
    case PageFault::truncated:
    case PageFault::damaged:
      return SPANCLOCK_ERR_BAD_PAGE;
    case PageFault::version:
      return SPANCLOCK_ERR_VERSION;
    case PageFault::system:
      break;
  }
  return SPANCLOCK_ERR_SYSTEM;
}

int error_of(Refusal refusal) {
  switch (refusal) {
    case Refusal::none:
      return SPANCLOCK_OK;
    case Refusal::too_wide:
      return SPANCLOCK_ERR_TOO_WIDE;
    case Refusal::clock_break:
      return SPANCLOCK_ERR_CLOCK_BREAK;
    case Refusal::not_synced:
      break;
  }
  return SPANCLOCK_ERR_NOT_SYNCED;
}

// A step back may restore `steps`, but the memory of a handle that saw the step forward has changed
// for good. The factor keeps two near addresses from making up for a small step.
uint64_t mark_of_checks(int64_t steps, OscillatorId oscillator, ClockMemory::Version memory) {
  return steps + oscillator + std::bit_cast<uintptr_t>(memory) * 0x9e3779b97f4a7c15;
}

}  // namespace

RawReading Reader::Attachment::read_clocks(const SlotCopy& copy) const {
  const Markers& slots = copy.record.slot.baseline.reading.markers;
  RawReading now = source.read();
  // The boot id is there to expose a page from another boot, and one in memory is from this.
  if (source.machine().boot_hidden && page.in_memory() && !source.is_software())
    now.markers.boot = slots.boot;
  now.markers.vm = now.markers.vm == vm_marker_for(copy) ? slots.vm : ~slots.vm;
  return now;
}

Reader::~Reader() {
  for (Attachment* next = attachment_.load(); next != nullptr;)
    delete std::exchange(next, next->replaced);
}

int Reader::attach() try {
  const NoCancel in_a_read;
  const ChecksThrow in_library;
  Attachment* current = attachment_.load(std::memory_order_acquire);
  auto page = PageView::open(path_);
  if (!page) return error_of(page.error());
  const auto notes = page->notes();
  if (!notes) return error_of(notes.error());
  // This touches the rest of the file, for which a full folder may have no room.
  std::ignore = page->scopes();
  if (page->detached()) return SPANCLOCK_ERR_BAD_PAGE;
  const uint64_t late_word = page->late_vmclock();
  const bool late = late_word != 0;
  ClockOptions clocks = agents_clocks(notes->clock, late_word);
  // A device that appears late takes no reads away, but a handle that has watched it needs it.
  const bool lacks = clocks != notes->clock &&
                     (current == nullptr || current->source.options().vmclock != clocks.vmclock) &&
                     lacks_vmclock(clocks);
  if (lacks) clocks.vmclock = kNoVmClock;
  auto source = ClockSource::open(clocks);
  if (!source) return SPANCLOCK_ERR_NO_CLOCK;

  const uint64_t key = clock_key_of(notes->clock);
  if (current != nullptr && current->page.id() == page->id() && !current->page.detached() &&
      current->clock_key == key && current->late_vmclock == late &&
      current->source.same_as(*source))
    return SPANCLOCK_OK;
  const Twin<SlotRecord>* slot = &page->slot(scope());
  auto fresh = std::make_unique<Attachment>(std::move(*page), slot, 0, 0, std::move(*source), key);
  fresh->late_vmclock = late;
  fresh->lacks_vmclock = lacks;
  fresh->replaced = current;
  // If this fails, another thread has just done the same.
  if (attachment_.compare_exchange_strong(current, fresh.get(), std::memory_order_acq_rel))
    std::ignore = fresh.release();
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

int Reader::load(Loaded& out, bool attached) {
  for (;; attached = true) {
    Attachment* attachment = attachment_.load(std::memory_order_acquire);
    int error = SPANCLOCK_ERR_NOT_SYNCED;
    if (attachment != nullptr) {
      const PageView::Loaded loaded = attachment->page.load(scope());
      if (loaded.generation == 0 && !attachment->page.detached()) {
        if (attached || !may_look_again()) return error;
      } else if (!loaded.intact) {
        error = SPANCLOCK_ERR_BAD_PAGE;
      } else if (attachment->has_clocks_of(loaded)) {
        out = {loaded, attachment};
        return SPANCLOCK_OK;
      }
    }
    if (attached) return error;
    if (const int failed = attach(); failed != SPANCLOCK_OK) return failed;
  }
}

int Reader::load_newest(Loaded& out) {
  admit_bus_errors();
  for (int moves = 0;; ++moves) {
    if (const int error = load(out); error != SPANCLOCK_OK) return error;
    if (moves == kMostMoves || !follow_page(out, out.attachment->read_clocks(out)))
      return SPANCLOCK_OK;
  }
}

// Moves to a page that has replaced an idle one, and says whether it did. Clocks off course may
// mean that this process has moved to another namespace or machine.
bool Reader::follow_page(const Loaded& loaded, const RawReading& now) {
  const Slot& slot = loaded.record.slot;
  const bool on_course = slot.baseline.instant(now).has_value();
  const bool idle = slot.era.id == 0 || now.counter - slot.estimate.as_of > kIdle;
  // An agent empties the page that it leaves, and no thread must fail while another moves on.
  if (slot.era.id == 0 && page_was_replaced(*loaded.attachment) && attach() == SPANCLOCK_OK)
    return attachment_.load() != loaded.attachment;
  return (idle || !on_course) && may_look_again() &&
         (!on_course || page_was_replaced(*loaded.attachment)) && attach() == SPANCLOCK_OK &&
         attachment_.load() != loaded.attachment;
}

// Whether the slot is of the handle's timescale.
int Reader::admit(const Loaded& loaded, bool for_good) {
  const uint64_t key = loaded.record.scope_key;
  if (key == choice_.key()) return SPANCLOCK_OK;
  const auto scopes = loaded.attachment->page.scopes();
  if (!scopes) return error_of(scopes.error());
  if (const int error = choice_.find_in(*scopes); error != SPANCLOCK_OK) return error;
  if (key != scopes->key(scope())) return SPANCLOCK_ERR_NOT_SYNCED;  // its slot is yet to come
  return for_good ? choice_.settle_on(*scopes) : SPANCLOCK_OK;
}

int Reader::find_scope() {
  Loaded loaded;
  const int error = load(loaded, /*attached=*/true);
  return error != SPANCLOCK_OK ? error : admit(loaded, false);
}

int Reader::scopes(ScopesRecord& out) {
  if (fake_) {
    out = fake_->scopes();
    return SPANCLOCK_OK;
  }
  Loaded loaded;
  if (const int error = load_newest(loaded); error != SPANCLOCK_OK) return error;
  const auto scopes = loaded.attachment->page.scopes();
  if (!scopes) return error_of(scopes.error());
  out = *scopes;
  return choice_.find_in(out);
}

bool Reader::confirm(const Attachment& attachment, const SlotCopy& copy, LocalTime counter,
                     Duration coarse_wall) const {
  const SlotRecord& record = copy.record;
  const Slot& slot = record.slot;
  return intact(copy) && slot.era.id != 0 && attachment.has_clocks_of(copy) &&
         record.scope_key == choice_.key() && !memory_.went_back(slot) &&
         (counter - slot.estimate.as_of <= kIdle || !look_is_due(coarse_wall)) &&
         mark_of_checks(steps_mark(coarse_wall), slot.baseline.oscillator, memory_.version()) ==
             attachment.checked.load(std::memory_order_relaxed);
}

std::optional<SlotSpans> Reader::spans_at(LocalTime counter, const Attachment& attachment,
                                          const SlotCopy& copy) {
  const Slot& slot = copy.record.slot;
  if (attachment.vm_marker_for(copy) != attachment.source.vm_marker()) return std::nullopt;
  const Duration elapsed = counter - slot.estimate.as_of;
  if (elapsed <= 0ns || elapsed > kLongestElapsed) return std::nullopt;
  return SlotSpans(slot.estimate.span, slot.per_tick, copy.more.held, elapsed, elapsed,
                   copy.course());
}

[[gnu::flatten]] bool Reader::span_at(LocalTime counter, const Attachment& attachment,
                                      const SlotCopy& copy, Span& out) const {
  const Duration refuse = copy.record.slot.era.refuse;
  const auto spans = spans_at(counter, attachment, copy);
  if (!spans) return false;
  const SlotRead result = within_limit(
      spans->both(), std::min(refuse - spans->gain, limit_.load(std::memory_order_relaxed)));
  out = result.span;
  return result.refusal == Refusal::none;
}

// Lets `read_cycles` serve the rest of this edition, if the agent vouches for the clock source.
// An `id` of 0 stands for a scope with no span, and `copy` is then the handle's own.
void Reader::draw_lines(EdgeLines& lines, const Attachment& attachment, const SlotCopy& copy,
                        ScopeId id, uint64_t edition) const {
  // Longer, and the thread was held up between the clocks, which would blur the lines.
  constexpr Duration kLongestPause = 250ns;
  // A live agent moves the baseline once a second, or at each round if those are slower.
  constexpr Duration kAgentGone = 10s;

  if (!attachment.page.counter_is_cycles()) return;
  const Slot& slot = copy.record.slot;
  const EdgeLines::Terms terms{edition, attachment.vm_marker_for(copy), limit_.load()};
  const uint64_t version = lines.version();
  Span drawn;
  // Drawing again what another thread has drawn would send all readers here once more.
  if (lines.at(cycles_in_order(), terms, version, drawn)) return;
  if (id == 0) {
    lines.draw(cycles_in_order(), terms, version, {}, {}, {});
    return;
  }

  const uint64_t before = cycles_in_order();
  const LocalTime counter{attachment.source.machine().counter()};
  const auto cycles_paused = static_cast<int64_t>(cycles_in_order() - before);

  const int64_t scale = slot.baseline.scale.per_cycle;
  const Duration length = WitnessScale::times(EdgeLines::kCycles, scale);
  if (cycles_paused < 0 || WitnessScale::times(cycles_paused, scale) > kLongestPause ||
      length > 500ms || counter - slot.baseline.reading.counter > kAgentGone)
    return;
  const auto first = spans_at(counter, attachment, copy);
  const auto middle = spans_at(counter + length / 2, attachment, copy);
  const auto last = spans_at(counter + length, attachment, copy);
  if (!first || !middle || !last) return;
  // The edges of each span are straight or bend outward, so a chord holds. That of their
  // intersection would not. So each line follows the span that is now the tighter on its side.
  const Span end{(first->own.earliest > first->other.earliest ? last->own : last->other).earliest,
                 (first->own.latest < first->other.latest ? last->own : last->other).latest};
  // Near a bend the lines soon lie outside the exact span. They are then cut short, so that all
  // handles agree to within 0.3 µs.
  const Duration bow =
      first->both().half_width() + end.half_width() - 2 * middle->both().half_width();
  const bool straight = end == last->both() && bow < 20ns;
  const Duration limit =
      std::min(terms.limit, slot.era.refuse - first->gain) - 2ns;  // for the lines' rounding
  const SlotRead from = within_limit(first->both(), limit);
  const SlotRead to = within_limit(end, limit);
  if (from.refusal == Refusal::none && to.refusal == Refusal::none)
    lines.draw(before + cycles_paused / 2, terms, version, {slot.era.id, id}, from.span, to.span,
               straight ? EdgeLines::kCycles : EdgeLines::kCycles / 32);
}

// Reads the counter and the witness, and learns from the coarse wall clock that there was no
// reboot, suspend or step. The hypervisor's marker is left to the caller. The order is as in
// `read_cycles`: the kernel's read of the counter waits for all earlier loads.
inline std::optional<Reader::Glance> Reader::glance(Attachment& attachment, Look look,
                                                    const SlotCopy& copy) const {
  if (attachment.source.is_software()) return std::nullopt;
  const LocalTime counter{attachment.source.machine().counter()};
  const uint64_t witness = cycles();
  const Duration coarse_wall = system_clock(CLOCK_REALTIME_COARSE);
  const uint64_t edition = coarse_wall.count() + look.generation();
  const uint64_t mark = edition + copy.digest();
  const bool first = mark != attachment.confirmed.load(std::memory_order_relaxed);
  if (!look.current() || (first && !confirm(attachment, copy, counter, coarse_wall)) ||
      !copy.record.slot.baseline.in_step(counter, witness))
    return std::nullopt;
  if (first) attachment.confirmed.store(mark, std::memory_order_relaxed);
  return Glance{counter, edition, first};
}

int Reader::read_both_clocks(Span& out, uint64_t& edition) {
  Attachment* attachment = attachment_.load(std::memory_order_acquire);
  if (attachment == nullptr) return read_in_full(out, edition);
  const Look look(*attachment->slot);
  const SlotCopy copy = attachment->page.copy(scope(), look);
  const auto seen = glance(*attachment, look, copy);
  if (!seen || !span_at(seen->counter, *attachment, copy, out)) return read_in_full(out, edition);
  edition = seen->edition;
  // Not at the first read of an edition, which on a host that reads little is the only one.
  if (!seen->first) draw_lines(attachment->lines, *attachment, copy, choice_.id(), edition);
  return SPANCLOCK_OK;
}

// With every check.
std::optional<Reader::Checked> Reader::read_record(ClockMemory::Version memory,
                                                   const Attachment& attachment,
                                                   const PageView::Loaded& loaded,
                                                   const Slot& own) {
  const Slot& slot = loaded.record.slot;
  const RawReading now = attachment.read_clocks(loaded);
  const auto findings = memory_.observe(memory, own, now, loaded.wall_steps, loaded.summit,
                                        loaded.steps_watched, attachment.source);
  if (!findings) return std::nullopt;
  const auto [broken, lost, settled] = *findings;
  if (broken) return Checked{{Refusal::clock_break, {}}, now};
  const Duration limit = limit_.load(std::memory_order_relaxed);
  SlotRead result = read_covered({slot, loaded.more.held, {}, loaded.course()}, now, lost, limit);
  if (const auto& terms = loaded.terms;
      result.refusal == Refusal::too_wide && terms && terms->expiry != ClusterTime{}) {
    DelayedSlot leased = loaded.unlimited();
    leased.slot.baseline = slot.baseline;  // `now` has the markers of that one
    const HeldLease lease{terms->expiry,
                          terms->has_base != 0 ? std::optional{terms->base} : std::nullopt};
    if (const auto other = past_lowered_limit(leased, lease, now, lost))
      result = read_covered(*other, now, lost, limit);
  }
  return Checked{result, now, settled};
}

int Reader::read_in_full(Span& out, uint64_t& edition) try {
  if (fake_) {
    spanclock_reading reading{};
    const int error = fake_->read(limit(), reading);
    out = span_of(reading.span);
    edition = FakeClock::kEdition;
    return error;
  }
  const ChecksThrow in_library;
  for (int moves = 0;;) {
    const ClockMemory::Version memory = memory_.version();
    Loaded loaded;
    if (const int error = load(loaded); error != SPANCLOCK_OK) return error;
    Attachment* attachment = loaded.attachment;
    const Slot& slot = loaded.record.slot;
    const ClockSource& source = attachment->source;

    // Before the checks, so that a suspend after them changes it.
    const Duration coarse_wall = system_clock(CLOCK_REALTIME_COARSE);
    const int64_t steps = source.is_software() ? 0 : steps_mark(coarse_wall);
    const auto checked = read_record(memory, *attachment, loaded, slot);
    if (!checked) continue;
    const auto [result, now, settled] = *checked;
    if (moves++ < kMostMoves && follow_page(loaded, now)) continue;

    if (const int error = admit(loaded, result.refusal == Refusal::none); error != SPANCLOCK_OK)
      return error;
    if (slot.baseline.instant(now) && settled && !source.is_software())
      attachment->checked = mark_of_checks(steps, slot.baseline.oscillator, memory);
    if (!settled) attachment->checked = 0;
    out = result.span;
    edition = coarse_wall.count() + loaded.generation;
    return error_of(result.refusal);
  }
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

// The era is that of the span if the slot stayed the same throughout the read.
int Reader::read_named(spanclock_reading& out) {
  admit_bus_errors();
  if (fake_) return fake_->read(limit(), out);
  for (;;) {
    const Attachment* attachment = attachment_.load(std::memory_order_acquire);
    const auto look = attachment != nullptr ? std::optional(Look(*attachment->slot)) : std::nullopt;
    Span span;
    if (const int error = read(span); error != SPANCLOCK_OK) return error;
    if (!look || attachment != attachment_.load(std::memory_order_acquire)) continue;
    const uint64_t era = look->field(offsetof(Slot, era.id));
    const uint64_t key = look->field(offsetof(SlotRecord, scope_key));
    if (!look->current()) continue;
    // The file may have been cut short since the span was read.
    if (era == 0 || key != choice_.key()) return SPANCLOCK_ERR_BAD_PAGE;
    out = {to_c(span), {choice_.cluster(), era, static_cast<uint8_t>(scope()), choice_.id()}};
    return SPANCLOCK_OK;
  }
}

inline bool Reader::read_all_cycles(const Attachment& attachment,
                                    PerScope<spanclock_reading>& out) const {
  if (attachment.lines.version() == 0) return false;
  const Scope own = scope();
  const auto lines_of = [&](Scope kind) -> const EdgeLines& {
    return kind == own ? attachment.lines : attachment.other_lines[kind];
  };
  PerScope<uint64_t> versions;
  for (const Scope kind : kScopes) versions[kind] = lines_of(kind).version();
  const uint64_t generation = Look(*attachment.slot).generation();
  const uint64_t generations = attachment.page.sum_of_generations();
  const uint64_t now = cycles_in_order();
  const uint64_t edition = system_clock(CLOCK_REALTIME_COARSE).count() + generation;
  EdgeLines::Terms terms{0, attachment.source.vm_marker(), limit_.load(std::memory_order_relaxed)};
  for (const Scope kind : kScopes) {
    terms.edition = kind == own ? edition : edition + generations;
    const auto [era, id] = lines_of(kind).label();
    Span span;
    if (!lines_of(kind).at(now, terms, versions[kind], span)) return false;
    if (id != 0) out[kind] = {to_c(span), {choice_.cluster(), era, static_cast<uint8_t>(kind), id}};
  }
  return true;
}

int Reader::read_all(PerScope<spanclock_reading>& out) try {
  admit_bus_errors();
  const Attachment* attachment = attachment_.load(std::memory_order_acquire);
  if (attachment != nullptr && read_all_cycles(*attachment, out)) [[likely]]
    return SPANCLOCK_OK;
  out = {};
  const ChecksThrow in_library;
  if (const int error = read_named(out[scope()]); error != SPANCLOCK_OK) return error;
  if (fake_) {
    for (const Scope kind : kScopes)
      if (kind != scope()) fake_->read(kind, limit(), out[kind]);
    return SPANCLOCK_OK;
  }
  for (;;)
    if (const auto result = read_others(out)) return *result;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

std::optional<int> Reader::read_others(PerScope<spanclock_reading>& out) {
  const ClockMemory::Version memory = memory_.version();
  Attachment& attachment = *attachment_.load(std::memory_order_acquire);
  // Before the records, so that lines drawn from newer ones match no later read.
  const uint64_t generations = attachment.page.sum_of_generations();
  const auto scopes = attachment.page.scopes();
  if (!scopes) return error_of(scopes.error());
  if (const int error = choice_.find_in(*scopes); error != SPANCLOCK_OK) return error;

  // The checks of the clocks hold for every slot on the same oscillator.
  const Look look(*attachment.slot);
  const SlotCopy own = attachment.page.copy(scope(), look);
  const auto seen = glance(attachment, look, own);
  const PageView::Loaded checked = seen ? PageView::Loaded{own} : attachment.page.load(scope());
  if (!seen && !checked.intact) return SPANCLOCK_ERR_BAD_PAGE;
  const Slot& own_slot = checked.record.slot;
  // The others' lines are of use only beside the handle's own.
  Span own_span;
  uint64_t edition = 0;
  const bool draws = seen && read_cycles(attachment, own_span, edition);
  const auto draw = [&](Scope kind, const SlotCopy& copy, ScopeId id) {
    if (draws)
      draw_lines(attachment.other_lines[kind], attachment, copy, id, seen->edition + generations);
  };
  for (const Scope kind : kScopes) {
    if (kind == scope()) continue;
    const PageView::Loaded loaded =
        scopes->id(kind) != 0 ? attachment.page.load(kind) : PageView::Loaded{};
    const SlotRecord& record = loaded.record;
    if (record.scope_key != scopes->key(kind) || !attachment.has_clocks_of(loaded) ||
        record.slot.era.id == 0 || !loaded.intact) {
      draw(kind, own, 0);
      continue;
    }
    SlotRead other;
    if (!seen || record.slot.baseline.oscillator != own_slot.baseline.oscillator ||
        !span_at(seen->counter, attachment, loaded, other.span)) {
      const auto in_full = read_record(memory, attachment, loaded, own_slot);
      if (!in_full) return std::nullopt;
      other = in_full->result;
    } else {
      draw(kind, loaded, scopes->id(kind));
    }
    if (other.refusal != Refusal::none) continue;
    out[kind] = {
        to_c(other.span),
        {scopes->cluster, record.slot.era.id, static_cast<uint8_t>(kind), scopes->id(kind)}};
  }
  return SPANCLOCK_OK;
}

int Reader::find_era(Scope kind, ScopeNow& out) {
  if (fake_) {
    fake_->find_era(kind, out);
    return SPANCLOCK_OK;
  }
  const PageView& page = attachment_.load(std::memory_order_acquire)->page;
  const PageView::Loaded loaded = page.load(kind);
  // After the slot, since the agent writes it before one.
  const auto scopes = page.scopes();
  if (!scopes) return error_of(scopes.error());
  if (loaded.generation != 0 && !loaded.intact) return SPANCLOCK_ERR_BAD_PAGE;
  if (const int error = choice_.find_in(*scopes); error != SPANCLOCK_OK) return error;
  if (loaded.record.scope_key != scopes->key(kind) || loaded.record.slot.era.id == 0)
    return SPANCLOCK_ERR_NOT_SYNCED;
  out.era = loaded.unlimited().slot.era;
  out.clusters_era = out.era.id;
  if (const auto& terms = loaded.terms) {
    out.unbroken_since = terms->unbroken_since;
    if (terms->expiry != ClusterTime{}) out.expiry = terms->expiry;
  } else if (kind != Scope::cluster) {
    out.unbroken_since = kNotKnownUnbroken;  // an agent of 0.6.0 hears of no resume
  }
  return SPANCLOCK_OK;
}

uint64_t Reader::slots_written() const {
  admit_bus_errors();
  const Attachment* attachment = attachment_.load(std::memory_order_acquire);
  return attachment != nullptr ? attachment->page.sum_of_generations() : 0;
}

int Reader::read_utc(UtcSpan& out) {
  PerScope<spanclock_reading> all;
  const int error = scope() == Scope::cluster ? read_named(all.cluster()) : read_all(all);
  if (error != SPANCLOCK_OK) return error;
  const auto& [span, timescale] = all.cluster();
  if (fake_) {
    if (timescale.scope_id == 0) return SPANCLOCK_ERR_NO_UTC;
    out = {UtcTime{Duration{span.earliest_ns}}, UtcTime{Duration{span.latest_ns}}};
    return SPANCLOCK_OK;
  }
  const auto utc = attachment_.load(std::memory_order_acquire)->page.utc();
  if (!utc || utc->cluster != timescale.cluster || utc->era != timescale.era)
    return SPANCLOCK_ERR_NO_UTC;
  out = utc_of(span_of(span), utc->offset(), utc->real_per_cluster);
  return out.half_width() > utc->refuse ? SPANCLOCK_ERR_NO_UTC : SPANCLOCK_OK;
}

Duration Reader::clusters_limit() const {
  if (fake_) return FakeClock::kRefusalLimit;
  return attachment_.load(std::memory_order_acquire)->page.refusal_limit(scope());
}

bool Reader::look_is_due(Duration coarse_wall) const {
  return std::chrono::abs(coarse_wall - last_look_.load(std::memory_order_relaxed)) >= kIdle;
}

bool Reader::may_look_again() {
  const Duration now = system_clock(CLOCK_REALTIME_COARSE);
  if (!look_is_due(now)) return false;
  last_look_.store(now, std::memory_order_relaxed);
  return true;
}

bool Reader::page_was_replaced(const Attachment& attachment) const {
  const auto present = FileId::at(path_);
  return present && present != attachment.page.id();
}

int Reader::read_monotonic(Span& out) {
  // Loaded first: a center that another thread reaches later needn't hold this read up.
  ClusterTime highest = highest_.center.load(std::memory_order_acquire);
  if (const int error = read(out); error != SPANCLOCK_OK) return error;
  if (out.center() < highest) {
    const Duration half_width = highest - out.earliest;
    if (half_width > limit()) return SPANCLOCK_ERR_TOO_WIDE;
    out.latest = highest + half_width;
  }
  // A thread that loses a race sets the mark a little ahead. All reads until then only load it,
  // instead of queueing to write it.
  constexpr Duration kAheadInARace = 4us;
  for (Duration ahead{}; highest < out.center(); ahead = kAheadInARace) {
    if (highest_.center.compare_exchange_strong(highest, out.center() + ahead)) break;
  }
  return SPANCLOCK_OK;
}

int Reader::until_past(ClusterTime time, Duration& out) {
  Span span;
  if (const int error = read(span); error != SPANCLOCK_OK) return error;
  out = until_past(time, span);
  return SPANCLOCK_OK;
}

Duration Reader::until_past(ClusterTime time, const Span& span) const {
  if (span.earliest > time) return 0ns;
  if (fake_) return FakeClock::kLookEvery;
  // The lower edge moves slower than the counter, by 350 ppm at the default rates.
  const Duration behind = std::min(time, span.earliest + kLongestElapsed) - span.earliest + 1ns;
  const ClockSource& source = attachment_.load(std::memory_order_acquire)->source;
  return std::max(source.machine_duration(behind + behind / 2048), 1ns);
}

int Reader::last_sync(Span& out) {
  Loaded loaded;
  if (const int error = load(loaded); error != SPANCLOCK_OK) return error;
  if (const int error = admit(loaded, false); error != SPANCLOCK_OK) return error;
  if (loaded.record.slot.era.id == 0) return SPANCLOCK_ERR_NOT_SYNCED;
  out = loaded.record.slot.estimate.span;
  return SPANCLOCK_OK;
}

int Reader::doubtful(DoubtfulWindow& out) {
  if (fake_) {
    out = {};
    return SPANCLOCK_OK;
  }
  Loaded loaded;
  if (const int error = load_newest(loaded); error != SPANCLOCK_OK) return error;
  if (const int error = admit(loaded, false); error != SPANCLOCK_OK) return error;
  out = loaded.record.slot.doubtful;
  return SPANCLOCK_OK;
}

}  // namespace sc
