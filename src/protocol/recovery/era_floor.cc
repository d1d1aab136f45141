#include "protocol/recovery/era_floor.h"

#include "protocol/steering/stored_frame.h"

namespace sc {

EraFloor EraFloor::of(ByteView payload, const WallEstimate& holders) {
  const Frame frame = frame_in(payload).value_or(Frame{});
  if (frame.era.id == 0) return {};
  EraFloor floor{.era = frame.era,
                 .horizon = frame.horizon,
                 .saved_horizon = frame.saved_horizon,
                 .hold = frame.hold,
                 .lead = frame.lead};
  floor.lead_is_of_most = frame.lead && !frame.lead_disputed;
  if (!floor.lead && holders.era == frame.era) floor.lead = holders.lead();
  return floor;
}

bool EraFloor::raise(const EraFloor& other) {
  const EraFloor before = *this;
  if (other.era.id > era.id) era = other.era;
  if (other.lead && (!lead || other.horizon > horizon)) {
    lead = other.lead;
    lead_is_of_most = other.lead_is_of_most;
  }
  horizon = std::max(horizon, other.horizon);
  saved_horizon = std::max(saved_horizon, other.saved_horizon);
  hold = std::max(hold, other.hold);
  return *this != before;
}

std::optional<ClusterTime> EraFloor::carried(Duration wall) const {
  if (!lead) return std::nullopt;
  const ClusterTime then = horizon - hold;
  const WallEstimate estimate{era, {then, then}, then.time_since_epoch() - *lead};
  const auto span = estimate.valid() ? estimate.at(era, wall) : std::nullopt;
  return span ? std::optional{span->latest} : std::nullopt;
}

bool EraFloor::valid() const {
  return Frame{.horizon = horizon, .saved_horizon = saved_horizon, .hold = hold, .lead = lead}
      .valid();
}

}  // namespace sc
