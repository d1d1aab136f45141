#pragma once

// Turns the kernel's packet stamps, which are wall-clock time, into bounds on the counter. Pure.
//
// The wall clock is stepped and slewed, so it is sampled against the counter, and a stamp is placed
// between the two samples around it. Steps are seen exactly and end the history. If the kernel has
// had no line (see wall_line.h) but those of the two samples, the stamp lies on one of them, and
// loses nothing. Otherwise two opposite slews may have cancelled out between them. So the kernel's
// fastest is allowed for, and the stamp loses up to a third of its distance from the nearer sample.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/time/units.h"
#include "platform/clock/wall_line.h"

namespace sc {

struct WallSample {
  Duration wall{};    // CLOCK_REALTIME
  Duration before{};  // the machine's counter, read just before it
  Duration after{};   // and just after
  // Changes whenever the wall clock is stepped. Nothing if the kernel doesn't show that exactly.
  std::optional<int64_t> steps = 0;
  std::optional<WallLine> line;  // that gave `wall`, if the kernel shows it
};

class WallHistory {
 public:
  // One part in so many: 10% of tick and 12.5% of PLL.
  static constexpr int64_t kFastestSlew = 4;

  void add(const WallSample& next);
  void clear() { count_ = 0; }

  // The machine's counter at the stamp was at most this. It needs a sample from after the stamp.
  Duration no_earlier(Duration stamp) const;
  // False if the stamp can't date a packet any earlier than the newest sample does.
  bool can_place(Duration stamp) const { return age_before(stamp) > 0 && sample(0).steps; }
  const WallSample* newest() const { return count_ > 0 ? &sample(0) : nullptr; }

 private:
  static constexpr size_t kKept = 128;
  // Most stamps lie between the newest few samples. Older ones are thinned out to this spacing.
  static constexpr size_t kFresh = 4;
  static constexpr Duration kSpacing = 500us;

  // `age` 0 is the newest.
  size_t index_of(size_t age) const { return (newest_ + kKept - age) % kKept; }
  const WallSample& sample(size_t age) const { return ring_[index_of(age)]; }
  // The age of the newest sample before `stamp`, or `count_`.
  size_t age_before(Duration stamp) const;
  // As `no_earlier`, for a packet that came before any newer sample than the one of this age.
  Duration place_after(size_t age, Duration stamp) const;

  std::array<WallSample, kKept> ring_{};
  size_t newest_ = 0;
  size_t count_ = 0;
};

}  // namespace sc
