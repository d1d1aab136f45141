#include "protocol/quorum/recovery_epoch.h"

#include <algorithm>

#include "protocol/quorum/register.h"
#include "protocol/recovery/wall_estimate.h"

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

// The latest, but as for an era, one clock can take it only so far past most others.
std::optional<Epoch> date_by(std::vector<Duration> walls) {
  std::erase_if(walls, [](Duration wall) { return wall < kEarliestWall || wall > kLatestWall; });
  if (walls.empty()) return std::nullopt;
  std::ranges::sort(walls);
  return std::min(walls.back(), walls[(walls.size() - 1) / 2] + kFurthestWallLead) / 1us;
}

}  // namespace

Epoch recovery_epoch(Epoch above, std::vector<Duration> walls, Random& random) {
  const Epoch least = advanced(above, kGap);
  const std::optional<Epoch> date = date_by(std::move(walls));
  if (date && above < *date + kSlack) return advanced(std::max(least, *date), random.below(kGap));
  // The voter whose clock dated `above` may be away. A later start from old disks goes by the date
  // again, so the leap must not take the epoch much further from that than it is already.
  return advanced(least, random.below(date ? std::min(above - *date, kWideRange) : kWideRange));
}

}  // namespace sc::quorum
