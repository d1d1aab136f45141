#pragma once

// Tells a width or a deadline that a busy machine can spoil from a wrong answer:
//
//   EXPECT_LT(clock.now().half_width(), 10ms) << kLate;
//
// A test program exits with kLateStatus if every failure has this mark. CI may then play the test
// once more (docs/internals/ci.md). Don't use it with an ASSERT that skips a check of order.

#include <string_view>

namespace sc {

inline constexpr std::string_view kLate = "(late or wide) ";
inline constexpr int kLateStatus = 75;

}  // namespace sc
