#include "agent/finder.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace sc {
namespace {

constexpr uint32_t kDryRoundsBeforeSearch = 3;
constexpr uint32_t kRoundsPerSearch = 4;
constexpr uint32_t kRoundsPerProbe = 3;  // of the host's own site, while that is silent
constexpr size_t kRacers = 3;            // when a whole site's hosts fall back at once
// A lost packet may let a farther site win, so a host with no site of its own races again: after 2,
// 4, 8 rounds and so on, up to this.
constexpr uint32_t kRoundsPerRematch = 64;

bool clearly_nearer(Duration distance, Duration than) { return distance < than - than / 8; }

bool failing(const Pool& pool) {
  return pool.empty() || pool.dry_rounds() >= kDryRoundsBeforeSearch;
}

// A server that gives no time may be a removed one, whose roster is old.
bool supersedes(const HostReply& reply, const Pool& pool) {
  return reply.roster_version >= pool.version() || (failing(pool) && reply.offer == Offer::time);
}

}  // namespace

void Finder::choose_pool() {
  if (!failing(home_) || (failing(away_) && !home_.empty())) away_ = Pool{};
  is_away_ = !away_.empty();
  away_rounds_ = is_away_ ? away_rounds_ + 1 : 0;
  empty_rounds_ = active().empty() ? std::min(empty_rounds_ + 1, 1U << 30) : 0;
}

std::vector<Inquiry> Finder::turn_round(std::span<const Address> seeds, LocalTime now,
                                        Random& random) {
  home_.close_round();
  away_.close_round();
  choose_pool();
  newest_version_ = std::exchange(heard_version_, 0);
  if (home_.wants_others() || away_.wants_others()) draw_ = random();

  const bool search =
      active().empty() || active().dry_rounds() % kRoundsPerSearch == kDryRoundsBeforeSearch;
  std::vector<Inquiry> inquiries;
  for (const Address& racer : racers(search)) {
    if (inquiries.empty()) race_nonce_ = random() | 1;
    inquiries.push_back({racer, race_nonce_, Listing::servers_site});
    raced_distance_ = search ? kLargestDuration : away_.distance();
  }
  if (search && !seeds.empty()) {
    // The nonce lasts until a seed answers, so that a far one isn't outrun by the retries.
    if (seed_nonce_ == 0) seed_nonce_ = random() | 1;
    if (empty_rounds_ > 1) draw_ = random();
    inquiries.push_back({seeds[next_seed_++ % seeds.size()], seed_nonce_, Listing::hosts_site});
  }
  if (!inquiries.empty()) inquired_at_ = now;
  return inquiries;
}

std::vector<Address> Finder::racers(bool search) {
  if (!search && (!home_.empty() || away_.distance() == 0ns)) return {};
  const bool rematch = away_rounds_ % kRoundsPerRematch == 0 ||
                       (away_rounds_ < kRoundsPerRematch && std::has_single_bit(away_rounds_));
  std::vector<Address> racers;
  if (search || rematch) {
    const bool first = home_.empty() && nearest_.site == 0 && empty_rounds_ <= 2;
    racers.resize(std::min(contacts_.size(), first ? kListedContacts : kRacers));
    for (Address& racer : racers) racer = contacts_[next_contact_++ % contacts_.size()];
  }
  if (search || away_.dry_rounds() > 0) return racers;
  if (nearest_.site == away_.site() || !clearly_nearer(nearest_.distance, away_.distance())) {
    nearest_ = {away_.site(), away_.distance(), away_.sources().front().server.address};
  } else if (away_rounds_ % kRoundsPerProbe == 0) {
    racers.push_back(nearest_.server);
  }
  return racers;
}

Listing Finder::listing_for(size_t nth) const {
  const auto stale = [this](const Pool& pool) {
    return pool.version() < newest_version_ || pool.wants_others();
  };
  if (is_away_ && nth == 1) return stale(home_) ? Listing::hosts_site : Listing::none;
  return stale(active()) ? Listing::servers_site : Listing::none;
}

bool Finder::probes_home() const {
  return is_away_ && (home_.mute_rounds() == 0 || away_rounds_ % kRoundsPerProbe == 0);
}

void Finder::forget() {
  home_.forget();
  away_.forget();
  seed_nonce_ = race_nonce_ = 0;
}

void Finder::drop_samples(bool keep_fresh) {
  home_.drop_samples(keep_fresh);
  away_.drop_samples(keep_fresh);
}

bool Finder::inquired(uint64_t nonce) const {
  return nonce != 0 && (nonce == seed_nonce_ || nonce == race_nonce_);
}

bool Finder::on_reply(const HostReply& reply, LocalTime received) {
  heard_version_ = std::max(heard_version_, reply.roster_version);
  if (!reply.directory) return false;
  const Directory& directory = *reply.directory;
  const bool from_seed = reply.nonce == seed_nonce_;
  if (from_seed) seed_nonce_ = 0;
  if (directory.site != site_) return adopt_away(reply, directory, received);
  const bool news = adopt_home(reply, directory);
  if (news && from_seed) home_.time_reply(received - inquired_at_);
  return news;
}

bool Finder::adopt_home(const HostReply& reply, const Directory& directory) {
  if (!supersedes(reply, home_)) return false;
  const bool first =
      home_.empty() && away_.empty() && (contacts_.empty() || !directory.servers.empty());
  home_.adopt(directory, reply.roster_version);
  contacts_ = directory.contacts;
  host_poll_ = directory.host_poll;
  if (first) next_contact_ = 0;
  return first && (!home_.empty() || !contacts_.empty());
}

bool Finder::adopt_away(const HostReply& reply, const Directory& directory, LocalTime received) {
  const bool racing = reply.nonce == race_nonce_;
  const bool first = racing && raced_distance_ == kLargestDuration;
  if (racing) {
    if (reply.offer != Offer::time || directory.servers.empty() || !failing(home_)) return false;
    // The round trip without the server's queue, which is long when many hosts race at once.
    const Duration distance = received - inquired_at_ - Duration{reply.queued_ns};
    if (!clearly_nearer(distance, raced_distance_)) return false;
    raced_distance_ = distance;
    if (!first && directory.site == away_.site()) return false;
    away_ = Pool{};
    away_rounds_ = 0;
    away_.adopt(directory, reply.roster_version);
    away_.time_reply(received - inquired_at_);
  } else {
    if (directory.site != away_.site() || !supersedes(reply, away_)) return false;
    away_.adopt(directory, reply.roster_version);
  }
  contacts_ = directory.contacts;
  host_poll_ = directory.host_poll;
  return racing;
}

}  // namespace sc
