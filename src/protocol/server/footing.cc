#include "protocol/server/footing.h"

namespace sc {

Footing footing_of(const Prospects& prospects) {
  using Kind = Footing::Kind;
  const auto& [era, last, closed, unborn, may_lease, in_era, in_last, heirs, after_wait] =
      prospects;
  if (era.id == 0 || !in_era) return {};
  const bool same_era = last.id == 0 || last == era;
  if (unborn) {
    if (!may_lease) return {};
    if (last.id != 0 && !closed && differ_only_by_id(last, era) && in_last && !in_last->lost_until)
      return {same_era ? Kind::spans : Kind::carry, *in_last, true};
    return same_era ? Footing{Kind::spans, *in_era, true} : Footing{};
  }
  if (heirs) return {Kind::birth, {.voters = *heirs}};
  Footing footing{.kind = after_wait ? Kind::wider_time : Kind::spans,
                  .allowance = after_wait.value_or(*in_era),
                  .on_last_frame = same_era && !closed};
  // A term that drops its own frame must allow for it as for any that voters have forgotten.
  footing.allowance.blind |= after_wait ? closed : !footing.on_last_frame;
  return footing;
}

}  // namespace sc
