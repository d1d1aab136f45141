#include "machines/verdict.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <nlohmann/json.hpp>

#include "judge/histogram.h"

namespace sc::lab {
namespace {

using Json = nlohmann::ordered_json;

struct Site {
  uint64_t hosts = 0;
  std::vector<Histogram> seconds;
  std::vector<uint64_t> requests;
};

struct Window {
  int64_t from = 0;
  int64_t to = std::numeric_limits<int64_t>::max();

  size_t length() const { return static_cast<size_t>(std::max<int64_t>(to - from, 0)); }
};

Window shared_by(const std::vector<MachineRecord>& records) {
  Window window;
  for (const MachineRecord& record : records) {
    window.from = std::max(window.from, record.first_second);
    window.to = std::min(window.to, record.first_second + std::ssize(record.seconds));
  }
  return window;
}

std::map<std::string, Site> by_site(const std::vector<MachineRecord>& records,
                                    const Window& window) {
  std::map<std::string, Site> sites;
  for (const MachineRecord& record : records) {
    Site& site = sites[record.site];
    site.hosts += record.hosts;
    site.seconds.resize(window.length());
    site.requests.resize(window.length());
    for (size_t n = 0; n < window.length(); ++n) {
      const auto& second =
          record.seconds[n + static_cast<size_t>(window.from - record.first_second)];
      for (const auto& step : second.steps)
        site.seconds[n].add(Duration{step.half_width_ns}, step.reads);
      site.seconds[n].add_infinite(second.refusals);
      site.requests[n] += second.requests;
    }
  }
  return sites;
}

// JSON has no infinity, so a refusal reads as in the other reports.
double number(double ms) { return std::min(ms, 1e9); }

}  // namespace

FleetVerdict judge_machines(const std::vector<MachineRecord>& records,
                            const std::vector<Excused>& excused, Duration limit) {
  const Window window = shared_by(records);
  FleetVerdict verdict;
  Json json{
      {"machines", records.size()}, {"first_second", window.from}, {"duration_s", window.length()}};
  verdict.text = fmt::format(
      "{} machines, {} s from {}\n{:<16}{:>8}{:>10}{:>10}{:>10}  (healthy half-width, ms)\n",
      records.size(), window.length(), window.from, "site", "hosts", "median", "headline", "max");
  Histogram everywhere;
  double headline = 0;
  uint64_t reads = 0;
  for (const auto& [name, site] : by_site(records, window)) {
    Histogram healthy;
    double worst = 0;
    Json& entry = json["sites"][name];
    for (size_t n = 0; n < window.length(); ++n) {
      const Histogram& second = site.seconds[n];
      const int64_t at = window.from + static_cast<int64_t>(n);
      reads += second.count();
      entry["p999_ms"].push_back(number(second.quantile_ms(0.999)));
      if (std::ranges::any_of(excused, [&](const Excused& fault) {
            return fault.site == name && fault.from <= at && at <= fault.to;
          })) {
        continue;
      }
      healthy.merge(second);
      worst = std::fmax(worst, second.quantile_ms(0.999));
    }
    entry["hosts"] = site.hosts;
    entry["requests"] = site.requests;
    verdict.text += fmt::format("{:<16}{:>8}{:>10.3f}{:>10.3f}{:>10.3f}\n", name, site.hosts,
                                healthy.quantile_ms(0.5), worst, healthy.quantile_ms(1));
    everywhere.merge(healthy);
    headline = std::max(headline, worst);
  }

  MachineRecord sum;
  for (const MachineRecord& record : records) {
    sum.chains += record.chains;
    sum.chain_slack = std::min(sum.chain_slack, record.chain_slack);
    sum.order_violations += record.order_violations;
    sum.rate_violations += record.rate_violations;
  }
  verdict.passed = sum.order_violations + sum.rate_violations == 0 &&
                   everywhere.quantile_ms(1) <= to_ms(limit) &&
                   (sum.chains > 0 || records.size() == 1);
  verdict.text += fmt::format(
      "{} reads: {} out of order, {} against their machine's clock\n{} messages between machines",
      reads, sum.order_violations, sum.rate_violations, sum.chains);
  if (sum.chains > 0)
    verdict.text += fmt::format(", cleared by {:.3f} ms at least", to_ms(sum.chain_slack));
  verdict.text += verdict.passed ? "\nPASSED\n" : "\nFAILED\n";
  json.update({{"passed", verdict.passed},
               {"reads", reads},
               {"order_violations", sum.order_violations},
               {"rate_violations", sum.rate_violations},
               {"chains", sum.chains},
               {"half_width_ms",
                {{"median", number(everywhere.quantile_ms(0.5))},
                 {"headline", number(headline)},
                 {"max", number(everywhere.quantile_ms(1))}}}});
  verdict.json = json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  return verdict;
}

}  // namespace sc::lab
