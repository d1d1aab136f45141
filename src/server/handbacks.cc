#include "server/handbacks.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "base/planted.h"
#include "quorum/register.h"
#include "time/exchange.h"

namespace sc {
namespace {

// An IP address has one vote, which its ports share. A key has the votes of so many addresses at
// most, so that forged addresses can't outweigh the hosts of another key.
constexpr size_t kAddressesPerKey = 15;
constexpr size_t kPortsPerAddress = 5;
constexpr int kVote = 60;  // divisible by any count of ports
constexpr size_t kMostEntries = 16 * kAddressesPerKey;
constexpr size_t kFewestMasked = 3;
constexpr Duration kWaitForMany = 400ms;
constexpr Duration kWaitForAny = 1s;
// A host that has backed off takes two of its longest rounds to give an echo.
constexpr Duration kWaitForAwaited = 2 * kWaitForAny;
// No frame's horizon is this far ahead of a span that derives from it.
constexpr Duration kFarthestBasis = 6 * kLongestHold;

struct Vote {
  int weight = 0;
  SiteId site = 0;
  Era era;
  Span span;
  ClusterTime basis;
};

size_t addresses_in(auto&& entries, const auto& counts) {
  std::set<decltype(Address::ip)> ips;
  for (const auto& entry : entries) {
    if (counts(entry)) ips.insert(entry.from.ip);
  }
  return ips.size();
}

int weight_of(const std::vector<Vote>& votes, const auto& counts) {
  int sum = 0;
  for (const Vote& vote : votes) sum += counts(vote) ? vote.weight : 0;
  return sum;
}

// The era with a majority. A later one begins once all older spans are past the refusal limit, so
// such a span says nothing against it.
std::optional<Era> leading_era(const std::vector<Vote>& votes) {
  for (const Vote& candidate : votes) {
    const Era& era = candidate.era;
    const auto against = [&](const Vote& vote) {
      const bool outdated = vote.era.id < era.id && vote.span.half_width() > vote.era.refuse;
      return vote.era != era && !outdated;
    };
    const auto superseded = [&](const Vote& vote) { return vote.era.id > era.id; };
    const int support = weight_of(votes, [&](const Vote& vote) { return vote.era == era; });
    const bool readable = std::ranges::any_of(votes, [&](const Vote& vote) {
      return vote.era == era && vote.span.half_width() <= era.refuse;
    });
    if (support > weight_of(votes, against) &&
        (readable || std::ranges::none_of(votes, superseded))) {
      return era;
    }
  }
  return std::nullopt;
}

// The best edge that more than half of the votes allow.
ClusterTime median_edge(std::vector<Vote>& votes, ClusterTime Span::* edge, const auto& better) {
  std::ranges::sort(votes, better, [&](const Vote& vote) { return vote.span.*edge; });
  int left = weight_of(votes, [](const Vote&) { return true; }) / 2;
  const auto decides = [&](const Vote& vote) { return (left -= vote.weight) < 0; };
  return std::ranges::find_if(votes, decides)->span.*edge;
}

Span median_of(std::vector<Vote> votes) {
  return {median_edge(votes, &Span::earliest, std::greater{}),
          median_edge(votes, &Span::latest, std::less{})};
}

// Other sites' hosts add a round trip. So the site's own may narrow what all say, if they are
// enough.
Span agreed_span(std::vector<Vote> votes, SiteId site) {
  const Span all = median_of(votes);
  std::erase_if(votes, [&](const Vote& vote) { return vote.site != site; });
  const int weight = weight_of(votes, [](const Vote&) { return true; });
  if (std::cmp_less(weight, kFewestMasked * kVote)) return all;
  const Span near = intersect(all, median_of(std::move(votes)));
  return near.crossed() ? all : near;
}

ClusterTime end_of(const Frame& frame) { return std::max(frame.horizon, frame.saved_horizon); }

// A span contains every valid T. Those never go back, and part at the rate limits once the last
// frame has ended, so a late span must be wide.
bool frames_allow(const Handbacks::Known& known, const Handbacks::Agreed& agreed) {
  const Frame& frame = *known.frame;
  if (agreed.era != frame.era) return known.frames_lost && agreed.era.id > frame.era.id;
  const Span& span = agreed.estimate.span;
  if (std::ranges::any_of(frame.rows,
                          [&](const Row& row) { return span.latest < row.pin.earliest; })) {
    return false;
  }
  if (known.frames_lost) return true;
  const Duration unsteered = std::max(span.earliest - end_of(frame), 0ns);
  const RateRange rate = frame.era.rates().cluster_per_real;
  const Duration parted = rate.most(unsteered) - rate.least(unsteered);
  return span.half_width() >= parted / 4;
}

// Hosts may give a site back the width that it had, and no more.
bool servers_allow(const Handbacks::Known& known, const Handbacks::Agreed& agreed) {
  if (!known.span) return true;
  const Span both = intersect(*known.span, agreed.estimate.span);
  const Row* row = known.frame->row(known.site);
  return agreed.era == known.era && !both.crossed() &&
         (row == nullptr || both.half_width() >= row->reserve / 2);
}

}  // namespace

void Handbacks::add(const Handback& handback, const Instant& now, LocalTime not_before) {
  const HandedTime& time = handback.times.cluster();
  if (handback.era.id == 0 || handback.era.id > quorum::kLargestCounter ||
      handback.received.oscillator != now.oscillator || !plausible(time.span) ||
      !plausible(time.basis) || time.basis - time.span.latest > kFarthestBasis) {
    return;
  }
  const Instant echo = handback.echo_replied.value_or(Instant{});
  const Address ip{handback.from.ip};
  std::erase(awaited_, ip);
  if (!handback.echo_replied || echo.oscillator != now.oscillator || echo.ticks < not_before ||
      echo.ticks > handback.received.ticks || !plausible(time.echo_latest)) {
    const auto same = [&](const Entry& entry) { return entry.from.ip == ip.ip; };
    if (awaited_.size() < kAddressesPerKey && std::ranges::none_of(entries_, same))
      awaited_.push_back(ip);
    return;
  }
  const Entry entry{handback.key, handback.from, handback.site, handback.era,
                    learn({time.echo_latest, time.span.earliest, time.basis}, echo.ticks,
                          handback.received.ticks, 0ns, handback.era.rates())};
  if (entry.estimate.span.crossed()) return;
  if (entries_.empty()) first_ = now.ticks;
  const auto known = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.from == entry.from && other.key == entry.key;
  });
  if (known != entries_.end()) {
    *known = entry;
  } else if (has_room_for(entry)) {
    entries_.push_back(entry);
  }
}

