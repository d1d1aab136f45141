#pragma once

// A scope is a set of sites with a timescale of its own. A node is in one scope of each kind at
// most, and stamps from different scopes prove nothing about each other.

#include <array>
#include <cstdint>

namespace sc {

// From the widest to the narrowest.
enum class Scope : uint8_t { cluster, region, site };
inline constexpr std::array kScopes{Scope::cluster, Scope::region, Scope::site};

// Tells scopes of one kind apart: `id_of` the site's or the region's name. 0: there is none.
using ScopeId = uint64_t;
inline constexpr ScopeId kClusterScope = 1;

template <class T>
struct PerScope {
  std::array<T, kScopes.size()> all{};

  T& operator[](Scope scope) { return all[static_cast<size_t>(scope)]; }
  const T& operator[](Scope scope) const { return all[static_cast<size_t>(scope)]; }
  T& cluster() { return all.front(); }
  const T& cluster() const { return all.front(); }

  bool operator==(const PerScope&) const = default;
  void fields(auto& visit) { visit(all); }
};

}  // namespace sc
