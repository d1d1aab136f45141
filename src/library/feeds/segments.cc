#include "library/feeds/segments.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "common/wire/codec.h"
#include "platform/clock/machine.h"

namespace sc {
namespace {

// A reader's coarse clock lags, so it takes a bound for younger than it is. Two ticks at 100 Hz.
constexpr Duration kCoarseLag = 20ms;
// After the wall clock has misbehaved, it must run well for this long.
constexpr Duration kProbation = 1s;
constexpr Duration kVoidAfter = 1s;
// The generation has 16 bits, and a reader that finds the one that it last saw keeps its old bound.
// So a bound that is no worse than the one in the file waits this long to replace it.
constexpr Duration kBetweenRenewals = 100ms;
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

// A segment in words, of which the first two are its header.
using Words = std::array<uint64_t, 10>;
enum Word : uint8_t { as_of_s = 2, as_of_ns, void_s, void_ns, bound_ns };
constexpr size_t kStatusWord = 8;

Words words_of(const SegmentLayout& layout, uint16_t generation,
               const std::optional<SegmentBound>& known) {
  // An unknown bound is also as wide as readers can add up, for those that ignore the status.
  const SegmentBound bound = known.value_or(SegmentBound{.bound = 365 * 24h});
  std::array<uint8_t, sizeof(Words)> memory{};  // a zero after the status: readers need no VMClock
  Room room{memory};
  EncoderTo out{room};
  out(kMagic, layout.size, layout.version, generation);
  const Duration void_after = std::chrono::ceil<std::chrono::seconds>(bound.as_of + kVoidAfter);
  for (const Duration time : {bound.as_of, void_after}) out(time / 1s, time % 1s);
  out(bound.bound);
  const int32_t status = known ? 1 : 0;
  if (layout.version == 1) out(bound.drift_ppb, uint32_t{0}, status);
  if (layout.version == 2) out(uint64_t{0}, bound.drift_ppb, status);
  return std::bit_cast<Words>(memory);
}

uint16_t next_even(uint16_t generation) {
  return generation >= UINT16_MAX - 1 ? 2 : (generation | 1U) + 1;
}

// A sequence lock: the generation is odd during a write, and 0 means that there has been none.
bool write_segment(const Fd& file, const SegmentLayout& layout,
                   const std::optional<SegmentBound>& known) {
  const auto put = [&](const void* bytes, size_t size, off_t at) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return std::cmp_equal(pwrite(file.get(), bytes, size, at), size);
  };
  uint16_t generation = 0;
  if (pread(file.get(), &generation, sizeof generation, kGenerationAt) < 0) return false;
  generation |= 1U;
  const uint16_t next = next_even(generation);
  return put(&generation, sizeof generation, kGenerationAt) &&
         put(words_of(layout, generation, known).data(), layout.size, 0) &&
         put(&next, sizeof next, kGenerationAt);
}

// A reader that finds an odd generation doesn't wait. It goes by its last copy, which may be blank
// or void, and says "unknown". So a known bound is renewed one word at a time, each under a new
// even generation, and in an order in which every step is right: the new bound holds from the old
// time too, and nanoseconds that come before their second make it only older.
//
// Returns false, and writes nothing, if more than the times and the bound would have to change.
bool renew_segment(const Mapping& memory, const SegmentLayout& layout, const SegmentBound& bound) {
  const std::span segment(memory.at<std::atomic<uint64_t>>(), layout.size / 8);
  Words old{};
  std::ranges::copy(segment, old.begin());
  auto generation = static_cast<uint16_t>(old[1] >> 48);
  const Words fresh = words_of(layout, generation, bound);
  const auto same = [&](size_t from, size_t to) {
    return std::equal(old.data() + from, old.data() + to, fresh.data() + from);
  };
  if (generation == 0 || generation % 2 != 0 || !same(0, as_of_s) ||
      !same(bound_ns + 1, old.size()) || old[as_of_s] > fresh[as_of_s] ||
      old[as_of_ns] >= 1'000'000'000)
    return false;
  const Duration age = bound.as_of - Duration(old[as_of_s] * 1'000'000'000 + old[as_of_ns]);
  if (age < 0ns) return false;
  if (age < kBetweenRenewals &&
      bound.bound - age * bound.drift_ppb / 1'000'000'000 <= Duration(old[bound_ns]))
    return true;
  for (const Word word : {bound_ns, as_of_ns, as_of_s, void_s, void_ns}) {
    if (old[word] == fresh[word]) continue;
    segment[word] = fresh[word];
    generation = next_even(generation);
    segment[1] = words_of(layout, generation, bound)[1];
  }
  return !memory.detached();
}

// Each store only takes something back, so any mix with another writer's words is right. The
// generation is loaded after them, so it is at least that of every copy that lacks them. If it is
// odd or changes meanwhile, the other writer gives readers the new one.
void withdraw_segment(const Mapping& memory, const SegmentLayout& layout) {
  const std::span segment(memory.at<std::atomic<uint64_t>>(), layout.size / 8);
  const Words unknown = words_of(layout, 0, std::nullopt);
  for (const size_t word : {kStatusWord, size_t{bound_ns}}) segment[word] = unknown[word];
  uint64_t header = segment[1];
  const auto generation = static_cast<uint16_t>(header >> 48);
  if (generation == 0 || generation % 2 != 0) return;
  segment[1].compare_exchange_strong(header,
                                     words_of(layout, next_even(generation), std::nullopt)[1]);
}

}  // namespace

SegmentSample SegmentSample::take(spanclock* clock, const std::optional<Era>& era) {
  SegmentSample sample{system_clock(CLOCK_MONOTONIC_COARSE), system_clock(CLOCK_MONOTONIC_RAW)};
  if (sample_wall(clock, sample.wall) == SPANCLOCK_OK) sample.era = era;
  sample.raw_after = system_clock(CLOCK_MONOTONIC_RAW);
  return sample;
}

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
  return SegmentBound{sample.coarse, bound, ppm * 1000};
}

Result<Segments> Segments::open(const Path& folder, Duration patience) {
  Path reached;
  for (const Path& part : folder) {
    reached /= part;
    if (std::error_code ignored; exists(reached, ignored)) continue;
    TRY(make_folder(reached));
    if (chmod(reached.c_str(), 0755) != 0)  // whatever the umask
      return fail("can't open {} to readers: {}", reached.native(), last_error());
  }
  Segments segments;
  segments.lock_ = TRY(lock_folder(folder, patience));
  for (size_t n = 0; n < kLayouts.size(); ++n) {
    const Path path = folder / kLayouts.at(n).name;
    Fd& file = segments.files_.at(n).fd;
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
    auto& [fd, memory] = files_.at(n);
    const SegmentLayout& layout = kLayouts.at(n);
    const bool whole = lseek(fd.get(), 0, SEEK_END) >= layout.size;
    if (whole && (!memory || memory->detached() || memory->size() < layout.size))
      memory = Mapping::of(fd.get(), true).value_or(nullptr);
    if (bound && whole && memory && memory->size() >= layout.size &&
        renew_segment(*memory, layout, *bound))
      continue;
    if (!write_segment(fd, layout, bound))
      written = fail("can't write ClockBound's {}: {}", layout.name, last_error());
  }
  return written;
}

void Segments::withdraw(const Path& folder) {
  for (const SegmentLayout& layout : kLayouts) {
    const Fd file(::open((folder / layout.name).c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
    const auto memory = Mapping::of(file.get(), true).value_or(nullptr);
    if (memory && memory->size() >= layout.size) withdraw_segment(*memory, layout);
  }
}

}  // namespace sc
