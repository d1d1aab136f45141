#pragma once

// Why a span is as wide as it is, and for how long.

#include <string>
#include <string_view>
#include <vector>

#include "protocol/cluster/status.h"

namespace sc {

using NamedParts = std::vector<std::pair<std::string_view, Duration>>;
NamedParts named_parts(const WidthParts& parts);

// For the parts of a server's width, and those that a host adds.
std::string_view meaning_of(std::string_view part);

// How long the steerer needs to take `excess` off a half-width.
Duration time_to_slew(Duration excess, const Era& era);

// "109 ms is left from an outage, ..., and will be slewed away in about 12 min". Empty if
// there is none to speak of.
std::string recovery_text(const WidthParts& parts, const Era& era);

// Names the largest of `parts`, which must not be empty, and says how long it lasts if that is
// known.
std::string cause_text(const NamedParts& parts, const Era& era);

}  // namespace sc
