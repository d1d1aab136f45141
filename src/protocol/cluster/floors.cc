// The least delay between two sites. Too low a floor costs width; too high a one is unsafe.

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "protocol/cluster/roster.h"

namespace sc {
namespace {

constexpr double kLightMetresPerNs = 0.299792458;

// Metres from the Earth's centre, on the WGS 84 ellipsoid.
std::array<double, 3> position(const Place& place) {
  constexpr double kEquatorRadius = 6'378'137;
  constexpr double kEccentricitySquared = 6.69437999014e-3;
  constexpr double kRadians = std::numbers::pi / 180e6;
  const double sine = std::sin(place.latitude * kRadians);
  const double normal = kEquatorRadius / std::sqrt(1 - kEccentricitySquared * sine * sine);
  const double from_axis = normal * std::cos(place.latitude * kRadians);
  return {from_axis * std::cos(place.longitude * kRadians),
          from_axis * std::sin(place.longitude * kRadians),
          normal * (1 - kEccentricitySquared) * sine};
}

// The straight line, which no route can beat. A metre is taken off for rounding.
Duration light_time(const Place& a, const Place& b) {
  const auto from = position(a);
  const auto to = position(b);
  const double chord = std::hypot(from[0] - to[0], from[1] - to[1], from[2] - to[2]);
  const double metres = std::max(0.0, chord - a.radius_m - b.radius_m - 1);
  return Duration{static_cast<int64_t>(metres / kLightMetresPerNs)};
}

std::optional<Duration> declared_floor(const Settings& settings, SiteId a, SiteId b) {
  for (const DeclaredFloor& declared : settings.floors) {
    const SiteId first = id_of(declared.site_a);
    if ((first == a || first == b) && id_of(declared.site_b) == (first == a ? b : a))
      return declared.floor;
  }
  return std::nullopt;
}

}  // namespace

// No path beats light, but one may beat a floor that was measured on another.
bool Settings::allows_all_paths(SiteId a, SiteId b) const {
  return floors_hold_on_all_paths || declared_floor(*this, a, b).value_or(0ns) == 0ns;
}

Duration Settings::floor(SiteId a, SiteId b) const {
  if (a == b) return 0ns;
  if (const auto declared = declared_floor(*this, a, b)) return *declared;
  const auto site_of = [](const Place& place) { return id_of(place.site); };
  const auto place_a = std::ranges::find(places, a, site_of);
  const auto place_b = std::ranges::find(places, b, site_of);
  if (place_a == places.end() || place_b == places.end()) return 0ns;
  return light_time(*place_a, *place_b);
}

}  // namespace sc
