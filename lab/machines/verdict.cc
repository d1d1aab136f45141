#include "machines/verdict.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "judge/histogram.h"
#include "judge/read.h"

namespace sc::lab {
namespace {

using Json = nlohmann::ordered_json;

struct Site {
  struct Second {
    Histogram widths;
    Histogram waits;
    uint64_t requests = 0;
  };

  uint64_t hosts = 0;
  std::vector<Second> seconds;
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
    window.to = std::min(window.to, record.first_second + std::ssize(record.requests));
  }
  return window;
}

std::map<std::string, Site> by_site(const std::vector<MachineRecord>& records, Scope scope,
                                    const Window& window) {
  std::map<std::string, Site> sites;
  for (const MachineRecord& record : records) {
    if (record.scopes[scope].seconds.empty()) continue;
    Site& site = sites[record.site];
    site.hosts += record.hosts;
    site.seconds.resize(window.length());
    for (size_t n = 0; n < window.length(); ++n) {
      const size_t own = n + static_cast<size_t>(window.from - record.first_second);
      const ScopeRecord::Second& second = record.scopes[scope].seconds[own];
      Site::Second& sum = site.seconds[n];
      for (const Step& step : second.half_widths) sum.widths.add(Duration{step.top_ns}, step.count);
      for (const Step& step : second.commit_waits) sum.waits.add(Duration{step.top_ns}, step.count);
      sum.widths.add_infinite(second.refusals);
      sum.requests += record.requests[own];
    }
  }
  return sites;
}

// JSON has no infinity, so a refusal reads as in the other reports.
double number(double ms) { return std::min(ms, 1e9); }

bool is_excused(const std::vector<Excused>& excused, const std::string& site, int64_t at) {
  return std::ranges::any_of(excused, [&](const Excused& fault) {
    return fault.site == site && fault.from <= at && at <= fault.to;
  });
}

struct ScopeWidths {
  Json json;
  std::string text;
  double widest_ms = 0;
  uint64_t reads = 0;
};

ScopeWidths measure(const std::map<std::string, Site>& sites, Scope scope, const Window& window,
                    const std::vector<Excused>& excused) {
  ScopeWidths out;
  out.text =
      fmt::format("{:<16}{:>8}{:>10}{:>10}{:>10}  (healthy half-width, ms)\n",
                  fmt::format("{} scope", kind_name(scope)), "hosts", "median", "headline", "max");
  Histogram everywhere;
  Histogram waits;
  double headline = 0;
  for (const auto& [name, site] : sites) {
    Histogram healthy;
    double worst = 0;
    Json& entry = out.json["sites"][name];
    entry["hosts"] = site.hosts;
    for (size_t n = 0; n < window.length(); ++n) {
      const Site::Second& second = site.seconds[n];
      out.reads += second.widths.count();
      entry["p999_ms"].push_back(number(second.widths.quantile_ms(0.999)));
      if (scope == Scope::cluster) entry["requests"].push_back(second.requests);
      if (is_excused(excused, name, window.from + static_cast<int64_t>(n))) continue;
      healthy.merge(second.widths);
      waits.merge(second.waits);
      worst = std::fmax(worst, second.widths.quantile_ms(0.999));
    }
    out.text += fmt::format("  {:<14}{:>8}{:>10.3f}{:>10.3f}{:>10.3f}\n", name, site.hosts,
                            healthy.quantile_ms(0.5), worst, healthy.quantile_ms(1));
    everywhere.merge(healthy);
    headline = std::max(headline, worst);
  }
  out.widest_ms = everywhere.quantile_ms(1);
  out.json["half_width_ms"] = {{"median", number(everywhere.quantile_ms(0.5))},
                               {"headline", number(headline)},
                               {"max", number(out.widest_ms)}};
  if (waits.count() > 0) {
    out.json["commit_wait_ms"] = {{"median", waits.quantile_ms(0.5)},
                                  {"p99", waits.quantile_ms(0.99)},
                                  {"p999", waits.quantile_ms(0.999)}};
    out.text += fmt::format("  commit wait: median {:.3f} ms, p99 {:.3f}\n", waits.quantile_ms(0.5),
                            waits.quantile_ms(0.99));
  }
  return out;
}

ScopeRecord sum_of_checks(const std::vector<MachineRecord>& records, Scope scope) {
  ScopeRecord sum;
  for (const MachineRecord& record : records) {
    const ScopeRecord& own = record.scopes[scope];
    sum.chains += own.chains;
    sum.chain_slack = std::min(sum.chain_slack, own.chain_slack);
    sum.order_violations += own.order_violations;
    sum.rate_violations += own.rate_violations;
  }
  return sum;
}

std::string describe(const ScopeRecord& sum, uint64_t reads) {
  return fmt::format(
      "  {} reads: {} out of order, {} against their machine's clock\n"
      "  {} messages between machines{}\n",
      reads, sum.order_violations, sum.rate_violations, sum.chains,
      sum.chains == 0 ? ""
                      : fmt::format(", cleared by {:.3f} ms at least", to_ms(sum.chain_slack)));
}

// In the cluster's scope, from each host's first read until every machine is under load.
double widest_at_start_ms(const std::vector<MachineRecord>& records, const Window& window) {
  Duration widest{};
  for (const MachineRecord& record : records) {
    widest = std::max(widest, record.widest_at_start);
    const auto early = static_cast<size_t>(window.from - record.first_second);
    for (const auto& second : record.scopes.cluster().seconds | std::views::take(early)) {
      for (const Step& step : second.half_widths) widest = std::max(widest, Duration{step.top_ns});
    }
  }
  return to_ms(widest);
}

// Machines that share a scope, and exchanged no message in it, prove no order.
bool needs_chains(const std::vector<MachineRecord>& records, Scope scope) {
  std::set<ScopeId> seen;
  return std::ranges::any_of(records, [&](const MachineRecord& record) {
    return !record.scopes[scope].seconds.empty() && !seen.insert(record.scopes[scope].id).second;
  });
}

}  // namespace

