#include "judge/report.h"
#include "judge/severity.h"

#include <algorithm>
#include <fstream>
#include <map>

#include "judge/read.h"

namespace sc::lab {
namespace {

constexpr size_t kMostHappenings = 30;

std::string in_ms(double value) {
  if (std::isnan(value)) return "-";
  return std::isinf(value) ? "refused" : fmt::format("{:.3f}", value);
}

std::string happenings(const Report& report) {
  if (report.faults.size() + report.takeovers.size() > kMostHappenings)
    return fmt::format("{} faults, each listed in the JSON report\n", report.faults.size());
  std::multimap<RunTime, std::string> lines;
  for (const FaultReport& fault : report.faults) {
    const Duration lasted = fault.ended.value_or(fault.began) - fault.began;
    lines.emplace(fault.began, lasted > 0s
                                   ? fmt::format("{} for {:.3g} s", fault.text, to_seconds(lasted))
                                   : fault.text);
  }
  for (const Takeover& takeover : report.takeovers) {
    std::string line = fmt::format("{} steers epoch {}", takeover.steerer, takeover.epoch);
    if (takeover.gap)
      line += fmt::format(", after {:.0f} ms without a frame", to_ms(*takeover.gap));
    if (takeover.request_ratio)
      line += fmt::format("; requests at {:.0f}% of normal", 100 * *takeover.request_ratio);
    lines.emplace(takeover.at, line);
  }
  std::string text;
  for (const auto& [at, line] : lines) text += fmt::format("{:8.2f} s  {}\n", to_seconds(at), line);
  return text;
}

std::string width_table(const Report& report) {
  const auto row = [](std::string_view name, const Widths& widths) {
    return fmt::format("  {:<22}{:>9}{:>10}{:>9}", name, in_ms(widths.median),
                       in_ms(widths.headline), in_ms(widths.max));
  };
  std::string text = fmt::format("{:<24}{:>9}{:>10}{:>9}  parts of the mean\n",
                                 "healthy half-width, ms", "median", "headline", "max");
  for (const SiteReport& site : report.sites) {
    text += row(site.name, site.half_width);
    for (const Figure& part : site.parts_ms)
      text += fmt::format("  {} {}", part.name, in_ms(part.value));
    text += '\n';
  }
  if (report.sites.size() > 1) text += row("all sites", report.half_width) + "\n";
  for (const ScopeReport& scope : report.scopes) {
    if (!scope.sites.empty()) text += fmt::format("in its {}'s scope\n", kind_name(scope.kind));
    for (const SiteReport& site : scope.sites) text += row(site.name, site.half_width) + "\n";
  }
  return text;
}

std::string figures(const Report& report) {
  std::string text;
  const auto line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<13}{}\n", label, value);
  };
  line("safety",
       fmt::format("{} reads: {} out of order, {} grew too fast, {} overwide; {} epoch "
                   "violations; {} of {} changes lost",
                   report.reads_checked, report.order_violations, report.growth_violations,
                   report.overwide_reads, report.epoch_violations, report.lost_changes,
                   report.acknowledged_changes));
  line("recovery", fmt::format("{:.2f} s at most, {} hosts still wide; {} takeovers, {} healthy "
                               "refusals, {} alarms",
                               to_seconds(report.recovery), report.unrecovered_hosts,
                               report.takeovers.size(), report.healthy_refusals, report.alarms));
  if (report.crash_added_ms)
    line("crash", fmt::format("a steerer's crash added {} ms", in_ms(*report.crash_added_ms)));
  if (const Exposure& exposure = report.exposure; exposure.hosts > 0) {
    line(
        "exposure",
        fmt::format("all clocks of {} hosts went wrong: {} wrong reads on {} of them, for {:.3f} s "
                    "at most; {} of those reported it",
                    exposure.hosts, exposure.wrong_reads, exposure.hosts_wrong,
                    to_seconds(exposure.longest), exposure.hosts_reported));
  }
  const auto waits = [](const CommitWaits& wait) {
    return fmt::format("median {} ms, p99 {}, p99.9 {}", in_ms(wait.median), in_ms(wait.p99),
                       in_ms(wait.p999));
  };
  line("commit wait", waits(report.commit_wait));
  for (const SiteReport& site : report.sites) {
    if (site.commit_wait && report.sites.size() > 1)
      line("", fmt::format("{} in {}", waits(*site.commit_wait), site.name));
  }
  for (const ScopeReport& scope : report.scopes) {
    if (!scope.sites.empty())
      line(fmt::format("  {}", kind_name(scope.kind)), waits(scope.commit_wait));
  }
  line("load", fmt::format("{:.0f} stamps/s; hosts' requests {:.0f}/s, peak {:.0f}",
                           report.stamps_per_s, report.requests_mean, report.requests_peak));
  if (report.utc_offset)
    line("date", fmt::format("{:+.3f} ms from true time at the end", to_ms(*report.utc_offset)));
  for (const LimitReport& limit : report.limits)
    line(limit.held() ? "limit held" : "limit broken", to_text(limit));
  for (const Figure& cost : report.costs)
    line("cost", fmt::format("{} {:.6g}", cost.name, cost.value));
  for (const std::string& note : report.notes) line("note", note);
  return text;
}

}  // namespace

std::string to_text(const LimitReport& limit) {
  const std::string widest = std::isnan(limit.widest_ms) ? "no answer" : in_ms(limit.widest_ms);
  return fmt::format("{} against {:.3f} ms in {} at {} s ({} scope, {} to {} s)", widest,
                     limit.allowed_ms, limit.site, limit.second, kind_name(limit.scope), limit.from,
                     limit.to);
}

std::string to_text(const Report& report) {
  std::string text = fmt::format("{} ({}, seed {}): {} servers and {} hosts for {:g} s\n",
                                 report.name, report.runner, report.seed, report.servers,
                                 report.hosts, to_seconds(report.duration));
  text += happenings(report) + "\n" + width_table(report) + "\n" + figures(report) + "\n";
  for (const std::string& failure : report.failures) text += "FAILED: " + failure + "\n";
  return report.passed() ? text + "PASSED\n" : text;
}

int publish(const Report& report, const std::string& json_path) {
  fmt::print("{}", to_text(report));
  if (!json_path.empty() && !(std::ofstream(json_path) << to_json(report) << std::flush)) {
    fmt::print(stderr, "can't write {}: check that its folder exists and is writable\n", json_path);
    return 2;
  }
  return static_cast<int>(worst_of(report.failures));
}

}  // namespace sc::lab
