#include "judge/expectations.h"

#include "common/base/vectors.h"
#include "judge/read.h"

namespace sc::lab {
namespace {

void at_most(std::string_view key, double limit, double reached, Report& report) {
  if (std::isnan(reached)) {
    report.failures.push_back(fmt::format("{} can't be judged: no read counted for it", key));
  } else if (reached > limit) {
    report.failures.push_back(fmt::format("{} = {:g}, but the run had {:g}", key, limit, reached));
  }
}

}  // namespace

void check_expectations(const Expect& expect, Report& report) {
  const auto in_ms = [&](std::string_view key, std::optional<Duration> limit, double reached) {
    if (limit) at_most(key, to_ms(*limit), reached, report);
  };
  in_ms("max_half_width_ms", expect.max_half_width, report.half_width.max);
  for (const ScopeReport& scope : report.scopes) {
    const std::string_view kind = kind_name(scope.kind);
    if (!scope.sites.empty()) {
      in_ms(fmt::format("in a {}'s scope, max_half_width_ms", kind), expect.max_half_width,
            scope.half_width.max);
    }
    in_ms(fmt::format("{}_headline_half_width_ms", kind),
          scope.kind == Scope::site ? expect.site_headline_half_width
                                    : expect.region_headline_half_width,
          scope.half_width.headline);
  }
  in_ms("headline_half_width_ms", expect.headline_half_width, report.half_width.headline);
  in_ms("median_half_width_ms", expect.median_half_width, report.half_width.median);
  in_ms("final_half_width_ms", expect.final_half_width, report.final_half_width_ms);
  if (report.utc_offset)
    in_ms("max_utc_offset_ms", expect.max_utc_offset, std::abs(to_ms(*report.utc_offset)));
  if (expect.max_recovery) {
    at_most("max_recovery_s", to_seconds(*expect.max_recovery), to_seconds(report.recovery),
            report);
  }
  if (expect.max_takeovers) {
    at_most("max_takeovers", static_cast<double>(*expect.max_takeovers),
            static_cast<double>(report.takeovers.size()), report);
  }
  if (report.hosts > 0 && report.reads_checked == 0)
    report.failures.emplace_back("no host was read, so nothing was checked");
}

void check_favoured_waits(const Scenario& scenario, Report& report) {
  const auto& limit = scenario.expect.favoured_commit_wait;
  for (const SiteReport& site : report.sites) {
    if (!limit || !has(scenario.settings.anchor_sites, site.name)) continue;
    at_most(fmt::format("in {}, favoured_commit_wait_ms", site.name), to_ms(*limit),
            site.commit_wait ? site.commit_wait->median : NAN, report);
  }
}

void check_known_widths(const Expect& expect, const std::map<KnownWidth, Violations>& found,
                        Report& report) {
  for (const auto& [kind, reads] : found) {
    if (reads.count == 0) continue;
    const std::string story = fmt::format("{}{} = {}; first: {}", kKnownWidthPrefix, name_of(kind),
                                          reads.count, reads.first);
    (has(expect.too_wide, kind) ? report.notes : report.failures).push_back(story);
  }
  for (const KnownWidth kind : expect.too_wide) {
    if (found.contains(kind) && found.at(kind).count > 0) continue;
    report.failures.push_back(
        fmt::format("too_wide names {}, but all such reads were within the limits: take it out",
                    name_of(kind)));
  }
}

}  // namespace sc::lab
