#include "feeds/segments.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

namespace sc {
namespace {

// A reader's coarse clock lags, so it takes a bound for younger than it is. Two ticks at 100 Hz.
constexpr Duration kCoarseLag = 20ms;
// After the wall clock has misbehaved, it must run well for this long.
constexpr Duration kProbation = 1s;
constexpr Duration kVoidAfter = 1s;
// The two clocks round their readings separately.
constexpr Duration kRounding = 100ns;

constexpr size_t kMappedSize = 80;
constexpr size_t kGenerationAt = 14;

// The first 56 bytes are alike in both layouts. These are the rest's offsets.
struct Layout {
  uint16_t version;
  uint32_t size;
  size_t drift_at;
  size_t status_at;
};
constexpr Layout kFirst{1, 72, 56, 64};
constexpr Layout kSecond{2, 80, 64, 68};

Duration ppm_of(Duration length, uint32_t ppm) {
  return Duration{static_cast<int64_t>(__int128_t{length.count()} * ppm / 1'000'000 + 1)};
}

// Whether the wall clock has certainly stepped, or slewed too fast, between two samples.
bool left_its_course(const SegmentSample& earlier, const SegmentSample& later) {
  const Duration most = later.raw_after - earlier.raw_before;
  const Duration least = later.raw_before - earlier.raw_after;
  const Duration allowed = ppm_of(most, kFastestSlewPpm) + kRounding;
  const Duration wall = later.wall.wall_before - earlier.wall.wall_before;
  return wall > most + allowed || wall < least - allowed;
}

template <class T>
// NOLINTNEXTLINE(readability-non-const-parameter): it is written through the cast
void store(uint8_t* segment, size_t at, T value,
           std::memory_order order = std::memory_order_relaxed) {
  std::atomic_ref(*reinterpret_cast<T*>(segment + at)).store(value, order);
}

void store_time(uint8_t* segment, size_t at, Duration time) {
  store<int64_t>(segment, at, time / 1s);
  store<int64_t>(segment, at + 8, (time % 1s).count());
}

// A sequence lock: the generation is odd during a write, and 0 means that there has been none.
void write_segment(uint8_t* segment, const Layout& layout,
                   const std::optional<SegmentBound>& known) {
  uint16_t generation = 0;
  std::memcpy(&generation, segment + kGenerationAt, sizeof generation);
  generation |= 1U;
  store(segment, kGenerationAt, generation);
  std::atomic_thread_fence(std::memory_order_release);

  store<uint32_t>(segment, 0, 0x414D5A4E);
  store<uint32_t>(segment, 4, 0x43420200);
  store(segment, 8, layout.size);
  store(segment, 12, layout.version);
  // An unknown bound is also as wide as readers can add up, for those that ignore the status.
  const SegmentBound bound = known.value_or(SegmentBound{.bound = 365 * 24h});
  store_time(segment, 16, bound.as_of);
  store_time(segment, 32, bound.as_of + kVoidAfter);
  store<int64_t>(segment, 48, bound.bound.count());
  store(segment, layout.drift_at, bound.drift_ppb);
  store<int32_t>(segment, layout.status_at, known ? 1 : 0);
  if (layout.version == 2) store<uint8_t>(segment, 72, 0);  // readers need no VMClock

  store<uint16_t>(segment, kGenerationAt, generation == UINT16_MAX ? 2 : generation + 1,
                  std::memory_order_release);
}

}  // namespace

// Cluster time parts from the raw clock by up to twice the oscillators' bound plus the steering's
// slew, and the wall clock by its own slew. A twentieth more covers the products of those rates.
std::optional<SegmentBound> SegmentJudge::next(const SegmentSample& sample) {
  const bool on_course = last_ && !left_its_course(*last_, sample);
  if (last_ && !on_course) distrusted_until_ = sample.raw_after + kProbation;
  last_ = sample;
  if (!on_course || sample.raw_before < distrusted_until_ || !sample.era) return std::nullopt;

  const uint32_t ppm =
      (2 * sample.era->oscillator_ppm + sample.era->slew_ppm + kFastestSlewPpm) * 21 / 20;
  const Duration bound = sample.wall.offset_bound() + ppm_of(kCoarseLag, ppm);
  if (bound > sample.era->refuse) return std::nullopt;
  return SegmentBound{sample.coarse, bound, ppm * 1000};
}

void Segments::Unmap::operator()(uint8_t* bytes) const { munmap(bytes, kMappedSize); }

Result<Segments::Mapped> Segments::map(const Path& file, size_t size) {
  const Fd fd(::open(file.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
  void* bytes = MAP_FAILED;
  if (fd && fchmod(fd.get(), 0644) == 0 && ftruncate(fd.get(), static_cast<off_t>(size)) == 0)
    bytes = mmap(nullptr, kMappedSize, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0);
  if (bytes == MAP_FAILED) return fail("can't write {}: {}", file.native(), last_error());
  return Mapped(static_cast<uint8_t*>(bytes));
}

Result<Segments> Segments::open(const Path& folder) {
  auto lock = make_folder(folder).and_then([&] { return lock_file(folder, kLockPatience); });
  if (!lock) return tl::unexpected(lock.error());
  auto first = map(folder / "shm", kFirst.size);
  if (!first) return tl::unexpected(first.error());
  auto second = map(folder / "shm0", kSecond.size);
  if (!second) return tl::unexpected(second.error());
  Segments segments;
  segments.lock_ = std::move(*lock);
  segments.first_ = std::move(*first);
  segments.second_ = std::move(*second);
  segments.write(std::nullopt);
  return segments;
}

void Segments::write(const std::optional<SegmentBound>& bound) {
  write_segment(first_.get(), kFirst, bound);
  write_segment(second_.get(), kSecond, bound);
}

}  // namespace sc
