#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "scenario/scenario.h"

namespace sc::lab {

// Counts durations in steps of 0.4% or finer. Quantiles round up, so they never flatter.
class Histogram {
 public:
  void add(Duration value, uint64_t times = 1) {
    const size_t index = index_of(static_cast<uint64_t>(std::max(value, 0ns).count()));
    if (index - first_ >= counts_.size()) cover(index);
    counts_[index - first_] += times;
    finite_ += times;
    sum_ms_ += to_ms(value) * static_cast<double>(times);
    max_ = std::max(max_, value);
  }
  void add_infinite(uint64_t times = 1) { infinite_ += times; }
  // Calls `visit(top, count)` for each step that has finite entries.
  void each(const auto& visit) const {
    for (size_t i = 0; i < counts_.size(); ++i) {
      if (counts_[i] > 0) visit(std::min(top_of(first_ + i), max_), counts_[i]);
    }
  }
  void merge(const Histogram& other);
  void clear();

  uint64_t count() const { return finite_ + infinite_; }
  // The least value that `share` of the entries don't exceed. NaN if there are none.
  double quantile_ms(double share) const;
  double mean_ms() const { return sum_ms_ / static_cast<double>(finite_); }  // of finite entries

 private:
  static constexpr int kFineBits = 8;

  static size_t index_of(uint64_t ns) {
    const int shift = std::max(static_cast<int>(std::bit_width(ns)) - kFineBits - 1, 0);
    return (static_cast<size_t>(shift) << kFineBits) + (ns >> shift);
  }
  static Duration top_of(size_t index);
  void cover(size_t index);

  size_t first_ = 0;  // the index that counts_ starts at
  std::vector<uint64_t> counts_;
  uint64_t finite_ = 0;
  uint64_t infinite_ = 0;
  double sum_ms_ = 0;
  Duration max_{};
};

}  // namespace sc::lab
