#include "protocol/server/footing.h"

namespace sc {

Footing footing_of(const Prospects& prospects) {
  using Kind = Footing::Kind;
  const auto& [era, last, closed, unborn, may_lease, own_eras, voters, heirs, after_wait] =
      prospects;
  if (era.id == 0 || !voters || (unborn && !may_lease)) return {};
  if (heirs) return {Kind::birth, {.voters = *heirs}};
  const bool same_era = last.id == 0 || last == era;
  // What is safe for a steerer that hasn't heard of an era is safe for one that has.
  const bool carries = !same_era && !closed && !voters->lost_until &&
                       differ_only_by_id(last, era) && (unborn || !own_eras);
  Footing footing{.kind = carries ? Kind::carry : Kind::spans,
                  .allowance = after_wait.value_or(*voters),
                  .on_last_frame = carries || (same_era && !closed)};
  if (after_wait) footing.kind = Kind::wider_time;
  if (unborn && !same_era && !carries) return {};
  // A term that drops its own frame must allow for it as for any that voters have forgotten.
  footing.allowance.blind |= !footing.on_last_frame;
  return footing;
}

}  // namespace sc
