#include "sim/utc_check.h"

#include <algorithm>
#include <utility>

namespace sc::lab {
namespace {

constexpr Duration kWrongFor = 4s;   // as the guarantee has it
constexpr Duration kOwedAfter = 4s;  // of unbroken votes from a majority
constexpr RunTime kMeasuredFrom = 1s;

}  // namespace

void UtcCheck::on_vote(const std::string& server, RunTime at) {
  Voting& voting = voting_.try_emplace(server, at, at).first->second;
  voting = {at - voting.last > 2 * kReferencePeriod ? at : voting.since, at};
}

// In the calm at the end of a run, if that has to be settled.
bool UtcCheck::owed(RunTime at) const {
  const auto steady = [&](const auto& entry) {
    const auto& [server, voting] = entry;
    return voting.since <= at - kOwedAfter && voting.last >= at - 2 * kReferencePeriod &&
           !references_->failed(server, at - kOwedAfter, at);
  };
  return scenario_->expect.settled && at >= scenario_->duration - 1s &&
         std::cmp_greater_equal(std::ranges::count_if(voting_, steady), majority());
}

void UtcCheck::fail(std::string what) {
  if (!std::exchange(failed_, true)) judge_->on_failure(std::move(what));
}

void UtcCheck::on_read(const Read& read, const PublishedUtc& published) {
  const UtcPlan& plan = scenario_->utc;
  const auto wrong = [&](const std::string& server) {
    return (liars_.contains(server) && !plan.despite_clocks) ||
           references_->lied(server, read.at - kWrongFor, read.at);
  };
  misled_ |= std::cmp_greater_equal(std::ranges::count_if(plan.references, wrong), majority());
  if (read.era != era_) rates_ = (era_ = read.era).rates();

  std::optional<Duration> half_width;
  if (published.era == read.era.id && published.offset.known()) {
    const UtcSpan utc = utc_of(read.span, published.offset, rates_.real_per_cluster);
    const UtcSpan strict = utc.padded(-read.margin);
    const UtcTime truth = references_->utc(read.now);
    if (utc.half_width() <= read.era.refuse) half_width = utc.half_width();
    checked_ += misled_ ? 0 : 1;
    if (!misled_ && (truth < strict.earliest || truth > strict.latest)) {
      fail(fmt::format("UTC is outside an interval: that of {} at {:.6f} s is {:+} to {:+} ns off",
                       read.host, to_seconds(read.at), (strict.earliest - truth).count(),
                       (strict.latest - truth).count()));
    }
  } else if (!misled_ && read.syncing && owed(read.at)) {
    fail(fmt::format("UTC is unknown at the end: to {}, though most references vote", read.host));
  }

  if (!read.measured || read.at < kMeasuredFrom) return;
  refused_ += half_width ? 0 : 1;
  const auto tally = [&](Histogram& histogram, double scale) {
    half_width ? histogram.add(scaled(*half_width, scale)) : histogram.add_infinite();
  };
  tally(half_widths_, 1);
  tally(factors_, 1 / to_ms(plan.bound + 2 * read.span.half_width()));
  if (read.at >= scenario_->duration - 1s) tally(closing_, 1);
}

std::vector<Figure> UtcCheck::finish() const {
  const UtcPlan& plan = scenario_->utc;
  if (plan.references.empty()) return {};
  const auto at_most = [&](std::string_view key, std::optional<double> limit, double reached) {
    if (limit && !(reached <= *limit))
      judge_->on_failure(
          fmt::format("UTC's {} = {:g}, but the run had {:g}", key, *limit, reached));
  };
  const auto in_ms = [](std::optional<Duration> limit) {
    return limit ? std::optional(to_ms(*limit)) : std::nullopt;
  };
  at_most("max_half_width_ms", in_ms(plan.max_half_width), half_widths_.quantile_ms(1));
  at_most("final_half_width_ms", in_ms(plan.final_half_width), closing_.quantile_ms(1));
  at_most("target_factor", plan.target_factor, factors_.quantile_ms(0.999));
  return {{"utc_reads_checked", static_cast<double>(checked_)},
          {"utc_reads_refused", static_cast<double>(refused_)},
          {"utc_median_half_width_ms", half_widths_.quantile_ms(0.5)},
          {"utc_max_half_width_ms", half_widths_.quantile_ms(1)},
          {"utc_median_target_factor", factors_.quantile_ms(0.5)},
          {"utc_p999_target_factor", factors_.quantile_ms(0.999)}};
}

}  // namespace sc::lab
