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
  const auto add = [&](const auto& placed) {
    instants_.push_back(placed.at);
    sites_.push_back(placed.site);
    slips_.push_back(placed.slip);
  };
  std::ranges::for_each(reports_, add);
  std::ranges::for_each(last.rows, add);
  for (const Report& report : reports_) unseen_.push_back(report.unseen);
  for (const Row& row : last.rows) {
    // An anchor that has just been outvoted sends no report, but others still hold links to it.
    const auto report = std::ranges::find(reports_, row.site, &Report::site);
    unseen_.push_back(std::max<Duration>(std::chrono::microseconds{row.unseen_us},
                                         report == reports_.end() ? 0ns : report->unseen));
  }
  gaps_.assign(instants_.size() * instants_.size(), kUnknown);
  for (size_t a = 0; a < instants_.size(); ++a) {
    for (size_t b = 0; b < instants_.size(); ++b) {
      if (instants_[a].oscillator != instants_[b].oscillator) continue;
      raise(a, b,
            rates_.real_per_tick.least(instants_[b].ticks - instants_[a].ticks) -
                slips_[a].until(slips_[b]));
    }
  }
  for (const Report& report : reports_) {
    for (const Link& link : report.links) {
      add_link(report, link, floors ? floors->floor(report.site, link.site) : 0ns);
    }
  }
  chain();
}

void Evidence::raise(size_t from, size_t to, Duration least) {
  if (std::chrono::abs(least) < kLongestGap) gap(from, to) = std::max(gap(from, to), least);
}

void Evidence::add_link(const Report& report, const Link& link, Duration floor) {
  for (size_t a = 0; a < instants_.size(); ++a) {
    if (instants_[a].oscillator != report.at.oscillator) continue;
    for (size_t b = 0; b < instants_.size(); ++b) {
      if (instants_[b].oscillator != link.peer) continue;
      raise(a, b,
            link.out.least_gap(instants_[a].ticks, instants_[b].ticks, rates_) + floor -
                slips_[a].until(report.slip) - link.slip.until(slips_[b]));
      raise(b, a,
            link.back.least_gap(instants_[b].ticks, instants_[a].ticks, rates_) + floor -
                slips_[b].until(link.slip) - report.slip.until(slips_[a]));
    }
  }
}

// Floyd-Warshall, for longest paths. A chain that passes through a third site pays for what could
// go unseen there: that site's own hosts have the slack to cover it, but the other two's may not.
void Evidence::chain() {
  const size_t count = instants_.size();
  for (size_t via = 0; via < count; ++via) {
    for (size_t a = 0; a < count; ++a) {
      if (a == via || gap(a, via) == kUnknown) continue;
      for (size_t b = 0; b < count; ++b) {
        if (b == via || gap(via, b) == kUnknown) continue;
        const bool third = sites_[via] != sites_[a] && sites_[via] != sites_[b];
        raise(a, b, gap(a, via) + gap(via, b) - (third ? unseen_[via] : 0ns));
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
