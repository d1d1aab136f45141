// The least delay between two sites. Too low a floor costs width; too high a one is unsafe.

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "protocol/cluster/roster.h"

namespace sc {
namespace {

constexpr double kLightMetresPerNs = 0.299792458;
// 16 km under sea level at the poles, and more elsewhere. No sea floor or borehole is 13 km deep.
constexpr double kDeepSphereRadius = 6'340'000;
// In a roster from below this level, coordinates stand for the chord alone.
constexpr uint32_t kArcFloorsLevel = 3;

using Point = std::array<double, 3>;

// Metres from the Earth's centre, on the WGS 84 ellipsoid.
Point position(const Place& place) {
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

double length(const Point& point) { return std::hypot(point[0], point[1], point[2]); }
double distance(const Point& a, const Point& b) {
  return length({a[0] - b[0], a[1] - b[1], a[2] - b[2]});
}

// In metres, between the nearest machines of two sites. No path is shorter.
double chord(const Place& a, const Place& b) {
  return distance(position(a), position(b)) - a.radius_m - b.radius_m;
}

// The same for any path that stays outside the deep sphere, since its projection onto that sphere
// is no longer than itself.
double arc(const Place& a, const Place& b) {
  const auto direction = [](const Place& place) {
    const Point point = position(place);
    return Point{point[0] / length(point), point[1] / length(point), point[2] / length(point)};
  };
  const auto angle_of = [](double sine) { return std::asin(std::min(sine, 1.0)); };
  const auto reach = [&](const Place& place) {
    return angle_of(place.radius_m / length(position(place)));
  };
  const double apart = 2 * angle_of(distance(direction(a), direction(b)) / 2);
  return kDeepSphereRadius * (apart - reach(a) - reach(b));
}

// A metre is taken off for rounding.
Duration light_time(double metres) {
  return Duration{static_cast<int64_t>(std::max(0.0, metres - 1) / kLightMetresPerNs)};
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
  const double straight = chord(*place_a, *place_b);
  if (feature_level < kArcFloorsLevel) return light_time(straight);
  return light_time(std::max(straight, arc(*place_a, *place_b)));
}

}  // namespace sc
