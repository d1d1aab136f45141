#include "steering/policy.h"

#include <algorithm>

#include "steering/shape.h"

namespace sc {
namespace {

constexpr Duration kNearlyNarrowest = 200us;
constexpr Duration kFullLeanAt = 4ms;

struct Candidate {
  size_t index = 0;
  const Report* report = nullptr;
  Limit limit;
};
using Group = std::vector<Candidate>;

// The largest group of reports that history allows a useful pin, and that messages connect.
Group largest_group(const History& history, const Evidence& evidence) {
  Group usable;
  for (size_t index = 0; index < evidence.reports().size(); ++index) {
    const Report& report = evidence.reports()[index];
    const auto limit = allowed(history, evidence, report);
    if (limit && (limit->floor <= limit->ceiling ||
                  limit->floor - limit->ceiling < 2 * history.frame.era.refuse)) {
      usable.push_back({index, &report, *limit});
    }
  }
  Group largest;
  for (const Candidate& first : usable) {
    Group group{first};
    for (const Candidate& next : usable) {
      const auto connected = [&](const Candidate& member) {
        const auto there = room(evidence, member.report->at, next.report->at);
        const auto back = room(evidence, next.report->at, member.report->at);
        return member.report->site != next.report->site && there && back &&
               *there + *back > -4 * history.frame.era.refuse;
      };
      if (std::ranges::all_of(group, connected)) group.push_back(next);
    }
    if (group.size() > largest.size()) largest = std::move(group);
    if (largest.size() == usable.size()) break;
  }
  return largest;
}

// While a site that should have a pin is absent, the others leave its room free. Otherwise they
// would narrow into it, and its return would take many seconds.
std::vector<Duration> reserves(const Frame& last, const Group& group, const Aims& aims) {
  const bool absent = std::ranges::any_of(aims.sites, [&](SiteId site) {
    return last.row(site) && std::ranges::none_of(group, [&](const Candidate& candidate) {
             return candidate.report->site == site;
           });
  });
  std::vector<Duration> reserve;
  for (const Candidate& candidate : group) {
    const Row* row = last.row(candidate.report->site);
    const Limit& limit = candidate.limit;
    const Duration present = limit.floor > limit.ceiling ? (limit.floor - limit.ceiling) / 2 : 0ns;
    const Duration planned = row ? row->reserve : present;
    reserve.push_back(aims.standing_in || (absent && row) ? planned : 0ns);
  }
  return reserve;
}

Rooms rooms(const Evidence& evidence, const Group& group) {
  Rooms all;
  for (const Candidate& low : group) {
    all.emplace_back();
    for (const Candidate& high : group) {
      all.back().push_back(room(evidence, low.report->at, high.report->at).value_or(0ns));
    }
  }
  return all;
}

// Where the shape's origin would lie at the median wall clock.
ClusterTime wall_origin(const Group& group, const std::vector<Band>& shape) {
  std::vector<ClusterTime> votes;
  for (size_t i = 0; i < group.size(); ++i) {
    const size_t count = std::clamp<size_t>(group[i].report->wall_count, 1, kMostServers);
    votes.insert(votes.end(), count, group[i].report->wall - shape[i].center);
  }
  const auto middle = votes.begin() + static_cast<ptrdiff_t>(votes.size() / 2);
  std::ranges::nth_element(votes, middle);
  return *middle;
}

ClusterTime choose_origin(const History& history, const Group& group,
                          const std::vector<Band>& shape, const Aims& aims) {
  const ClusterTime wall = wall_origin(group, shape);
  if (history.frame.rows.empty() && !history.lost_until) {
    ClusterTime origin = wall;
    for (const Band& band : shape) {
      origin = std::max(origin, history.not_before - band.center + band.half_width);
    }
    return origin;
  }
  // Between these two the whole shape fits. If they cross, edges get clamped either way.
  ClusterTime least = ClusterTime::min();
  ClusterTime most = ClusterTime::max();
  for (size_t i = 0; i < group.size(); ++i) {
    least = std::max(least, group[i].limit.floor - shape[i].center - shape[i].half_width);
    most = std::min(most, group[i].limit.ceiling - shape[i].center + shape[i].half_width);
  }
  const ClusterTime middle = least + (most - least) / 2;
  if (least - most > kNearlyNarrowest) return middle;
  // Jitter keeps the shape just out of reach, so narrowing alone would use up all the slew, and
  // time would drift with the anchors. The further off it is, the more of the slew the lean gets.
  const Duration off = std::min(std::chrono::abs(wall - middle), kFullLeanAt);
  const Duration pull = aims.lean * (off / 1us) / (kFullLeanAt / 1us);
  return std::clamp(wall, std::min(least, most - pull), std::max(most, least + pull));
}

}  // namespace

Plan plan_frame(const History& history, const Evidence& evidence, const Aims& aims) {
  Plan plan{.hold = aims.hold};
  const Group group = largest_group(history, evidence);
  if (group.empty()) return plan;
  const std::vector<Duration> reserve = reserves(history.frame, group, aims);
  const std::vector<Band> shape = narrowest_shape(rooms(evidence, group), reserve);
  const ClusterTime origin = choose_origin(history, group, shape, aims);
  for (size_t i = 0; i < group.size(); ++i) {
    const ClusterTime center = origin + shape[i].center;
    plan.choices.push_back({group[i].index,
                            {std::min(center - shape[i].half_width, group[i].limit.ceiling),
                             std::max(center + shape[i].half_width, group[i].limit.floor)},
                            reserve[i] > 0ns ? reserve[i] : shape[i].half_width});
  }
  for (const Row& row : history.frame.rows) {
    if (std::ranges::find(aims.sites, row.site) == aims.sites.end())
      plan.retire.push_back(row.site);
  }
  return plan;
}

}  // namespace sc
