#pragma once

// A server's own reference: from what its chronyd says to bounds on UTC.

#include <string_view>
#include <tl/expected.hpp>

#include "utc/leap_list.h"
#include "utc/offset.h"

namespace sc {

// How often a server asks its chronyd. An offset widens by 13 µs in this time.
inline constexpr Duration kReferencePeriod = 50ms;

enum class ReferenceState : uint8_t {
  none,  // the server has no chronyd to ask
  good,
  silent,
  unsynchronized,
  no_source,  // it follows its own clock, or Spanclock's
  no_time,    // the server has no span to compare it with
  outvoted,
  leap_doubt,  // see LeapList::may_be_smeared
};

struct ReferenceWording {
  std::string_view name;
  std::string_view problem;  // with its remedy; empty if there is none
};
ReferenceWording wording(ReferenceState state);

// What chronyd knows of the wall clock.
struct Tracking {
  Duration correction{};  // UTC, minus the wall clock
  Duration bound{};       // on the error of that
  UtcTime updated;        // when it last took a measurement
  Duration interval{};    // between its last two
  bool leap = false;      // it announces a leap second for tonight
};

// The wall clock, which was read at most `blur` before the counter.
struct WallReading {
  Duration wall{};
  LocalTime counter;
  Duration blur{};
};

struct ReferenceReading {
  Instant at;
  UtcSpan utc;
  bool leap = false;
  bool leap_doubt = false;
  bool leap_list_expires = false;  // within a month, or it has
};
using ReferenceNews = tl::expected<ReferenceReading, ReferenceState>;

class Reference {
 public:
  void set_leap_list(LeapList list) { leaps_ = std::move(list); }

  // chronyd answered between `asked` and `heard`, which are of this oscillator.
  ReferenceReading read(const Tracking& tracking, OscillatorId oscillator, const WallReading& asked,
                        const WallReading& heard, uint32_t oscillator_ppm);

 private:
  LeapList leaps_;
  std::optional<UtcTime> announced_;  // the midnight of the last leap second that chronyd announced
};

}  // namespace sc
