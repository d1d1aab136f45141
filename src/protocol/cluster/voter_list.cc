#include "protocol/cluster/voter_list.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "common/base/vectors.h"

namespace sc {
namespace {

// A site has one share for each of its servers, up to so many, and they divide those evenly.
constexpr size_t kMostShares = 3;
// Beyond so many votes to a share, a server's votes are rounded down.
constexpr size_t kFinestShare = 55'440;

uint64_t votes_at(const VoterList& list, size_t n) {
  return list.votes.empty() ? 1 : list.votes[n];
}

uint64_t votes_of(const VoterList& list, const std::vector<ServerId>& voters) {
  uint64_t sum = list.outsider != 0 && has(voters, list.outsider) ? list.outsider_votes : 0;
  for (size_t n = 0; n < list.servers.size(); ++n)
    sum += has(voters, list.servers[n]) ? votes_at(list, n) : 0;
  return sum;
}

uint64_t all_votes(const VoterList& list) {
  uint64_t sum = list.outsider != 0 ? list.outsider_votes : 0;
  for (size_t n = 0; n < list.servers.size(); ++n) sum += votes_at(list, n);
  return sum;
}

}  // namespace

VoterList VoterList::weighted(const std::vector<std::vector<ServerId>>& sites, ServerId outsider) {
  size_t share = 1;
  for (const auto& site : sites) share = std::min(std::lcm(share, site.size()), kFinestShare);
  std::map<ServerId, size_t> votes;
  size_t unit = 0;
  for (const auto& site : sites) {
    const size_t each =
        outsider != 0 ? share * std::min(site.size(), kMostShares) / site.size() : 1;
    for (const ServerId server : site) votes[server] = each;
    unit = std::gcd(unit, each);
  }
  if (unit == 0) return {};
  VoterList list;
  for (const auto& [server, own] : votes) {
    list.servers.push_back(server);
    list.votes.push_back(static_cast<uint16_t>(own / unit));
  }
  const uint64_t inside = all_votes(list);
  if (inside == list.servers.size()) list.votes.clear();
  // The fewest that make a quorum with more than a third. The total is then odd.
  const uint64_t outside = inside - inside / 3 * 2 - 1;
  if (outsider != 0 && outside > 0) {
    list.outsider = outsider;
    list.outsider_votes = static_cast<uint32_t>(outside);
  }
  return list;
}

std::vector<ServerId> VoterList::all() const {
  std::vector<ServerId> voters = servers;
  if (outsider != 0) voters.push_back(outsider);
  return voters;
}

bool VoterList::is_quorum(const std::vector<ServerId>& voters) const {
  return empty() || 2 * votes_of(*this, voters) > all_votes(*this);
}

bool VoterList::is_full_roll(const std::vector<ServerId>& voters) const {
  if (!std::ranges::all_of(servers, [&](ServerId one) { return has(voters, one); })) return false;
  const uint64_t heaviest = votes.empty() ? 1 : std::ranges::max(votes);
  return outsider == 0 || has(voters, outsider) ||
         2 * (heaviest + outsider_votes) <= all_votes(*this);
}

VoterList VoterList::without(const std::vector<ServerId>& down) const {
  VoterList left;
  for (size_t n = 0; n < servers.size(); ++n) {
    if (has(down, servers[n])) continue;
    left.servers.push_back(servers[n]);
    if (!votes.empty()) left.votes.push_back(votes[n]);
  }
  if (outsider == 0 || has(down, outsider)) return left;
  if (is_plain() || left.empty()) {
    left.servers.insert(std::ranges::upper_bound(left.servers, outsider), outsider);
  } else {
    left.outsider = outsider;
    left.outsider_votes = outsider_votes;
  }
  return left;
}

}  // namespace sc
