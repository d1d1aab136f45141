#include "judge/histogram.h"

#include <limits>

namespace sc::lab {

Duration Histogram::top_of(size_t index) {
  const size_t shift = std::max<size_t>(index >> kFineBits, 1) - 1;
  const uint64_t leading = index - (shift << kFineBits);
  return Duration{static_cast<int64_t>(((leading + 1) << shift) - 1)};
}

void Histogram::cover(size_t index) {
  if (counts_.empty()) first_ = index;
  if (index < first_) {
    counts_.insert(counts_.begin(), first_ - index, 0);
    first_ = index;
  }
  counts_.resize(std::max(counts_.size(), index - first_ + 1));
}

void Histogram::merge(const Histogram& other) {
  infinite_ += other.infinite_;
  if (other.finite_ == 0) return;
  cover(other.first_);
  cover(other.first_ + other.counts_.size() - 1);
  for (size_t i = 0; i < other.counts_.size(); ++i)
    counts_[other.first_ - first_ + i] += other.counts_[i];
  finite_ += other.finite_;
  sum_ms_ += other.sum_ms_;
  max_ = std::max(max_, other.max_);
}

void Histogram::clear() { *this = {}; }

double Histogram::quantile_ms(double share) const {
  if (count() == 0) return std::numeric_limits<double>::quiet_NaN();
  const auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count())));
  uint64_t seen = 0;
  for (size_t i = 0; i < counts_.size(); ++i) {
    seen += counts_[i];
    if (seen >= rank) return to_ms(std::min(top_of(first_ + i), max_));
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace sc::lab
