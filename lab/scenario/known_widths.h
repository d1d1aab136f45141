#pragma once

// The ways in which the product is known to be wider than the judge's rule allows. Each is a
// defect. Whoever mends one deletes it here, and the swarm then fails on it like on any other.

#include <array>
#include <cstdint>
#include <string_view>

namespace sc::lab {

enum class KnownWidth : uint8_t {
  cut_off_scope,       // of a site or region that depends on the cluster's frames
  cut_off_scope_lost,  // a node that loses such a scope's time in the cut can't have it again
  longer_route,        // a narrower scope widens with the cluster's geography
  liar_in_a_pair,      // a site of two that has had a liar is slow to narrow again
};

// As `too_wide` spells them.
inline constexpr std::array<std::string_view, 4> kKnownWidths{"cut-off-scope", "cut-off-scope-lost",
                                                              "longer-route", "liar-in-a-pair"};

inline bool ends_with_own_scopes(KnownWidth kind) { return kind <= KnownWidth::longer_route; }

inline std::string_view name_of(KnownWidth kind) {
  return kKnownWidths.at(static_cast<size_t>(kind));
}

}  // namespace sc::lab