FleetVerdict judge_machines(const std::vector<MachineRecord>& records,
                            const std::vector<Excused>& excused, Duration limit) {
  const Window window = shared_by(records);
  FleetVerdict verdict{.passed = true,
                       .text = fmt::format("{} machines, {} s from {}\n", records.size(),
                                           window.length(), window.from)};
  Json json{
      {"machines", records.size()}, {"first_second", window.from}, {"duration_s", window.length()}};
  ScopeRecord total;
  for (const Scope scope : kScopes) {
    const auto sites = by_site(records, scope, window);
    if (sites.empty() && scope != Scope::cluster) continue;
    ScopeWidths widths = measure(sites, scope, window, excused);
    const ScopeRecord sum = sum_of_checks(records, scope);
    verdict.passed = verdict.passed && sum.sound() && widths.widest_ms <= to_ms(limit) &&
                     (sum.chains > 0 || !needs_chains(records, scope));
    verdict.text += widths.text + describe(sum, widths.reads);
    total.order_violations += sum.order_violations;
    total.rate_violations += sum.rate_violations;
    widths.json.update({{"reads", widths.reads}, {"chains", sum.chains}});
    (scope == Scope::cluster ? json : json["scopes"][kind_name(scope)]).update(widths.json);
  }
  const double start_ms = widest_at_start_ms(records, window);
  verdict.passed = verdict.passed && start_ms <= to_ms(limit);
  verdict.text += fmt::format("the widest read before that: {:.3f} ms\n", start_ms);
  json["widest_at_start_ms"] = start_ms;
  if (!verdict.passed) verdict.worst = total.sound() ? Severity::limit : Severity::wrong;
  verdict.text += verdict.passed ? "PASSED\n" : "FAILED\n";
  json.update({{"passed", verdict.passed},
               {"order_violations", total.order_violations},
               {"rate_violations", total.rate_violations}});
  verdict.json = json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  return verdict;
}

}  // namespace sc::lab
