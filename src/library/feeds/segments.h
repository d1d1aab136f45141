#pragma once

// ClockBound's shared-memory segments of layouts 1 and 2. Their readers take their own wall clock
// for the centre, and `bound`, grown by `drift_ppb` since `as_of`, for the half-width.

#include <array>
#include <optional>

#include "common/base/result.h"
#include "library/feeds/wall.h"
#include "platform/clock/mapping.h"
#include "platform/os/files.h"
#include "platform/os/folder_lock.h"

namespace sc {

struct SegmentBound {
  Duration as_of{};  // on CLOCK_MONOTONIC_COARSE
  Duration bound{};
  uint32_t drift_ppb = 0;
};

// How fast the wall clock may run against the counter, either way, while a bound is published.
inline constexpr uint32_t kFastestSlewPpm = 1000;

// Between two samples, and so how long a fast slew or a refusal can go unnoticed.
inline constexpr Duration kSegmentPeriod = 20ms;

// One look at all the clocks, in the order of the fields.
struct SegmentSample {
  Duration coarse{};      // CLOCK_MONOTONIC_COARSE
  Duration raw_before{};  // CLOCK_MONOTONIC_RAW
  WallAndSpan wall;
  Duration raw_after{};
  std::optional<Era> era;  // nothing: the read was refused, and `wall.span` is void

  // `era` is the clock's, if that is known.
  static SegmentSample take(spanclock* clock, const std::optional<Era>& era);
};

// Says what to publish. Nothing means "unknown".
class SegmentJudge {
 public:
  std::optional<SegmentBound> next(const SegmentSample& sample);

 private:
  std::optional<SegmentSample> last_;
  Duration distrusted_until_{};  // on the raw clock
};

// The files `shm` and `shm0` in a folder. Readers map them once, so they are rewritten in place.
// A file that was emptied is whole again after the next write.
class Segments {
 public:
  // Readers see no change in segments that are there, until the first `write`. `patience` is for
  // the folder's lock.
  static Result<Segments> open(const Path& folder, Duration patience = 0s);
  Result<> write(const std::optional<SegmentBound>& bound);
  // Sets them to "unknown" until the next `write`. It takes no lock, so that it also works beside a
  // writer that is paused.
  static void withdraw(const Path& folder);

 private:
  struct File {
    Fd fd;
    std::shared_ptr<Mapping> memory;  // null until the file is whole
  };

  FolderLock lock_;
  std::array<File, 2> files_;
};

}  // namespace sc
