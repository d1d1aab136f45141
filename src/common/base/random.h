#pragma once

#include <cstdint>
#include <limits>

namespace sc {

// SplitMix64: eight bytes of state, and the same draws from the same seed on every platform.
// Daemons seed it from the kernel, so its values don't repeat; they are no secret.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    state_ += 0x9e3779b97f4a7c15;
    uint64_t z = (state_ ^ (state_ >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }

  // In [0, bound).
  uint64_t below(uint64_t bound) { return (__uint128_t{(*this)()} * bound) >> 64; }
  // In [0, 1).
  double fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

}  // namespace sc
