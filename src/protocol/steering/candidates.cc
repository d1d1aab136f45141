#include "protocol/steering/candidates.h"

#include <algorithm>
#include <map>
#include <utility>

namespace sc {
namespace {

using Group = std::vector<Candidate>;

// The reports of one round are closer together than this, unless the network is very slow.
constexpr Duration kRoundSpread = 500ms;

// An upper bound.
Duration round_trip(const Evidence& evidence, const Candidate& a, const Candidate& b) {
  const auto there = room(evidence, a.index, b.index);
  const auto back = room(evidence, b.index, a.index);
  return there && back ? -(*there + *back) : kLargestDuration;
}

ClusterTime earliest_of(const Candidate& one) {
  return std::min(one.limit.highest_earliest, one.limit.lowest_latest);
}

bool is_behind(const Candidate& late, const Candidate& ahead) {
  return std::max(late.limit.highest_earliest, late.limit.lowest_latest) + kRoundSpread <
         earliest_of(ahead);
}

// Until its links are measured again, a counter that jumped ahead would get a pin in the future.
// That would be outvoted, but it would drag the horizon along. One that is behind most of the
// others has jumped back instead, and says nothing against them.
bool runs_ahead(const Candidate& one, const Group& all, const Frame& last) {
  const auto behind = [&](const Candidate& other) {
    const auto leads = [&](const Candidate& third) { return is_behind(other, third); };
    return leads(one) && std::cmp_less_equal(2 * std::ranges::count_if(all, leads), all.size());
  };
  const auto count = static_cast<size_t>(std::ranges::count_if(all, behind));
  return earliest_of(one) > last.horizon && count > 0 && 2 * count >= all.size() - 1;
}

enum class Strain : uint8_t { none, slow, fast };

// A counter that can't keep up with the time by slewing leaves its row's limit behind its pin, and
// that is taken from the room of every other anchor. Jitter explains a local round trip of it.
Strain strain_of(const Candidate& one, const Group& all, const Evidence& evidence) {
  if (!one.row) return Strain::none;
  std::optional<Duration> nearest;
  for (const Candidate& peer : all) {
    if (&peer == &one || peer.report->site != one.report->site) continue;
    nearest = std::min(nearest.value_or(kLargestDuration), round_trip(evidence, one, peer));
  }
  const Duration slow = one.row->pin.latest - one.row->own.limit.highest_earliest;
  const Duration fast = one.row->own.limit.lowest_latest - one.row->pin.earliest;
  if (std::max(slow, fast) - kOrdinaryStrain <= std::max(nearest.value_or(0ns), 0ns))
    return Strain::none;
  return slow > fast ? Strain::slow : Strain::fast;
}

// Two that are cut off from each other widen, and so strain a sound third.
bool two_in_touch(const std::vector<const Report*>& reports, const Rates& rates) {
  return std::ranges::any_of(reports, [&](const Report* one) {
    const auto linked = [&](const Report* other) {
      return other != one && has_fresh_link(*one, *other, rates);
    };
    return std::ranges::any_of(reports, linked);
  });
}

// Leaves out at most one anchor in a site of three or more: the only one there that is strained in
// its direction. If slow and fast ones pull against each other, the fewer give way. Such a row is
// soon retired, and its oscillator starts with a clean one.
Group without_strained(const Group& all, const Evidence& evidence) {
  std::vector<Strain> strains;
  for (const Candidate& one : all) strains.push_back(strain_of(one, all, evidence));
  const auto slow = std::ranges::count(strains, Strain::slow);
  const auto fast = std::ranges::count(strains, Strain::fast);
  const Strain odd = fast == 0 || (slow > 0 && slow <= fast) ? Strain::slow : Strain::fast;
  Group kept;
  for (size_t i = 0; i < all.size(); ++i) {
    std::vector<const Report*> peers;
    size_t odd_peers = 0;
    for (size_t j = 0; j < all.size(); ++j) {
      const Report& peer = *all[j].report;
      if (j == i || peer.site != all[i].report->site || !all[j].row || peer.lagging) continue;
      if (strains[j] == odd) ++odd_peers;
      peers.push_back(&peer);
    }
    if (strains[i] != odd || odd_peers > 0 || !two_in_touch(peers, evidence.rates()))
      kept.push_back(all[i]);
  }
  return kept;
}

// Hosts need two pins in their site, and a third is only a spare.
std::pair<size_t, size_t> worth(const Group& group) {
  std::map<SiteId, size_t> pins;
  size_t needed = 0;
  for (const Candidate& one : group) needed += ++pins[one.report->site] <= 2 ? 1 : 0;
  return {needed, group.size()};
}

Group largest_connected(const Group& usable, const Evidence& evidence, Duration refuse) {
  Group largest;
  for (const Candidate& first : usable) {
    Group group{first};
    for (const Candidate& next : usable) {
      const auto connected = [&](const Candidate& member) {
        return member.index != next.index && !evidence.contradict(member.index, next.index) &&
               round_trip(evidence, member, next) < 4 * refuse;
      };
      if (std::ranges::all_of(group, connected)) group.push_back(next);
    }
    if (worth(group) > worth(largest)) largest = std::move(group);
    if (largest.size() == usable.size()) break;
  }
  return largest;
}

}  // namespace

bool has_fresh_link(const Report& from, const Report& to, const Rates& rates) {
  return std::ranges::any_of(from.links, [&](const Link& link) {
    const Duration age = from.at.ticks - std::max(link.out.sent, link.back.received);
    return link.peer == to.at.oscillator &&
           rates.parting(std::clamp<Duration>(age, 0ns, 1h)) < kStaleLink;
  });
}

std::vector<Candidate> candidates(const Frame& last, const Timeline& line, const Evidence& evidence,
                                  const std::vector<size_t>& reports) {
  Group allowed;
  for (const size_t index : reports) {
    const Report& report = evidence.reports()[index];
    if (evidence.topology().scopes_of(report.site)[line.scope] != line.id) continue;
    const auto limit = Proofs(line, evidence, index).allowed();
    if (limit && (limit->lowest_latest <= limit->highest_earliest ||
                  limit->lowest_latest - limit->highest_earliest < 2 * last.era.refuse)) {
      allowed.push_back({index, &report, line.row(report.at.oscillator), *limit});
    }
  }
  Group usable;
  for (const Candidate& one : allowed) {
    if (line.empty() || !runs_ahead(one, allowed, last)) usable.push_back(one);
  }
  return without_strained(largest_connected(usable, evidence, last.era.refuse), evidence);
}

}  // namespace sc
