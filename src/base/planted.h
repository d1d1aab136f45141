#pragma once

// Bugs that the test suite must catch. They exist only in a build with SPANCLOCK_PLANTED_BUGS,
// where the environment variable SPANCLOCK_BUG names the one to switch on.

#include <cstdlib>
#include <string_view>

namespace sc {

#ifdef SPANCLOCK_PLANTED_BUGS
inline bool planted(std::string_view bug) {
  static const char* const chosen = secure_getenv("SPANCLOCK_BUG");
  return chosen != nullptr && bug == chosen;
}
#else
constexpr bool planted(std::string_view /*bug*/) { return false; }
#endif

}  // namespace sc
