#pragma once

// How fast a machine's oscillator has lately run. It is for operators, and no span rests on it.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>

namespace sc {

// By how much one clock outruns another, in ppm.
class PpmRange {
 public:
  static constexpr double kStep = 0.25;
  // An end that is so far out stands for any rate beyond it.
  static constexpr double kFurthest = INT16_MAX * kStep;

  PpmRange() = default;  // not measured
  // Rounds outward.
  PpmRange(double least, double most)
      : least_(steps(std::floor(least / kStep), -INT16_MAX, INT16_MAX - 1)),
        most_(steps(std::ceil(most / kStep), least_ + 1, INT16_MAX)) {}

  bool measured() const { return least_ < most_; }
  bool on_scale() const { return furthest() < kFurthest; }
  double least() const { return least_ * kStep; }
  double most() const { return most_ * kStep; }
  double center() const { return (least() + most()) / 2; }
  double uncertainty() const { return (most() - least()) / 2; }
  double furthest() const { return std::max(-least(), most()); }

  // Grows to cover `other` too.
  void widen_to(const PpmRange& other) {
    if (!measured()) *this = other;
    if (!other.measured()) return;
    least_ = std::min(least_, other.least_);
    most_ = std::max(most_, other.most_);
  }

  bool operator==(const PpmRange&) const = default;
  void fields(auto& visit) { visit(least_, most_); }

 private:
  static int16_t steps(double count, double least, double most) {
    return static_cast<int16_t>(std::clamp(count, least, most));
  }

  int16_t least_ = 0;
  int16_t most_ = 0;
};

struct OscillatorRate {
  PpmRange to_servers;        // against the median oscillator of the nearest site's servers
  PpmRange to_wall;           // against the machine's own wall clock
  bool out_of_bound = false;  // see RateGauge

  bool operator==(const OscillatorRate&) const = default;
  void fields(auto& visit) { visit(to_servers, to_wall, out_of_bound); }
};

// What a host tells one server.
struct HostRate {
  PpmRange to_servers;
  PpmRange to_this_server;

  uint64_t packed() const { return std::bit_cast<uint64_t>(*this); }
  static HostRate unpacked(uint64_t packed) { return std::bit_cast<HostRate>(packed); }

  bool operator==(const HostRate&) const = default;
  void fields(auto& visit) { visit(to_servers, to_this_server); }
};

// "+12.5 ±1.0 ppm", or "-" if it isn't measured.
std::string rate_text(const PpmRange& rate);
// What it means that a machine, such as "this host", is out of bound.
std::string out_of_bound_text(std::string_view machine, const OscillatorRate& rate);

}  // namespace sc
