#include "judge/timeline.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace sc::lab {
namespace {

constexpr double kNoReads = std::numeric_limits<double>::quiet_NaN();
constexpr int64_t kLongestSeries = 1500;
constexpr Duration kTenth = 100ms;

double widest_ms(Duration widest) {
  if (widest == kEndOfTime) return std::numeric_limits<double>::infinity();
  return widest > 0ns ? to_ms(widest) : kNoReads;
}

// The worst of each figure over some seconds.
Moment worst(const std::vector<Moment>& seconds, int64_t first, int64_t end) {
  Moment result;
  for (const auto figure : {&Moment::median, &Moment::p999, &Moment::max, &Moment::max_of_all,
                            &Moment::max_of_started}) {
    result.*figure = kNoReads;
    for (int64_t i = std::max<int64_t>(first, 0); i < std::min(end, std::ssize(seconds)); ++i)
      result.*figure = std::fmax(result.*figure, seconds[i].*figure);
  }
  return result;
}

}  // namespace

Timeline::Timeline(const Scenario& scenario)
    : scenario_(&scenario),
      seconds_(std::chrono::ceil<std::chrono::seconds>(scenario.duration).count()),
      sites_(scenario.sites.size()),
      requests_(seconds_ * 10) {}

void Timeline::add(int64_t second, const std::vector<SiteTally>& sites) {
  if (second < 0) return;
  auto& open = open_[std::clamp(second, std::min(closed_, seconds_ - 1), seconds_ - 1)];
  open.resize(sites.size());
  for (size_t i = 0; i < sites.size(); ++i) {
    open[i].healthy.merge(sites[i].healthy);
    open[i].widest = std::max(open[i].widest, sites[i].widest);
    open[i].widest_started = std::max(open[i].widest_started, sites[i].widest_started);
  }
}

void Timeline::close_before(RunTime watermark) {
  for (; closed_ < seconds_ && watermark > (closed_ + 1) * 1s; ++closed_) {
    std::vector<SiteTally> tallies = std::move(open_[closed_]);
    open_.erase(closed_);
    tallies.resize(sites_.size());
    for (size_t i = 0; i < sites_.size(); ++i) {
      const auto& [healthy, widest, widest_started] = tallies[i];
      sites_[i].healthy.merge(healthy);
      sites_[i].seconds.push_back({.median = healthy.quantile_ms(0.5),
                                   .p999 = healthy.quantile_ms(0.999),
                                   .max = healthy.quantile_ms(1),
                                   .max_of_all = widest_ms(widest),
                                   .max_of_started = widest_ms(widest_started)});
    }
  }
}

void Timeline::add_requests(RunTime at, uint64_t requests) {
  if (at >= 0s && at < scenario_->duration) requests_[at / kTenth] += requests;
}

void Timeline::add_parts(SiteIndex site, const WidthParts& parts) {
  WidthParts& sum = sites_[site].parts_sum;
  sum = {sum.geography + parts.geography, sum.frame_age + parts.frame_age,
         sum.takeover + parts.takeover, sum.hop + parts.hop, sum.poll_age + parts.poll_age};
  ++sites_[site].parts_samples;
}

std::vector<Moment> Timeline::last_second() const {
  std::vector<Moment> moments;
  for (const SiteRecord& site : sites_) {
    if (closed_ > 0) moments.push_back(site.seconds.back());
  }
  return moments;
}

int64_t Timeline::step() const { return (seconds_ + kLongestSeries - 1) / kLongestSeries; }

ScopeReport Timeline::widths() const {
  ScopeReport report;
  Histogram everywhere;
  double headline = kNoReads;
  for (size_t i = 0; i < sites_.size(); ++i) {
    const SiteRecord& record = sites_[i];
    const Site& site = scenario_->sites[i];
    const Moment overall = worst(record.seconds, 0, seconds_);
    report.sites.push_back({site.name, site.servers, site.hosts,
                            Widths{record.healthy.quantile_ms(0.5), overall.p999, overall.max},
                            parts_of(record)});
    for (int64_t first = 0; first < seconds_; first += step())
      report.sites.back().series.push_back(worst(record.seconds, first, first + step()));
    everywhere.merge(record.healthy);
    headline = std::fmax(headline, overall.p999);
  }
  report.half_width = {everywhere.quantile_ms(0.5), headline, everywhere.quantile_ms(1)};
  return report;
}

void Timeline::fill(Report& report, const std::vector<RunTime>& crashes) const {
  ScopeReport found = widths();
  report.step = step() * 1s;
  report.sites = std::move(found.sites);
  report.half_width = found.half_width;
  report.crash_added_ms = added_by(crashes);
  fill_requests(report);
}

// The servers' parts come from their status. What remains of the hosts' mean is their own hop to
// a server and the age of their poll.
std::vector<Figure> Timeline::parts_of(const SiteRecord& site) {
  if (site.parts_samples == 0 || std::isnan(site.healthy.mean_ms())) return {};
  const auto mean = [&](Duration sum) { return to_ms(sum / site.parts_samples); };
  const WidthParts& sum = site.parts_sum;
  return {{"geography", mean(sum.geography)},
          {"frame_age", mean(sum.frame_age)},
          {"takeover", mean(sum.takeover)},
          {"hop", mean(sum.hop)},
          {"poll_age", mean(sum.poll_age)},
          {"host", site.healthy.mean_ms() - mean(sum.total()) - to_ms(kReadMargin)},
          {"margin", to_ms(kReadMargin)}};
}

// The widest healthy read of a site in the three seconds from a crash, over that of the three
// before.
std::optional<double> Timeline::added_by(const std::vector<RunTime>& crashes) const {
  double most = kNoReads;
  for (const RunTime crash : crashes) {
    const int64_t second = crash / 1s;
    for (const SiteRecord& site : sites_) {
      most = std::fmax(most, worst(site.seconds, second, second + 3).max -
                                 worst(site.seconds, second - 3, second).max);
    }
  }
  return std::isnan(most) ? std::nullopt : std::optional(std::max(most, 0.0));
}

void Timeline::fill_requests(Report& report) const {
  const auto in_tenths = [this](int64_t first, int64_t count) {
    const auto end = requests_.begin() + std::min(first + count, std::ssize(requests_));
    return std::accumulate(requests_.begin() + first, end, 0.0);
  };
  std::vector<double> by_second(seconds_);
  for (int64_t i = 0; i < seconds_; ++i) by_second[i] = in_tenths(i * 10, 10);
  for (int64_t first = 0; first < seconds_; first += step()) {
    report.requests_series.push_back(*std::max_element(
        by_second.begin() + first, by_second.begin() + std::min(first + step(), seconds_)));
  }
  report.requests_mean = in_tenths(0, seconds_ * 10) / to_seconds(scenario_->duration);
  std::ranges::sort(by_second);
  report.requests_peak = by_second.back();
  const double normal = by_second[by_second.size() / 2];
  for (Takeover& takeover : report.takeovers) {
    if (normal > 0 && takeover.at + 1s <= scenario_->duration)
      takeover.request_ratio = in_tenths(takeover.at / kTenth, 10) / normal;
  }
}

}  // namespace sc::lab