bool Handbacks::has_room_for(const Entry& entry) const {
  const auto ports = static_cast<size_t>(std::ranges::count(
      entries_, entry.from.ip, [](const Entry& other) { return other.from.ip; }));
  const auto same_key = [&](const Entry& other) {
    return other.key == entry.key && other.from.ip != entry.from.ip;
  };
  return entries_.size() < kMostEntries && ports < kPortsPerAddress &&
         addresses_in(entries_, same_key) < kAddressesPerKey;
}

bool Handbacks::ready(LocalTime now, const Known& known) const {
  const size_t count = addresses_in(entries_, [](const Entry&) { return true; });
  const Duration waited = now - first_;
  // The span that they narrow bounds the harm, and hosts soon lose the old spans that matter here.
  if (count >= kAddressesPerKey) return known.span || waited >= kWaitForMany;
  if (awaited_.size() >= count && waited < kWaitForAwaited) return false;
  return count >= kFewestMasked
             ? waited >= kWaitForMany
             : count > 0 && (!known.span || known.parted) && waited >= kWaitForAny;
}

std::optional<Handbacks::Agreed> Handbacks::take(LocalTime now, const Known& known) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.era.id < known.frame->era.id; });
  if (!ready(now, known)) return std::nullopt;
  std::vector<Vote> votes;
  for (const Entry& entry : entries_) {
    const auto ports = std::ranges::count(entries_, entry.from.ip,
                                          [](const Entry& other) { return other.from.ip; });
    votes.push_back({kVote / static_cast<int>(ports), entry.site, entry.era,
                     entry.estimate.at(now, entry.era.rates()), entry.estimate.basis});
  }
  entries_.clear();
  awaited_.clear();

  const auto era = leading_era(votes);
  if (!era) return std::nullopt;
  std::erase_if(votes, [&](const Vote& vote) { return vote.era != *era; });
  // A few that claim a later frame than this server's are wrong. If most do, its frame is old.
  const auto later = [&](const Vote& vote) {
    return !known.frames_lost && vote.basis > end_of(*known.frame);
  };
  if (weight_of(votes, later) >= weight_of(votes, std::not_fn(later))) return std::nullopt;
  const Span median = agreed_span(votes, known.site);
  if (median.crossed()) return std::nullopt;
  Agreed agreed{*era, {now, median, ClusterTime::min()}};
  for (const Vote& vote : votes) {
    if (!intersect(vote.span, median).crossed() && !later(vote))
      agreed.estimate.basis = std::max(agreed.estimate.basis, vote.basis);
  }
  agreed.estimate.basis = std::min(agreed.estimate.basis, median.latest + kFarthestBasis);
  const bool allowed = frames_allow(known, agreed) && servers_allow(known, agreed);
  return allowed || planted("handbacks-unchecked") ? std::optional{agreed} : std::nullopt;
}

}  // namespace sc
