#include "protocol/steering/evidence.h"

#include <algorithm>
#include <set>

#include "common/base/check.h"

namespace sc {
namespace {

constexpr Duration kUnknown = Duration::min();
constexpr Duration kLongestGap = kLargestDuration / 32;  // four years; longer ones are not used

}  // namespace

std::optional<Span> Knowledge::span() const {
  std::optional<Span> all;
  for (const Estimate& estimate : estimates)
    all = intersect(all.value_or(estimate.span), estimate.span);
  return all;
}

Evidence::Evidence(const Frame& last, std::vector<Report> reports, const Topology& topology)
    : reports_(std::move(reports)),
      rates_(last.era.rates()),
      topology_(&topology),
      credit_(last.gap ? Credit{last.gap->end, last.credit, last.gap->aided} : Credit{}) {
  std::set<SiteId> sites;
  for (const Report& report : reports_) {
    nodes_.push_back({report.at, report.site});
    sites.insert(report.site);
  }
  for (const Timeline& line : last.timelines) {
    for (const Row& row : line.rows) {
      const size_t node = node_of(row.at.oscillator);
      if (node == nodes_.size()) nodes_.push_back({row.at, row.site});
      if (node >= reports_.size())
        nodes_[node].at.ticks = std::max(nodes_[node].at.ticks, row.at.ticks);
    }
  }
  gaps_.assign(nodes_.size() * nodes_.size(), kUnknown);
  for (size_t a = 0; a < reports_.size(); ++a) {
    raise(a, a, 0ns);
    const std::vector<Duration>& floors = reports_[a].floors;
    for (size_t n = 0; n < reports_[a].links.size(); ++n) {
      const Link& link = reports_[a].links[n];
      const size_t b = node_of(link.peer);
      if (b == nodes_.size() || b == a) continue;
      const Duration floor = n < floors.size() ? floors[n] : 0ns;
      raise(a, b, link.out.least_gap(nodes_[a].at.ticks, nodes_[b].at.ticks, rates_) + floor);
      raise(b, a, link.back.least_gap(nodes_[b].at.ticks, nodes_[a].at.ticks, rates_) + floor);
    }
  }
  chain_outside();
  for (const SiteId site : sites) chain_through(site);
}

size_t Evidence::node_of(OscillatorId oscillator) const {
  const auto of = [](const Node& node) { return node.at.oscillator; };
  return std::ranges::find(nodes_, oscillator, of) - nodes_.begin();
}

std::optional<size_t> Evidence::report_on(OscillatorId oscillator) const {
  const size_t node = node_of(oscillator);
  return node < reports_.size() ? std::optional{node} : std::nullopt;
}

void Evidence::raise(size_t from, size_t to, Duration least) {
  if (least == kUnknown || std::chrono::abs(least) >= kLongestGap) return;
  gaps_[from * nodes_.size() + to] = std::max(gap(from, to), least);
}

void Evidence::chain_outside() {
  const auto end = [&](size_t n) { return DetourEnd{reports_[n].at.ticks, reports_[n].detours}; };
  for (size_t a = 0; a < reports_.size(); ++a) {
    for (size_t b = 0; b < reports_.size(); ++b) {
      if (b != a) raise(a, b, least_gap_by_detour(end(a), end(b), rates_).value_or(kUnknown));
    }
  }
}

// A step of Floyd-Warshall for longest paths, with a whole site as the stop between.
void Evidence::chain_through(SiteId site) {
  std::vector<size_t> stops;
  for (size_t via = 0; via < reports_.size(); ++via) {
    if (nodes_[via].site == site) stops.push_back(via);
  }
  const bool believed = topology_->sources_needed(site) == 1;
  for (size_t a = 0; a < nodes_.size(); ++a) {
    for (size_t b = 0; b < nodes_.size(); ++b) {
      Duration best = kUnknown;
      Duration second = kUnknown;
      for (const size_t via : stops) {
        if (a == b || gap(a, via) == kUnknown || gap(via, b) == kUnknown) continue;
        const Duration chain = gap(a, via) + gap(via, b);
        second = std::max(second, std::min(best, chain));
        best = std::max(best, chain);
      }
      raise(a, b, believed ? best : second);
    }
  }
}

Elapsed Evidence::from_node(size_t node, Duration ticks_before, size_t to) const {
  Elapsed elapsed;
  if (gap(node, to) != kUnknown)
    elapsed.least = rates_.real_per_tick.least(ticks_before) + gap(node, to);
  if (gap(to, node) != kUnknown)
    elapsed.most = rates_.real_per_tick.most(ticks_before) - gap(to, node);
  return elapsed;
}

Elapsed Evidence::since(const Row& row, size_t to) const {
  const size_t node = node_of(row.at.oscillator);
  check(node < nodes_.size(), "a row belongs to the last frame");
  Elapsed elapsed = from_node(node, nodes_[node].at.ticks - row.at.ticks, to);
  elapsed.least = std::max(elapsed.least.value_or(0ns), 0ns);
  return elapsed;
}

bool Evidence::contradict(size_t a, size_t b) const {
  return gap(a, b) != kUnknown && gap(b, a) != kUnknown &&
         gap(a, b) + gap(b, a) > kContradictionTolerance;
}

}  // namespace sc
