#pragma once

// The IERS list of leap seconds, as tzdata installs it. A source that smears a leap second
// announces nothing, so only this list can tell that it is off by up to a second.

#include <optional>
#include <string_view>
#include <vector>

#include "common/base/result.h"
#include "protocol/utc/offset.h"

namespace sc {

class LeapList {
 public:
  // No known smear reaches further from its leap second.
  static constexpr Duration kSmearReach = 18h;

  // It rules nothing out.
  LeapList() = default;
  // For sources that never smear.
  static LeapList needless();
  static Result<LeapList> parse(std::string_view text);

  // The end of June or December, if that is near `now` and has a leap second, or may have one.
  std::optional<UtcTime> may_be_smeared(UtcTime now) const;
  UtcTime expires() const { return expires_; }

 private:
  std::vector<UtcTime> leaps_;  // the midnight after each
  UtcTime expires_;
};

}  // namespace sc
