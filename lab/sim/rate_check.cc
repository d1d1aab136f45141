#include "sim/rate_check.h"

#include <limits>

namespace sc::lab {
namespace {

// Counters tick in whole nanoseconds, so each hop may misplace an edge by one.
constexpr double kToleranceNs = 20;
constexpr double kUnbounded = std::numeric_limits<double>::infinity();

}  // namespace

std::optional<RateCheck::Conflict> RateCheck::add(const Era& era, RealTime now, const Span& span,
                                                  NodeId node) {
  auto found = eras_.find(era.id);
  if (found == eras_.end()) {
    const double rho = era.oscillator_ppm / 1e6;
    const double beta = era.slew_ppm / 1e6;
    const Corridor open{span.center() - now, rho * beta + rho + beta, rho * beta - rho - beta,
                        Bound{kUnbounded}, Bound{-kUnbounded}};
    found = eras_.emplace(era.id, open).first;
  }
  Corridor& corridor = found->second;
  const auto level = [&](ClusterTime edge, double excess) {
    return static_cast<double>((edge - corridor.origin - now).count()) -
           excess * static_cast<double>(now.count());
  };
  const double over = level(span.earliest, corridor.fast_excess) - corridor.ceiling.level;
  const double under = corridor.floor.level - level(span.latest, corridor.slow_excess);
  if (over > kToleranceNs)
    return Conflict{scaled(1ns, over), true, corridor.ceiling.node, corridor.ceiling.at};
  if (under > kToleranceNs)
    return Conflict{scaled(1ns, under), false, corridor.floor.node, corridor.floor.at};
  const double ceiling = level(span.latest, corridor.fast_excess);
  const double floor = level(span.earliest, corridor.slow_excess);
  if (ceiling < corridor.ceiling.level) corridor.ceiling = {ceiling, node, now};
  if (floor > corridor.floor.level) corridor.floor = {floor, node, now};
  return std::nullopt;
}

}  // namespace sc::lab
