#pragma once

// Included only by the copy of the tree that holds the planted bugs. The environment variable
// SPANCLOCK_BUG switches one of them on, so that one build serves for all.

#include <cstdlib>
#include <string_view>

namespace sc {

inline bool planted(std::string_view bug) {
  static const char* const chosen = secure_getenv("SPANCLOCK_BUG");
  return chosen != nullptr && bug == chosen;
}

}  // namespace sc
