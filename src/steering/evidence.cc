#include "steering/evidence.h"

#include <algorithm>

#include "base/check.h"

namespace sc {
namespace {

constexpr Duration kUnknown = Duration::min();
constexpr Duration kLongestGap = kLargestDuration / 32;  // four years; longer ones are not used

}  // namespace

Evidence::Evidence(const Frame& last, std::vector<Report> reports, const Settings* floors)
    : reports_(std::move(reports)), rates_(last.era.rates()) {
  for (const Report& report : reports_) instants_.push_back(report.at);
  for (const Row& row : last.rows) instants_.push_back(row.at);
  gaps_.assign(instants_.size() * instants_.size(), kUnknown);
  for (size_t a = 0; a < instants_.size(); ++a) {
    for (size_t b = 0; b < instants_.size(); ++b) {
      if (instants_[a].oscillator != instants_[b].oscillator) continue;
      raise(a, b, rates_.real_per_tick.least(instants_[b].ticks - instants_[a].ticks));
    }
  }
  for (const Report& report : reports_) {
    for (const Link& link : report.links) {
      add_link(report.at.oscillator, link, floors ? floors->floor(report.site, link.site) : 0ns);
    }
  }
  chain();
}

void Evidence::raise(size_t from, size_t to, Duration least) {
  if (std::chrono::abs(least) < kLongestGap) gap(from, to) = std::max(gap(from, to), least);
}

void Evidence::add_link(OscillatorId own, const Link& link, Duration floor) {
  for (size_t a = 0; a < instants_.size(); ++a) {
    if (instants_[a].oscillator != own) continue;
    for (size_t b = 0; b < instants_.size(); ++b) {
      if (instants_[b].oscillator != link.peer) continue;
      raise(a, b, link.out.least_gap(instants_[a].ticks, instants_[b].ticks, rates_) + floor);
      raise(b, a, link.back.least_gap(instants_[b].ticks, instants_[a].ticks, rates_) + floor);
    }
  }
}

// Floyd-Warshall, for longest paths.
void Evidence::chain() {
  const size_t count = instants_.size();
  for (size_t via = 0; via < count; ++via) {
    for (size_t a = 0; a < count; ++a) {
      if (a == via || gap(a, via) == kUnknown) continue;
      for (size_t b = 0; b < count; ++b) {
        if (b != via && gap(via, b) != kUnknown) raise(a, b, gap(a, via) + gap(via, b));
      }
    }
  }
  for (size_t a = 0; a < count; ++a) contradictory_ |= gap(a, a) > kContradictionTolerance;
}

std::optional<Duration> Evidence::least_gap(const Instant& from, const Instant& to) const {
  const size_t a = std::ranges::find(instants_, from) - instants_.begin();
  const size_t b = std::ranges::find(instants_, to) - instants_.begin();
  check(a < instants_.size() && b < instants_.size(), "gaps are between known instants");
  const Duration least = gaps_[a * instants_.size() + b];
  return least == kUnknown ? std::nullopt : std::optional{least};
}

}  // namespace sc
