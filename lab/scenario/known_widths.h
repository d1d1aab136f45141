#pragma once

// The ways in which the product is known to be wider than the judge's rule allows. Each is a
// defect. Whoever mends one deletes it here, and the swarm then fails on it like on any other.

#include <array>
#include <cstdint>
#include <string_view>

namespace sc::lab {

enum class KnownWidth : uint8_t {
  liar_in_a_pair,  // a site of two that has had a liar is slow to narrow again
};

// As `too_wide` spells them.
inline constexpr std::array<std::string_view, 1> kKnownWidths{"liar-in-a-pair"};
// Older files name these. They excuse nothing.
inline constexpr std::array<std::string_view, 3> kMendedWidths{
    "cut-off-scope", "cut-off-scope-lost", "longer-route"};

inline std::string_view name_of(KnownWidth kind) {
  return kKnownWidths.at(static_cast<size_t>(kind));
}

}  // namespace sc::lab
