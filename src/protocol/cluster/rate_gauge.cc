#include "protocol/cluster/rate_gauge.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/base/vectors.h"

namespace sc {
namespace {

// Only the quickest exchange in so long can end a leg. It is also the shortest leg.
constexpr Duration kBatch = 1s;
// Each leg is twice as long as the last, until it is this long or this precise.
constexpr Duration kLongestLeg = 10min;
constexpr double kPreciseEnoughPpm = 1;
// More than temperature does in a leg. After such a change the legs begin short again.
constexpr double kSuddenChangePpm = 10;
constexpr Duration kForgottenAfter = 20s;
// How far apart counter and wall clock are taken to have been read. A longer pause is a jump.
constexpr Duration kWallBlur = 25us;

Duration in_flight(const Link& exchange) {
  return (exchange.back.received - exchange.out.sent) -
         (exchange.back.sent - exchange.out.received);
}

// The outer two messages take longer at this end than at the other, and the inner two less long.
// Not measured if a clock went back, or the exchanges overlap.
PpmRange rate_between(const Link& first, const Link& last) {
  const Duration inner = last.out.received - first.back.sent;
  const Duration outer = last.back.sent - first.out.received;
  if (std::min(inner, outer) <= 0ns) return {};
  const auto ppm = [](Duration own, Duration other) { return 1e6 * (own - other) / other; };
  const double least = ppm(last.out.sent - first.back.received - kContradictionTolerance, inner);
  const double most = ppm(last.back.received - first.out.sent + kContradictionTolerance, outer);
  return {std::min(least, most), std::max(least, most)};
}

double gap_between(const PpmRange& a, const PpmRange& b) {
  return std::max(a.least() - b.most(), b.least() - a.most());
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

PpmRange median(const std::vector<PpmRange>& rates) {
  return {median(mapped(rates, &PpmRange::least)), median(mapped(rates, &PpmRange::most))};
}

PpmRange negated(const PpmRange& rate) {
  return rate.measured() ? PpmRange{-rate.most(), -rate.least()} : rate;
}

// `to_servers` are of one site.
bool too_fast(std::vector<PpmRange> to_servers, const PpmRange& to_wall, double bound) {
  const auto beyond = [&](double limit) {
    return std::ranges::count_if(to_servers,
                                 [&](const PpmRange& rate) { return rate.least() > limit; });
  };
  if (beyond(2 * bound / (1 - bound / 1e6)) >= 2) return true;
  const size_t unsound_by_wall = std::erase_if(
      to_servers, [&](const PpmRange& rate) { return gap_between(rate, to_wall) > bound; });
  return to_servers.size() > unsound_by_wall && to_wall.least() > bound && beyond(bound) > 0;
}

}  // namespace

bool RateTrack::add(const Link& exchange) {
  const LocalTime now = exchange.back.received;
  if (!quickest_ || quickest_->peer != exchange.peer || now < batch_began_ - kBatch) {
    *this = {};
    last_ = exchange;
  } else if (has_jumped(exchange)) {
    start_ = quickest_ = exchange;
    batch_began_ = now;
    due_ = kBatch;
    return false;
  } else if (now < batch_began_ + kBatch) {
    if (in_flight(exchange) < in_flight(*quickest_)) quickest_ = exchange;
    return false;
  }
  batch_began_ = now;
  const std::optional<Link> mark = std::exchange(quickest_, exchange);
  return mark && end_leg_at(*mark);
}

bool RateTrack::has_jumped(const Link& exchange) {
  const PpmRange rate = rate_between(std::exchange(last_, exchange), exchange);
  if (!rate.measured()) return false;
  const PpmRange before = std::exchange(last_rate_, rate);
  return before.measured() && gap_between(rate, before) > kSuddenChangePpm;
}

bool RateTrack::end_leg_at(const Link& mark) {
  if (!start_) start_ = mark;
  const Duration length = mark.back.received - start_->back.received;
  if (length < kBatch) return false;
  const PpmRange leg = rate_between(*start_, mark);
  const PpmRange last = legs_.back();
  const bool changed = last.measured() && gap_between(leg, last) > kSuddenChangePpm;
  if (!changed && length < due_ && leg.uncertainty() > kPreciseEnoughPpm) return false;
  legs_ = {last, leg};
  start_ = mark;
  due_ = changed ? kBatch : std::min(2 * length, kLongestLeg);
  return true;
}

PpmRange RateTrack::rate() const {
  if (!std::ranges::all_of(legs_, &PpmRange::measured)) return {};
  PpmRange both = legs_.front();
  both.widen_to(legs_.back());
  return both;
}

void RateGauge::add(SiteId site, ServerId server, const Link& exchange, uint32_t bound_ppm) {
  if (!exchange.out.valid() || !exchange.back.valid()) return;
  bound_ppm_ = bound_ppm;
  auto known = std::ranges::find(servers_, server, &Server::id);
  if (known == servers_.end()) {
    servers_.reserve(servers_.size() + 1);  // no more, since one process may hold a million agents
    known = servers_.insert(servers_.end(), {site, server, {}});
  }
  if (known->track.add(exchange)) sum_up(exchange.back.received);
}

void RateGauge::add_wall(LocalTime ticks, Duration wall) {
  if (!plausible(ticks)) return;
  const LocalTime read{std::clamp(wall, 0ns, kLargestDuration)};
  if (wall_.add({0, {ticks - kWallBlur, read}, {read, ticks + kWallBlur}})) sum_up(ticks);
}

HostRate RateGauge::rate_for(ServerId server) const {
  const auto known = std::ranges::find(servers_, server, &Server::id);
  return {rate_.to_servers, known != servers_.end() ? known->track.rate() : PpmRange{}};
}

void RateGauge::sum_up(LocalTime now) {
  std::erase_if(servers_, [&](const Server& server) {
    return std::chrono::abs(now - server.track.heard()) > kForgottenAfter;
  });
  std::map<SiteId, std::vector<PpmRange>> sites;
  for (const Server& server : servers_) {
    if (const PpmRange rate = server.track.rate(); rate.measured())
      sites[server.site].push_back(rate);
  }
  rate_ = {.to_wall = wall_.rate()};
  for (const auto& [site, rates] : sites) {
    const PpmRange rate = median(rates);
    if (!rate_.to_servers.measured() || rate.uncertainty() < rate_.to_servers.uncertainty())
      rate_.to_servers = rate;
    rate_.out_of_bound |=
        bound_ppm_ > 0 && (too_fast(rates, rate_.to_wall, bound_ppm_) ||
                           too_fast(mapped(rates, negated), negated(rate_.to_wall), bound_ppm_));
  }
}

}  // namespace sc
