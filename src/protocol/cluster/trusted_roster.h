#pragma once

// A change of settings may be lost until a majority has saved it. So what it withdraws counts at
// once, and what it vouches for only then.

#include <memory>

#include "protocol/cluster/roster.h"

namespace sc {

// `held`, less the unmasked sites and the floors between servers that `saved` doesn't have too.
// Its regions are those of `saved`. That is the last saved roster, or null if it is not known. The
// result is `held` itself if that changes nothing.
std::shared_ptr<const Roster> trusted_part(const std::shared_ptr<const Roster>& held,
                                           const Roster* saved);

}  // namespace sc
