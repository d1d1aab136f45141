#include "reader/reader.h"

#include <memory>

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
  const auto notes = page->notes();
  if (!notes) return error_of(notes.error());
  auto source = ClockSource::open(notes->clock);
  if (!source) return SPANCLOCK_ERR_NO_CLOCK;

  const uint64_t key = clock_key_of(notes->clock);
  if (current != nullptr && current->page.id() == page->id() && current->clock_key == key &&
      current->source.same_as(*source))
    return SPANCLOCK_OK;
  auto fresh =
      std::make_unique<Attachment>(std::move(*page), 0, 0, std::move(*source), key, current);
  // If this fails, another thread has just done the same.
  if (attachment_.compare_exchange_strong(current, fresh.get(), std::memory_order_acq_rel))
    std::ignore = fresh.release();
  return SPANCLOCK_OK;
} catch (const std::exception&) {
  return SPANCLOCK_ERR_SYSTEM;
}

// An intact slot, and an attachment with the clocks that it was made on.
int Reader::load(Attachment*& attachment, Twin<SlotRecord>::Loaded& loaded) {
  for (bool attached = false;; attached = true) {
    attachment = attachment_.load(std::memory_order_acquire);
    int error = SPANCLOCK_ERR_NOT_SYNCED;
    if (attachment != nullptr) {
      loaded = attachment->page.layout().slot.load();
      if (loaded.generation == 0) {
        if (attached || !may_look_again()) return error;
      } else if (!intact(loaded.value)) {
        error = SPANCLOCK_ERR_BAD_PAGE;
      } else if (loaded.value.clock_key == attachment->clock_key) {
        return SPANCLOCK_OK;
      }
    }
    if (attached) return error;
    if (const int failed = attach(); failed != SPANCLOCK_OK) return failed;
  }
}

bool Reader::confirm(Attachment& attachment, Look look, LocalTime counter,
                     Duration coarse_wall) const {
  const SlotRecord record = look.whole();
  const Slot& slot = record.slot;
  const uint64_t checked = attachment.checked.load(std::memory_order_relaxed);
  if (!look.current() || !intact(record) || slot.era.id == 0 ||
      record.clock_key != attachment.clock_key ||
      (counter - slot.estimate.as_of > kIdle && look_is_due(coarse_wall)) ||
      steps_mark(coarse_wall) + slot.baseline.oscillator != checked)
    return false;
  attachment.confirmed.store(coarse_wall.count() + look.generation(), std::memory_order_relaxed);
  return true;
}

int Reader::read_in_full(Span& out) {
  for (;;) {
    Attachment* attachment = nullptr;
    Twin<SlotRecord>::Loaded loaded;
    if (const int error = load(attachment, loaded); error != SPANCLOCK_OK) return error;
    const Slot& slot = loaded.value.slot;
    const ClockSource& source = attachment->source;

    // Before the checks, so that a suspend after them changes it.
    const int64_t steps =
        source.is_software() ? 0 : steps_mark(system_clock(CLOCK_REALTIME_COARSE));
    const RawReading now = source.read();
    const SlotRead result = read_slot(slot, now, limit_.load(std::memory_order_relaxed));
    const bool on_course = slot.baseline.instant(now).has_value();

    // Clocks off course may mean that this process has moved to another namespace or machine.
    const bool idle = slot.era.id == 0 || now.counter - slot.estimate.as_of > kIdle;
    if ((idle || !on_course) && may_look_again() &&
        (!on_course || page_was_replaced(*attachment)) && attach() == SPANCLOCK_OK &&
        attachment_.load() != attachment)
      continue;

    if (on_course && !source.is_software())
      attachment->checked.store(steps + slot.baseline.oscillator, std::memory_order_relaxed);
    out = result.span;
    return error_of(result.refusal);
  }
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
    Attachment* attachment = nullptr;
    Twin<SlotRecord>::Loaded loaded;
    if (const int error = load(attachment, loaded); error != SPANCLOCK_OK) return error;
    const Duration half_width = highest - out.earliest;
    if (half_width > std::min(limit_.load(), loaded.value.slot.era.refuse))
      return SPANCLOCK_ERR_TOO_WIDE;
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
  Attachment* attachment = nullptr;
  Twin<SlotRecord>::Loaded loaded;
  if (const int error = load(attachment, loaded); error != SPANCLOCK_OK) return error;
  out = loaded.value.slot.doubtful;
  return SPANCLOCK_OK;
}

}  // namespace sc
