#include "protocol/recovery/stall_reports.h"

#include <algorithm>

#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

using Answer = StallReports::Answer;

// An operator is called only once the hosts have had this long to give the time back.
constexpr Duration kHandbacksTake = 2s;

Duration by_majority(const StallReports& reports, const auto& value) {
  return Duration(
      reports.reached_by_majority([&](size_t n) { return value(reports.answers[n]).count(); }));
}

// The highest value that so many servers of one site have reached as it takes to give time.
template <class Value>
Value in_a_site(const StallReports& reports, const auto& value) {
  std::vector<Testimony<Value>> values;
  values.reserve(reports.answers.size());
  for (const Answer& one : reports.answers)
    values.push_back({one.member->site_id(), one.member->id(), value(one)});
  return strongest_borne_out(std::move(values), std::greater{}, *reports.roster).value_or(Value{});
}

// A frame takes enough servers of one site, and they need the time.
Outage::Cause cause_of(const StallReports& reports, const Watch& hosts) {
  using enum Outage::Cause;
  if (!in_a_site<bool>(reports, [](const Answer& one) { return one.may_be_running; }))
    return few_servers;
  // A server that has yet to answer this steerer may have it.
  const auto keeps_time = [](const Answer& one) {
    return one.report ? one.report->watch.keeps_time : one.may_be_running;
  };
  if (in_a_site<bool>(reports, keeps_time)) return none;
  if (!reports.has_frame && hosts.era == 0 && !hosts.keeps_time) return unfounded;
  if (reports.stalled_for < kHandbacksTake) return none;
  return hosts.readers.empty() ? time_lost : few_hosts;
}

// What a majority have counted, and enough servers of one site. Either alone may all be liars.
Duration waited(const StallReports& reports) {
  const auto counted = [](const Answer& one) { return one.report ? one.report->frameless : 0ns; };
  return std::min(by_majority(reports, counted), in_a_site<Duration>(reports, counted));
}

void add_wall_clocks(const StallReports& reports, Duration usual, Stall& stall) {
  Duration furthest = std::ranges::max(reports.answers, {}, &Answer::wall).wall;
  if (usual != 0ns) furthest = std::min(furthest, usual + kFurthestWallLead);
  stall.wall = ClusterTime{furthest};
  stall.wall_excess = furthest - usual;
  // With a silent server, one that is too far ahead may be in the majority, and an era that the
  // disks missed may have gone by it.
  if (std::ranges::all_of(reports.answers,
                          [](const Answer& one) { return one.report.has_value(); }))
    return;
  for (const Answer& one : reports.answers) {
    if (one.wall > furthest && !stall.wall_in_dispute) stall.wall_in_dispute = one.member->name;
  }
}

// Without a majority no broken clock is outvoted, but too high a bound costs only the date. The
// floor's lead comes last, since it may have been measured against other wall clocks.
void add_carried_time(const StallReports& reports, Duration usual, Stall& stall) {
  const auto bound_of = [](const Answer& one) {
    return one.report ? one.report->wall_bound : std::nullopt;
  };
  const auto bound = [&](const Answer& one) {
    return bound_of(one).value_or(ClusterTime{}).time_since_epoch();
  };
  const auto by_floor = reports.floor.carried(usual);
  const Duration of_most = by_majority(reports, bound);
  stall.most_carry = of_most != 0ns || by_floor;
  if (of_most != 0ns) {
    stall.carried = ClusterTime{of_most};
    stall.lead = by_majority(
        reports, [&](const Answer& one) { return std::max(bound(one) - one.wall, 0ns); });
    return;
  }
  for (const Answer& one : reports.answers) stall.carried = std::max(stall.carried, bound_of(one));
  if (!stall.carried) stall.carried = by_floor;
}

}  // namespace

Stall pooled(const StallReports& reports) {
  Stall stall{.cause = reports.hosts ? cause_of(reports, *reports.hosts) : Outage::Cause::none,
              .waited = reports.stalled_for ? waited(reports) : 0ns,
              .hosts = reports.hosts.value_or(Watch{}),
              .floor = reports.floor};
  const Duration usual = by_majority(reports, [](const Answer& one) { return one.wall; });
  add_wall_clocks(reports, usual, stall);
  add_carried_time(reports, usual, stall);
  return stall;
}

}  // namespace sc
