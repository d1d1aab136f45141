#include "world.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "time/exchange.h"

namespace sc::test {
namespace {

constexpr long double kRho = 100e-6L;
constexpr long double kBeta = 150e-6L;
constexpr long double kFast = (1 + kRho) * (1 + kBeta);
constexpr long double kSlow = (1 - kRho) * (1 - kBeta);
constexpr long double kStep = World::kPeriod.count();
constexpr ClusterTime kStart{1000h};
constexpr Duration kLocalDelay = 20us;

std::string name_of(size_t site) { return std::to_string(site); }
long double number(auto time) { return time.time_since_epoch().count(); }
Duration nanos(long double count) { return Duration{std::llround(count)}; }

}  // namespace

void PinOracle::settle() {
  std::ranges::sort(pending_, {}, &std::pair<long double, Span>::first);
  for (const auto& [real, span] : pending_) {
    const long double low = number(span.earliest);
    const long double high = number(span.latest);
    ceiling_ = std::min(ceiling_, high - kFast * real);
    floor_ = std::max(floor_, low - kSlow * real);
    worst_ = std::max({worst_, low - kFast * real - ceiling_, floor_ - (high - kSlow * real)});
  }
  pending_.clear();
}

Delays one_way(size_t sites, const std::map<std::pair<size_t, size_t>, double>& round_trips_ms,
               double share) {
  Delays delays(sites, std::vector(sites, kLocalDelay));
  for (const auto& [pair, trip] : round_trips_ms) {
    delays[pair.first][pair.second] = nanos(trip * share * 1e6);
    delays[pair.second][pair.first] = nanos(trip * (1 - share) * 1e6);
  }
  return delays;
}

World::World(Delays delays, double floor_share, uint64_t seed)
    : delays_(std::move(delays)),
      random_(seed),
      history_{{.era = {1, 100, 150, 250ms}}},
      rates_(history_.frame.era.rates()) {
  for (size_t site = 0; site < delays_.size(); ++site) {
    anchor_.push_back(add_node(site));
    standby_.push_back(add_node(site));
    for (size_t other = 0; other < site; ++other) {
      const Duration least = std::min(delays_[site][other], delays_[other][site]);
      settings_.floors.push_back({name_of(site), name_of(other),
                                  nanos(floor_share * static_cast<long double>(least.count()))});
    }
  }
}

size_t World::add_node(size_t site) {
  nodes_.push_back({site, 1 + (random_.below(2) == 0 ? kRho : -kRho), random_.fraction() * 1e12L});
  return nodes_.size() - 1;
}

void World::kill_anchor(size_t site) {
  anchor_[site] = std::exchange(standby_[site], add_node(site));
}

void World::reboot(size_t site) {
  const size_t host = standby_[site];
  anchor_[site] = add_node(site);
  standby_[site] = add_node(site);
  if (auto kept = held(host, ticks(host, 0), true)) {
    kept->as_of = ticks(anchor_[site], 0);
    kept->span = kept->span.padded(kLocalDelay);
    nodes_[anchor_[site]].home = kept;
  }
}

void World::lose_frames() {
  if (history_.frame.rows.empty()) return;
  history_.lost_until = history_.frame.horizon;
  history_.frame.rows.clear();
}

LocalTime World::ticks(size_t node, long double after) const {
  return LocalTime{nanos(nodes_[node].ticks + after * nodes_[node].rate)};
}

std::optional<Estimate> World::held(size_t node, LocalTime at, bool home_only) const {
  std::optional<Estimate> all;
  const auto add = [&](const Estimate& estimate) {
    const Estimate there{at, estimate.at(at, rates_), estimate.basis};
    all = all ? narrowed(*all, there, rates_) : there;
  };
  const Node& self = nodes_[node];
  if (self.home) add(*self.home);
  for (const Pin& pin : self.holding) add(pin.estimate(at, rates_));
  if (self.away && !home_only) add(*self.away);
  return all;
}

Duration World::flight(size_t from, size_t to) {
  const size_t a = nodes_[from].site;
  const size_t b = nodes_[to].site;
  const double extra = a == b ? 0 : std::min(-std::log(1 - random_.fraction()), 10.0);
  return delays_[a][b] + nanos(extra * static_cast<double>(jitter.count()));
}

void World::poll(size_t from, size_t to) {
  const auto there = static_cast<long double>(flight(from, to).count());
  const long double back = there + static_cast<long double>(flight(to, from).count());
  Node& asker = nodes_[from];
  const SiteId site = id_of(name_of(nodes_[to].site));
  const Link exchange{to + 1,
                      site,
                      {ticks(from, 0) - 1ns, ticks(to, there) + 1ns},
                      {ticks(to, there) - 1ns, ticks(from, back) + 1ns}};
  asker.links.try_emplace(to, exchange).first->second.absorb(exchange, rates_);

  const bool local = asker.site == nodes_[to].site;
  const auto given = held(to, exchange.out.received, local);
  if (!given) return;
  const Estimate news =
      learn(answer(*given, exchange.out.received, exchange.back.sent, rates_), exchange.out.sent,
            exchange.back.received, settings_.floor(id_of(name_of(asker.site)), site), rates_);
  auto& kept = local ? asker.home : asker.away;
  kept = kept ? narrowed(*kept, news, rates_) : news;
}

void World::poll_all() {
  for (size_t site = 0; site < anchor_.size(); ++site) {
    poll(standby_[site], anchor_[site]);
    for (size_t other = 0; other < anchor_.size(); ++other) {
      if (other != site && !cut_off.contains(site) && !cut_off.contains(other)) {
        poll(anchor_[site], anchor_[other]);
      }
    }
  }
}

Report World::report(size_t site, long double after) const {
  const size_t node = anchor_[site];
  Report made{id_of(name_of(site)), node + 1, {node + 1, ticks(node, after)}};
  for (const bool home_only : {true, false}) {
    if (const auto estimate = held(node, made.at.ticks, home_only))
      made.estimates.push_back(*estimate);
  }
  for (const auto& [peer, link] : nodes_[node].links) made.links.push_back(link);
  made.wall = kStart + nanos(real_ + after) + wall_error;
  return made;
}

Plan World::choose(const Evidence& evidence) {
  Aims aims{.hold = hold, .lean = lean};
  for (size_t site = 0; site < anchor_.size(); ++site) {
    if (!unanchored.contains(site)) aims.sites.push_back(id_of(name_of(site)));
  }
  Plan plan = plan_frame(history_, evidence, aims);
  if (!greedy || plan.choices.empty() || history_.frame.rows.empty()) return plan;
  plan.choices = {plan.choices[random_.below(plan.choices.size())]};
  const Limit limit =
      allowed(history_, evidence, evidence.reports()[plan.choices[0].report]).value_or(Limit{});
  plan.choices[0].pin = random_.below(2) == 0
                            ? Span{limit.ceiling, std::max(limit.ceiling, limit.floor)}
                            : Span{std::min(limit.ceiling, limit.floor), limit.floor};
  return plan;
}

void World::steer() {
  std::vector<Report> reports;
  for (size_t site = 0; site < anchor_.size(); ++site) {
    if (cut_off.contains(site) || unanchored.contains(site)) continue;
    reports.push_back(report(site, kStep * (0.7 + 0.25 * random_.fraction())));
  }
  const Evidence evidence(history_.frame, std::move(reports), &settings_);
  const Plan plan = choose(evidence);
  if (plan.choices.empty()) return;
  const auto frame = next_frame(history_, evidence, plan);
  if (!frame) {
    ++refused_;
    return;
  }
  history_ = {*frame};
  for (const Row& row : frame->rows) {
    if (row.own.horizon != frame->horizon) continue;
    nodes_[row.anchor - 1].holding.push_back(
        {frame->era, row.at, row.pin, frame->hold, frame->horizon});
  }
}

// Shows the oracle every corner of every hold in this step, on dead oscillators too.
void World::advance() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    const LocalTime end = ticks(index, kStep) - 1ns;
    for (const Pin& pin : node.holding) {
      for (const LocalTime corner : {pin.at.ticks, std::min(pin.at.ticks + pin.hold, end)}) {
        const long double after = (number(corner) - node.ticks) / node.rate;
        if (after >= 0) oracle_.show(real_ + after, pin.estimate(corner, rates_).span);
      }
    }
    if (!node.holding.empty()) node.home = held(index, end, true);
    std::erase_if(node.holding, [&](const Pin& pin) { return pin.at.ticks + pin.hold <= end; });
    node.ticks += kStep * node.rate;
    if (random_.fraction() < flip) node.rate = 2 - node.rate;
  }
  oracle_.settle();
  real_ += kStep;
}

std::vector<Duration> World::run(Duration length) {
  std::vector<Duration> widest(anchor_.size());
  for (auto steps = length / kPeriod; steps > 0; --steps) {
    poll_all();
    if (++rounds_ > 8 && steering) steer();
    advance();
    for (size_t site = 0; site < widest.size(); ++site)
      widest[site] = std::max(widest[site], half_width(site));
  }
  return widest;
}

Duration World::half_width(size_t site) const {
  const auto estimate = held(anchor_[site], ticks(anchor_[site], 0), false);
  return estimate ? estimate->span.half_width() : Duration::max();
}

Duration World::ahead_of_wall() const {
  return held(anchor_[0], ticks(anchor_[0], 0), false).value_or(Estimate{}).span.center() -
         (kStart + nanos(real_) + wall_error);
}

}  // namespace sc::test
