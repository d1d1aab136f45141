#include "reader/reader.h"

#include <memory>

#include "reader/c_types.h"

namespace sc {
namespace {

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

}  // namespace

Reader::~Reader() {
  for (Attachment* next = attachment_.load(); next != nullptr;)
    delete std::exchange(next, next->replaced);
}

int Reader::attach() try {
  Attachment* current = attachment_.load(std::memory_order_acquire);
  auto page = PageView::open(path_);
  if (!page) return error_of(page.error());
  if (scope() != Scope::cluster && !page->has_scopes()) return SPANCLOCK_ERR_VERSION;
  const auto notes = page->notes();
  if (!notes) return error_of(notes.error());
  auto source = ClockSource::open(notes->clock);
  if (!source) return SPANCLOCK_ERR_NO_CLOCK;

  const uint64_t key = clock_key_of(notes->clock);
  if (current != nullptr && current->page.id() == page->id() && current->clock_key == key &&
      current->page.has_scopes() == page->has_scopes() && current->source.same_as(*source))
    return SPANCLOCK_OK;
  const Twin<SlotRecord>* slot = &page->slot(scope());
  auto fresh =
      std::make_unique<Attachment>(std::move(*page), slot, 0, 0, std::move(*source), key, current);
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
      const auto [record, generation] = attachment->slot->load();
      if (generation == 0) {
        if (attached || !may_look_again()) return error;
      } else if (!intact(record)) {
        error = SPANCLOCK_ERR_BAD_PAGE;
      } else if (record.clock_key == attachment->clock_key &&
                 (record.scope_key == 0 || attachment->page.has_scopes())) {
        out = {attachment, record, generation};
        return SPANCLOCK_OK;
      }
    }
    if (attached) return error;
    if (const int failed = attach(); failed != SPANCLOCK_OK) return failed;
  }
}

// Whether the slot is of the handle's timescale. An agent of format 1 doesn't say.
int Reader::admit(const Loaded& loaded, bool for_good) {
  const uint64_t key = loaded.record.scope_key;
  if (key == 0 || key == choice_.key()) return SPANCLOCK_OK;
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
  Loaded loaded;
  if (const int error = load(loaded); error != SPANCLOCK_OK) return error;
  if (loaded.record.scope_key == 0) return SPANCLOCK_ERR_VERSION;
  const auto scopes = loaded.attachment->page.scopes();
  if (!scopes) return error_of(scopes.error());
  out = *scopes;
  return choice_.find_in(out);
}

bool Reader::confirm(Attachment& attachment, Look look, LocalTime counter,
                     Duration coarse_wall) const {
  const SlotRecord record = look.whole();
  const Slot& slot = record.slot;
  const uint64_t checked = attachment.checked.load(std::memory_order_relaxed);
  if (!look.current() || !intact(record) || slot.era.id == 0 ||
      record.clock_key != attachment.clock_key || record.scope_key != choice_.key() ||
      (counter - slot.estimate.as_of > kIdle && look_is_due(coarse_wall)) ||
      steps_mark(coarse_wall) + slot.baseline.oscillator != checked)
    return false;
  attachment.confirmed.store(coarse_wall.count() + look.generation(), std::memory_order_relaxed);
  return true;
}

int Reader::read_in_full(Span& out, uint64_t& edition) {
  FullRead read;
  const int error = read_in_full(read);
  out = read.span;
  edition = read.edition;
  return error;
}

