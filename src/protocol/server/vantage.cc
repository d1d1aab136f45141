#include "protocol/server/vantage.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc {
namespace {

// A round that is so late adds about 10 us to a half-width.
constexpr Duration kHarmless = 25ms;
// Another place must be so many times better.
constexpr int kAdvantage = 4;
// One stall shows in a round or two, however long it was.
constexpr Duration kMostPerRound = 125ms;
constexpr Duration kWorthAMove = 3 * kMostPerRound;
// A delay that a term has in its first rounds may be the load of steering, which would move too.
constexpr int kFirstRounds = 20;

}  // namespace

Duration lateness_of_majority(const std::map<SiteId, Duration>& sites, const Roster& roster) {
  if (sites.empty()) return 0ns;
  auto all = mapped(roster.members, [&](const Member& member) {
    const auto site = sites.find(member.site_id());
    return site == sites.end() ? 0ns : site->second;
  });
  const auto middle = all.begin() + std::ssize(all) / 2;
  std::ranges::nth_element(all, middle);
  return *middle;
}

Duration lateness_of_quorum(const std::map<SiteId, Duration>& sites, const VoterList& voters,
                            const Topology& topology) {
  std::map<Duration, std::vector<ServerId>> by_lateness;
  for (const ServerId voter : voters.all()) {
    const auto site = sites.find(topology.site_of(voter));
    by_lateness[site == sites.end() ? 0ns : site->second].push_back(voter);
  }
  std::vector<ServerId> in_time;
  for (const auto& [lateness, more] : by_lateness) {
    in_time.insert(in_time.end(), more.begin(), more.end());
    if (voters.is_quorum(in_time)) return lateness;
  }
  return 0ns;
}

// Only the first reply from another site is compared, and with the same round's from home. It was
// made later, so trouble that begins everywhere at once shows in it too.
void Vantage::add(Round& round, const Reply& reply) {
  if (!reply.lateness || round.compared) return;
  if (reply.from == Reply::From::other_site) {
    if (!round.at_home) return;
    round.compared = true;
    const Duration loss = *round.at_home - kHarmless - kAdvantage * *reply.lateness;
    lost_ = std::clamp(lost_ + std::min(loss, kMostPerRound), 0ns, kWorthAMove);
    better_ = lost_ == kWorthAMove ? reply.anchor : 0;
  } else if (!round.by_neighbour) {
    round.by_neighbour = reply.from == Reply::From::neighbour;
    if (round.by_neighbour && local_trips_ < kFirstRounds) {
      ++local_trips_;
      usual_local_trip_ = std::max(usual_local_trip_, reply.took);
    }
    round.at_home = *reply.lateness + std::max(reply.took - usual_local_trip_, 0ns);
  }
}

}  // namespace sc
