#include "common/time/link.h"

namespace sc {
namespace {

Duration in_flight(const Crossing& out, const Crossing& back, const Rates& rates) {
  return rates.real_per_tick.most(back.received - out.sent) -
         rates.real_per_tick.least(back.sent - out.received);
}

void keep_better(Crossing& held, const Crossing& news, const Rates& rates) {
  if (held.least_gap(news.sent, news.received, rates) < 0ns) held = news;
}

}  // namespace

Duration Link::round_trip(const Rates& rates) const { return in_flight(out, back, rates); }

bool Link::contradicts(const Link& other, const Rates& rates) const {
  return std::min(in_flight(out, other.back, rates), in_flight(other.out, back, rates)) <
         -kContradictionTolerance;
}

void Link::absorb(const Link& other, const Rates& rates) {
  keep_better(out, other.out, rates);
  keep_better(back, other.back, rates);
}

}  // namespace sc
