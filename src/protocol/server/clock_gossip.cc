#include "protocol/server/clock_gossip.h"

#include <utility>

namespace sc {
namespace {

constexpr Duration kPeriod = 250ms;
constexpr Duration kLongestQuiet = 10s;
constexpr size_t kFew = 4;

}  // namespace

std::vector<ServerId> ClockGossip::due(const ClockSample& sample, const Roster& roster,
                                       ServerId steerer, LocalTime now) {
  // Hosts tell their clocks again and again, but an operator tells one server once.
  const uint32_t hearings = sample.operators_hearings();
  if (std::exchange(operators_hearings_, hearings) != hearings) next_ = now;
  // Without one, no era is due while spans can be read, and most stalls end at once.
  const Duration quiet = std::min(roster.settings.era(0).readable_for() / 2, kLongestQuiet);
  if (now < next_ || (hearings == 0 && now < framed_ + quiet)) return {};
  next_ = now + kPeriod;
  std::vector<ServerId> targets;
  if (steerer != 0 && steerer != self_.id()) targets.push_back(steerer);
  const std::vector<Member>& members = roster.members;
  const size_t first = random_.below(members.size());
  const size_t wanted = targets.size() + kFew;
  for (size_t n = 0; n < members.size() && targets.size() < wanted; ++n) {
    const ServerId member = members[(first + n) % members.size()].id();
    if (member != self_.id() && member != steerer) targets.push_back(member);
  }
  return targets;
}

}  // namespace sc
