#include "protocol/quorum/recovery_epoch.h"

#include "protocol/quorum/register.h"

namespace sc::quorum {
namespace {

// A clock before 2025 has been reset, and may read the same at every boot.
constexpr Duration kEarliestWall = std::chrono::seconds{1'735'689'600};
// In 2112. That leaves half of the integers that JSON and Prometheus can hold.
constexpr Duration kLatestWall = std::chrono::microseconds{int64_t{1} << 52};

// More takeovers than a stray will count. Twice this, in microseconds, is less than a server
// listens before it goes on by the disks, so later starts stay in order.
constexpr uint64_t kGap = 100'000;
// Each failed attempt leaves the voters' epochs up to 2 * kGap ahead of the clock. This allows
// five.
constexpr uint64_t kSlack = 10 * kGap;
// Two draws collide once in 7e10, and 2^16 of them still fit between 2^52 and 2^53.
constexpr uint64_t kWideRange = uint64_t{1} << 36;

}  // namespace

Epoch recovery_epoch(Epoch above, Duration wall, Random& random) {
  const Epoch least = advanced(above, kGap);
  const bool plausible = wall >= kEarliestWall && wall <= kLatestWall;
  const Epoch date = plausible ? static_cast<Epoch>(wall / 1us) : 0;
  if (plausible && above < date + kSlack)
    return advanced(std::max(least, date), random.below(kGap));
  return advanced(least, random.below(kWideRange));
}

}  // namespace sc::quorum
