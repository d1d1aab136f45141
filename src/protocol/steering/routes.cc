#include "protocol/steering/routes.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc {
namespace {

// A round trip has changed if it is off by this and so many times its jitter. Until then the other
// sites pay a quarter of the change.
constexpr Duration kLeastChange = 250us;
constexpr int kJitters = 3;
// The mean is over about so many frames, and the jitter over so many falls.
constexpr int kMeanOver = 1024;
constexpr int kJitterOver = 16;
// Among the first frames, a shorter trip shows only that the earlier exchanges were late.
constexpr int kFirstSamples = 20;
// A change for which no one site is at fault is distance after so long.
constexpr Duration kLasting = 10min;
// The round trip of two anchors that have never measured their link.
constexpr Duration kNoLink = kLargestDuration;

using Sites = std::map<SiteId, std::vector<const Candidate*>>;
using Trips = std::vector<std::vector<Duration>>;

// Between each two reports by their own link alone, with the drift since it was measured. A chain
// would blame two sites for the loss of a third that linked them.
Trips direct_trips(const Group& group, const Evidence& evidence) {
  const std::vector<Report>& reports = evidence.reports();
  Trips trips(reports.size(), std::vector(reports.size(), kNoLink));
  for (const Candidate& one : group) {
    for (const Link& link : one.report->links) {
      const auto peer = evidence.report_on(link.peer);
      if (!peer) continue;
      const LocalTime here = one.report->at.ticks;
      const LocalTime there = reports[*peer].at.ticks;
      const Duration trip = -(link.out.least_gap(here, there, evidence.rates()) +
                              link.back.least_gap(there, here, evidence.rates()));
      trips[one.index][*peer] = trips[*peer][one.index] =
          std::clamp(trip, 0ns, trips[one.index][*peer]);
    }
  }
  return trips;
}

// What two anchors of one site have to two of the other, or the best two of one site to each other.
Duration between(const std::vector<const Candidate*>& here,
                 const std::vector<const Candidate*>& there, const auto& trip) {
  std::vector<Duration> each;
  for (const Candidate* one : here) {
    std::vector<Duration> trips;
    trips.reserve(there.size());
    for (const Candidate* other : there) trips.push_back(one == other ? 0ns : trip(*one, *other));
    each.push_back(second_best(std::move(trips)));
  }
  return second_best(std::move(each));
}

Duration longest(const std::vector<const Candidate*>& here,
                 const std::vector<const Candidate*>& there, const Trips& trips) {
  Duration most{};
  for (const Candidate* one : here) {
    for (const Candidate* other : there) {
      if (one != other) most = std::max(most, trips[one->index][other->index]);
    }
  }
  return most;
}

// By how much a site's pins pass its reserve.
Duration paid_by(const std::vector<const Candidate*>& site, const Frame& last) {
  std::vector<Duration> paid;
  for (const Candidate* one : site) {
    if (const Row* row = one->row) {
      paid.push_back(pinned_lately(*row, last) ? row->pin.half_width() - row->reserve
                                               : last.era.refuse);
    }
  }
  return paid.empty() ? 0ns : std::max(second_best(std::move(paid)), 0ns);
}

// The signs that a site is the one with the fault, the strongest first.
struct Signs {
  int longer = 0;  // routes
  int frayed = 0;  // other routes, on which only some links are
  // Its servers are a majority, and this is its only link. A cut would cost it nothing, so nor must
  // a delay.
  bool could_go_alone = false;
  Duration paid{};
};

bool is_far_more(Duration paid, Duration than) { return paid > 2 * than + kMuchWider; }

// A site that pays goes on doing so while one route is left, also under a new steerer. That is no
// sign among many routes, since a congestion of all of them shows on some first.
bool is_worse(const Signs& one, const Signs& other) {
  if (one.longer != other.longer) return one.longer > other.longer;
  if (one.frayed != other.frayed) return one.frayed > other.frayed;
  if (one.could_go_alone != other.could_go_alone) return other.could_go_alone;
  return one.longer == 1 && is_far_more(one.paid, other.paid);
}

}  // namespace

void UsualTrip::begin_anew(Duration trip, ClusterTime now) {
  samples_ = 1;
  mean_ = last_ = trip;
  usual_at_ = now;
  longer_ = false;
}

