#pragma once

#include <string>
#include <string_view>

namespace sc {

// Of this build, such as "0.1.0".
std::string_view version();

// The oldest release that this one runs beside.
inline constexpr const char* kOldestPeerRelease = "0.6.0";
// Servers give no time to an agent from before this one.
inline constexpr const char* kOldestServedAgent = "0.5.0";

// False if `version` is empty, and so unknown.
bool is_before(const std::string& version, const char* release);

}  // namespace sc
