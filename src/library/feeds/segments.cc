#include "library/feeds/segments.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "common/wire/codec.h"

namespace sc {
namespace {

// A reader's coarse clock lags, so it takes a bound for younger than it is. Two ticks at 100 Hz.
constexpr Duration kCoarseLag = 20ms;
// After the wall clock has misbehaved, it must run well for this long.
constexpr Duration kProbation = 1s;
constexpr Duration kVoidAfter = 1s;
// The two clocks round their readings separately.
constexpr Duration kRounding = 100ns;

constexpr uint64_t kMagic = 0x43420200'414D5A4E;
constexpr off_t kGenerationAt = 14;

struct SegmentLayout {
  const char* name;
  uint16_t version;
  uint32_t size;
};
constexpr std::array<SegmentLayout, 2> kLayouts{{{"shm", 1, 72}, {"shm0", 2, 80}}};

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

// A sequence lock: the generation is odd during a write, and 0 means that there has been none.
bool write_segment(const Fd& file, const SegmentLayout& layout,
                   const std::optional<SegmentBound>& known) {
  const auto put = [&](ByteView bytes, off_t at) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return std::cmp_equal(pwrite(file.get(), bytes.data(), bytes.size(), at), bytes.size());
  };
  uint16_t generation = 0;
  if (pread(file.get(), &generation, sizeof generation, kGenerationAt) < 0) return false;
  generation |= 1U;

  // An unknown bound is also as wide as readers can add up, for those that ignore the status.
  const SegmentBound bound = known.value_or(SegmentBound{.bound = 365 * 24h});
  std::array<uint8_t, 80> memory{};  // a zero after the status: readers need no VMClock
  Room room{memory};
  EncoderTo out{room};
  out(kMagic, layout.size, layout.version, generation);
  for (const Duration time : {bound.as_of, bound.as_of + kVoidAfter}) out(time / 1s, time % 1s);
  out(bound.bound);
  const int32_t status = known ? 1 : 0;
  if (layout.version == 1) out(bound.drift_ppb, uint32_t{0}, status);
  if (layout.version == 2) out(uint64_t{0}, bound.drift_ppb, status);

  const uint16_t next = generation == UINT16_MAX ? 2 : generation + 1;
  return put(encode(generation), kGenerationAt) && put(ByteView{memory}.first(layout.size), 0) &&
         put(encode(next), kGenerationAt);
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

Result<Segments> Segments::open(const Path& folder) {
  TRY(make_folder(folder));
  Segments segments;
  segments.lock_ = TRY(lock_file(folder, kLockPatience));
  for (size_t n = 0; n < kLayouts.size(); ++n) {
    const Path path = folder / kLayouts.at(n).name;
    Fd& file = segments.files_.at(n);
    file = Fd(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
    if (!file || fchmod(file.get(), 0644) != 0)
      return fail("can't write {}: {}", path.native(), last_error());
    if (lseek(file.get(), 0, SEEK_END) == 0) write_segment(file, kLayouts.at(n), std::nullopt);
  }
  return segments;
}

Result<> Segments::write(const std::optional<SegmentBound>& bound) {
  Result<> written;
  for (size_t n = 0; n < kLayouts.size(); ++n) {
    if (!write_segment(files_.at(n), kLayouts.at(n), bound))
      written = fail("can't write ClockBound's {}: {}", kLayouts.at(n).name, last_error());
  }
  return written;
}

}  // namespace sc