void UsualTrip::add(Duration trip, bool fits, ClusterTime now) {
  if (!usual_at_) usual_at_ = now;
  const Duration tolerance = kLeastChange + kJitters * jitter_;
  const bool shorter = samples_ == 0 ? fits : trip < mean_ - tolerance;
  longer_ = samples_ == 0 ? !fits : trip - tolerance > mean_;
  if (shorter || longer_) {
    // No trip is longer than a missing link's, so that must not stay the usual one.
    const bool unknown = samples_ < kFirstSamples || mean_ == kNoLink;
    if ((shorter && unknown) || now - *usual_at_ > kLasting) begin_anew(trip, now);
    return;
  }
  // A link that has got worse only ages, so it can't pass for jitter.
  const Duration fall = std::exchange(last_, trip) - trip;
  if (fall > 0ns) jitter_ += (fall - jitter_) / std::min(samples_, kJitterOver);
  samples_ = std::min(samples_ + 1, kMeanOver);
  mean_ += (trip - mean_) / samples_;
  usual_at_ = now;
}

struct Routes::Survey {
  Sites sites;
  std::map<SiteId, Duration> reserve;
  std::map<SiteId, Signs> signs;
  std::vector<std::pair<SiteId, SiteId>> longer;
  bool lacks_a_site = false;

  // Whether the reserves of two sites may have counted on a third, which is absent or slow now.
  bool lacks_a_shortcut(SiteId a, SiteId b) const {
    const Duration most = std::max(signs.at(a).paid, signs.at(b).paid);
    const auto is_slow = [&](const auto& site) { return is_far_more(site.second.paid, most); };
    return lacks_a_site || std::ranges::any_of(signs, is_slow);
  }
};

bool Routes::layout_changed(const Topology& topology) {
  const Layout before = std::exchange(layout_, mapped(topology.sites_beside(0), [&](SiteId site) {
                                        return std::pair{site, topology.favours(site)};
                                      }));
  return !before.empty() && before != layout_;
}

void Routes::measure(Survey& survey, const Group& group, const Evidence& evidence,
                     ClusterTime now) {
  const Trips trips = direct_trips(group, evidence);
  const auto direct = [&](const Candidate& a, const Candidate& b) {
    return trips[a.index][b.index];
  };
  const auto chained = [&](const Candidate& a, const Candidate& b) {
    return round_trip(evidence, a, b);
  };
  for (const auto& [a, here] : survey.sites) {
    for (const auto& [b, there] : survey.sites) {
      if (b < a || (a == b && here.size() < 2)) continue;
      const Duration need = between(here, there, chained) / 2;
      const Duration trip = between(here, there, direct);
      UsualTrip& usual = trips_[{a, b}];
      const bool fits = need < survey.reserve[a] + survey.reserve[b] + kMuchWider;
      usual.add(trip, fits || (a != b && survey.lacks_a_shortcut(a, b)), now);
      if (usual.is_longer()) {
        survey.longer.emplace_back(a, b);
        for (const SiteId end : {a, b}) ++survey.signs[end].longer;
      } else if (longest(here, there, trips) - trip > kStaleLink) {
        for (const SiteId end : {a, b}) ++survey.signs[end].frayed;
      }
    }
  }
}

Routes::Finding Routes::review(const Group& group, const Frame& last, const Timeline& line,
                               const Evidence& evidence) {
  Survey survey;
  for (const Candidate& one : group) survey.sites[one.report->site].push_back(&one);
  const bool anew = layout_changed(evidence.topology()) || line.empty();
  if (anew) trips_.clear();
  if (line.empty() || survey.sites.size() < 2) return {};
  for (const auto& [site, anchors] : survey.sites) {
    // An unequal share is no sign. That a site has been without pins is.
    const Duration paid = paid_by(anchors, last);
    const bool shared = !sharing_.insert(site).second;
    survey.signs[site].paid = shared && paid < last.era.refuse ? 0ns : paid;
    survey.signs[site].could_go_alone = line.scope == Scope::cluster && survey.sites.size() == 2 &&
                                        evidence.topology().is_majority(site);
    const bool is_new = anew || std::ranges::count(line.rows, site, &Row::site) == 0;
    survey.reserve[site] = is_new ? 2 * last.era.refuse : last.reserve(line.scope, line.id, site);
  }
  survey.lacks_a_site = std::ranges::any_of(line.rows, [&](const Row& row) {
    return !survey.sites.contains(row.site) && !pinned_lately(row, last);
  });
  measure(survey, group, evidence, last.horizon);

  Finding finding{.disturbed = !survey.longer.empty()};
  for (const auto& [a, b] : survey.longer) {
    const bool first = is_worse(survey.signs[a], survey.signs[b]);
    if (!first && !is_worse(survey.signs[b], survey.signs[a])) continue;
    finding.at_fault.insert(first ? a : b);
    if (!survey.signs[first ? b : a].could_go_alone) trips_[{a, b}].keep(last.horizon);
  }
  for (const SiteId site : finding.at_fault) sharing_.erase(site);
  return finding;
}

}  // namespace sc
