#pragma once

// Compares the host's counter with one server's.
//
// Two sound counters part at no more than twice the oscillator's error, whatever becomes of cluster
// time. So this finds a jump or a wild rate far smaller than the span, which leaves the span wrong
// but still overlapping.

#include <optional>

#include "common/time/rates.h"
#include "common/time/round_trips.h"

namespace sc {

// What one exchange says of the server's counter less the host's.
struct LeadBounds {
  LocalTime at;  // the reply's arrival
  Duration least{};
  Duration most{};
};

// One of the two counters jumped or ran wild.
struct Shift {
  LocalTime since;  // when they last kept step
  LocalTime seen;
  Duration least{};  // the server's gain beyond drift; both have the same sign
  Duration most{};
  bool proven = false;     // whatever the network did
  bool sustained = false;  // seen again and again, so it began no later than `since`

  // Whether a single fault of the host's counter explains this and another server's shift.
  bool matches(const Shift& other) const;
};

class CounterWatch {
 public:
  // True if this exchange, the last on `path`, shows a new shift. The host's last sync before this
  // round was at `synced`.
  bool add(const LeadBounds& lead, const RoundTrips& path, LocalTime synced, const Rates& rates);
  // The latest, until the host has taken the blame.
  const std::optional<Shift>& shift() const { return shift_; }
  // Whether that needs no second server. Until a path's jitter is known, it can pass for a creep.
  bool conclusive() const;
  void dismiss();

 private:
  void restart(const LeadBounds& lead);
  void gain_foothold(const LeadBounds& lead, int steps);
  // An exchange that lies outside what all earlier ones allow. That is a proof.
  std::optional<Shift> jump(const LeadBounds& lead, const Rates& rates);
  // Exchanges that move one way again and again, with the round trip unchanged. One such step may
  // be a change of route, but no network keeps speeding one direction up as it slows the other.
  std::optional<Shift> creep(const LeadBounds& lead, Duration jitter, const Rates& rates);

  std::optional<LeadBounds> bounds_;  // from all exchanges since the last shift
  LocalTime least_met_;               // when an exchange last came close to each
  LocalTime most_met_;
  LeadBounds foothold_;  // where the next step is measured from
  LocalTime creeping_since_;
  Duration lateness_{};  // of the last exchange, and of the foothold
  Duration foothold_lateness_{};
  std::optional<Shift> shift_;
  int8_t steps_ = 0;  // in a row; negative if the server fell behind
  uint8_t since_foothold_ = 0;
  uint8_t exchanges_ = 0;
};

// The most that two sound counters part in `elapsed`.
Duration counter_drift(Duration elapsed, const Rates& rates);

}  // namespace sc