int Reader::read_in_full(FullRead& out) {
  for (;;) {
    if (const int error = load(out.from); error != SPANCLOCK_OK) return error;
    Attachment* attachment = out.from.attachment;
    const Slot& slot = out.from.record.slot;
    const ClockSource& source = attachment->source;

    // Before the checks, so that a suspend after them changes it.
    const Duration coarse_wall = system_clock(CLOCK_REALTIME_COARSE);
    const int64_t steps = source.is_software() ? 0 : steps_mark(coarse_wall);
    const RawReading now = source.read();
    const SlotRead result = read_slot(slot, now, limit_.load(std::memory_order_relaxed));
    const bool on_course = slot.baseline.instant(now).has_value();

    // Clocks off course may mean that this process has moved to another namespace or machine.
    const bool idle = slot.era.id == 0 || now.counter - slot.estimate.as_of > kIdle;
    if ((idle || !on_course) && may_look_again() &&
        (!on_course || page_was_replaced(*attachment)) && attach() == SPANCLOCK_OK &&
        attachment_.load() != attachment)
      continue;

    if (const int error = admit(out.from, result.refusal == Refusal::none); error != SPANCLOCK_OK)
      return error;
    if (on_course && !source.is_software())
      attachment->checked.store(steps + slot.baseline.oscillator, std::memory_order_relaxed);
    out.span = result.span;
    out.edition = coarse_wall.count() + out.from.generation;
    return error_of(result.refusal);
  }
}

int Reader::read_named(PerScope<spanclock_reading>& out, bool all) {
  FullRead own;
  if (const int error = read_in_full(own); error != SPANCLOCK_OK) return error;
  if (own.from.record.scope_key == 0) return SPANCLOCK_ERR_VERSION;
  const Attachment& attachment = *own.from.attachment;
  const auto scopes = attachment.page.scopes();
  if (!scopes) return error_of(scopes.error());
  if (const int error = choice_.find_in(*scopes); error != SPANCLOCK_OK) return error;

  const auto note = [&](Scope kind, const Span& span, const Era& era) {
    out[kind] = {to_c(span),
                 {scopes->cluster, era.id, static_cast<uint8_t>(kind), scopes->id(kind)}};
  };
  note(scope(), own.span, own.from.record.slot.era);
  if (!all) return SPANCLOCK_OK;
  PerScope<SlotRecord> records;
  for (const Scope kind : kScopes) {
    if (kind != scope()) records[kind] = attachment.page.slot(kind).load().value;
  }
  const RawReading now = attachment.source.read();
  for (const Scope kind : kScopes) {
    const SlotRecord& record = records[kind];
    if (record.scope_key != scopes->key(kind) || scopes->id(kind) == 0 ||
        record.clock_key != attachment.clock_key || !intact(record))
      continue;
    const SlotRead other = read_slot(record.slot, now, limit_.load(std::memory_order_relaxed));
    if (other.refusal == Refusal::none) note(kind, other.span, record.slot.era);
  }
  return SPANCLOCK_OK;
}

Duration Reader::limit() {
  Loaded loaded;
  return load(loaded) == SPANCLOCK_OK ? std::min(limit_.load(), loaded.record.slot.era.refuse)
                                      : 0ns;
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
  if (out.center() < highest && !planted("center-goes-back")) {
    const Duration half_width = highest - out.earliest;
    if (half_width > limit()) return SPANCLOCK_ERR_TOO_WIDE;
    out.latest = highest + half_width;
  }
  while (highest < out.center() && !highest_.center.compare_exchange_weak(highest, out.center())) {
  }
  return SPANCLOCK_OK;
}

int Reader::until_past(ClusterTime time, Duration& out) {
  Span span;
  if (const int error = read(span); error != SPANCLOCK_OK) return error;
  out = 0ns;
  if ((planted("wait-for-center") ? span.center() : span.earliest) > time) return SPANCLOCK_OK;
  // The lower edge moves slower than the counter, by 350 ppm at the default rates.
  const Duration behind = std::min(time, span.earliest + kLongestElapsed) - span.earliest + 1ns;
  const ClockSource& source = attachment_.load(std::memory_order_acquire)->source;
  out = std::max(source.machine_duration(behind + behind / 2048), 1ns);
  return SPANCLOCK_OK;
}

int Reader::doubtful(DoubtfulWindow& out) {
  Loaded loaded;
  if (const int error = load(loaded); error != SPANCLOCK_OK) return error;
  if (const int error = admit(loaded, false); error != SPANCLOCK_OK) return error;
  out = loaded.record.slot.doubtful;
  return SPANCLOCK_OK;
}

}  // namespace sc
