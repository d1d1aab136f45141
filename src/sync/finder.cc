#include "sync/finder.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "base/contains.h"

namespace sc {
namespace {

constexpr uint32_t kDryRoundsBeforeSearch = 3;
constexpr uint32_t kRoundsPerSearch = 4;
// A host that knows no server asks one seed a round at first, and then all within a few rounds.
constexpr uint32_t kPatientRounds = 6;
constexpr size_t kRoundsPerTurn = 4;
constexpr uint32_t kRoundsPerProbe = 3;  // of the host's own site, while that is silent
constexpr size_t kRacers = 3;            // when a whole site's hosts fall back at once
// After so many rounds without frames, every contact has been asked.
constexpr uint32_t kRoundsOfAFullSearch =
    kDryRoundsBeforeSearch + (kListedContacts + kRacers - 1) / kRacers;
// A lost packet may let a farther site win, so a host with no site of its own races again: after 2,
// 4, 8 rounds and so on, up to this.
constexpr uint32_t kRoundsPerRematch = 64;
// Or up to this while a racer gives no time, since its site may be the best once it is back.
constexpr uint32_t kRoundsPerRetry = 8;

constexpr Duration kLeastWidening = 200us;  // that is worth a race
// Widths vary by this much with the age of a server's own last poll.
constexpr Duration kWidthNoise = 50us;

bool clearly_narrower(Duration width, Duration than) {
  return width + kWidthNoise < than - than / 8;
}

// Only a site of the host's region can give it that scope. Such a site is preferred, unless it is
// wider by the whole of the promise.
Duration handicap(const HostReply& reply, const Directory& directory) {
  const ScopeId region = directory.scopes(0)[Scope::region];
  return region != 0 && reply.times[Scope::region].id != region ? 2 * kPromisedHalfWidth : 0ns;
}

// The first tries come in a row, since one lost packet would otherwise cost seconds.
bool search_due(uint32_t dry_rounds) {
  return dry_rounds >= kDryRoundsBeforeSearch &&
         (dry_rounds < kDryRoundsBeforeSearch + kRoundsPerSearch - 1 ||
          dry_rounds % kRoundsPerSearch == kDryRoundsBeforeSearch);
}

bool failing(const Pool& pool) {
  return pool.empty() || pool.poor_rounds() >= kDryRoundsBeforeSearch;
}

}  // namespace

void Finder::measure_away() {
  if (away_rounds_ == 0 || away_.empty() || away_.dry_rounds() > 0) return;
  away_width_ = 2 * away_.half_width() + away_handicap_;
  settled_width_ = std::min(settled_width_, away_width_);
}

// Frames come first, since a site without them only widens.
bool Finder::home_is_better() const {
  if (!failing(home_)) return true;
  if (home_.empty() || away_rounds_ == 0) return false;
  if (away_.dry_rounds() > 0) return home_.dry_rounds() == 0 || failing(away_);
  if (home_.dry_rounds() > 0 || home_.steered() != away_.steered())
    return home_.dry_rounds() == 0 && home_.steered();
  return home_.half_width() <= away_.half_width();
}

void Finder::choose_pool() {
  unsteered_rounds_ =
      active().steered() ? 0 : std::min(unsteered_rounds_ + 1, kRoundsOfAFullSearch);
  if (home_is_better()) away_ = Pool{};
  is_away_ = !away_.empty();
  away_rounds_ = is_away_ ? away_rounds_ + 1 : 0;
  empty_rounds_ = active().empty() ? std::min(empty_rounds_ + 1, 1U << 30) : 0;
}

bool Finder::searched_in_vain() const { return unsteered_rounds_ == kRoundsOfAFullSearch; }

std::vector<Inquiry> Finder::turn_round(std::span<const Address> seeds, LocalTime now,
                                        Random& random) {
  home_.close_round();
  away_.close_round();
  measure_away();
  choose_pool();
  if (home_.wants_others() || away_.wants_others()) draw_ = random();

  const bool search =
      active().empty() || search_due(active().poor_rounds()) || (second_look_ && failing(home_));
  looked_before_ = std::exchange(second_look_, false);
  std::vector<Inquiry> inquiries;
  if (const auto entrants = racers(search); !entrants.empty()) {
    race_nonce_ = random() | 1;
    race_ = {entrants.size()};
    const bool stands = !search || (active().dry_rounds() == 0 && active().steered());
    raced_width_ = stands ? active_width() : kLargestDuration;
    for (const Address& racer : entrants)
      inquiries.push_back({racer, race_nonce_, Listing::servers_site});
  }
  if (search && !seeds.empty() && (active().empty() || active().dry_rounds() > 0)) {
    // The nonce lasts until a seed answers, so that a far one isn't outrun by the retries.
    if (seed_nonce_ == 0) seed_nonce_ = random() | 1;
    if (empty_rounds_ > 1) draw_ = random();
    // Servers on old disks listen for only a few seconds, and this host may know better than they.
    const bool hurried = empty_rounds_ > kPatientRounds;
    for (size_t left = hurried ? (seeds.size() + kRoundsPerTurn - 1) / kRoundsPerTurn : 1; left > 0;
         --left) {
      inquiries.push_back({seeds[next_seed_++ % seeds.size()], seed_nonce_, Listing::hosts_site});
    }
  }
  if (!inquiries.empty()) inquired_at_ = now;
  std::ranges::copy(trust_.inquiries(now, random), std::back_inserter(inquiries));
  return inquiries;
}

std::vector<Address> Finder::racers(bool search) {
  if (!search && (!is_away_ || away_width_ == 0ns)) return std::exchange(needy_, {});
  const uint32_t period =
      race_.finished.size() < race_.racers ? kRoundsPerRetry : kRoundsPerRematch;
  const bool rematch =
      home_.empty() && (away_rounds_ % period == 0 ||
                        (away_rounds_ < kRoundsPerRematch && std::has_single_bit(away_rounds_)));
  // A site that is cut off from the majority goes on answering, ever wider.
  const bool widened = !search && clearly_narrower(settled_width_ + kLeastWidening, away_width_);
  std::vector<Address> racers;
  if (search || rematch || widened) {
    const bool first = home_.empty() && best_.site == 0 && empty_rounds_ <= 2;
    racers.resize(std::min(directory_.contacts.size(), first ? kListedContacts : kRacers));
    for (Address& racer : racers)
      racer = directory_.contacts[next_contact_++ % directory_.contacts.size()];
    if (!search) settled_width_ = away_width_;
  }
  std::ranges::copy(std::exchange(needy_, {}), std::back_inserter(racers));
  if (search || away_.dry_rounds() > 0 || !home_.empty()) return racers;
  if (best_.site == away_.edition().site || !clearly_narrower(best_.width, away_width_)) {
    const Duration before = best_.site == away_.edition().site ? best_.width : kLargestDuration;
    best_ = {away_.edition().site, std::min(before, away_width_),
             away_.sources().front().server.address};
  } else if (away_rounds_ % kRoundsPerProbe == 0) {
    racers.push_back(best_.server);
  }
  return racers;
}

Listing Finder::listing_for(size_t nth) const {
  if (is_away_ && (nth == 1 || !away_stale_) && (home_stale_ || home_.wants_others()))
    return Listing::hosts_site;
  // Servers that come to have time may do so with new anchors.
  const bool stale =
      (is_away_ ? away_stale_ : home_stale_) || active().dry_rounds() > active().mute_rounds();
  return stale || active().wants_others() ? Listing::servers_site : Listing::none;
}

size_t Finder::home_probes() const {
  if (!is_away_) return 0;
  if (home_.mute_rounds() > 0) return away_rounds_ % kRoundsPerProbe == 0 ? 1 : 0;
  return home_.needed();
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

HostRequest Finder::request(const Inquiry& inquiry) const {
  return {.nonce = inquiry.nonce,
          .site = site_,
          .listing = inquiry.listing,
          .draw = draw_,
          .heard = trust_.memory().heard,
          .round_trip_us = static_cast<uint32_t>(std::min(home_.path().last(), 1s + 0ns) / 1us)};
}

void Finder::note_editions(const HostReply& reply, const Pool* asker) {
  home_stale_ |= asker == &home_ ? home_.edition().outdated_by(reply)
                                 : reply.roster_version > home_.edition().roster_version;
  away_stale_ |= asker == &away_ && away_.edition().outdated_by(reply);
}

// A host with no site of its own may hold the only narrow time that another site can reach. And
// where few hosts have the time, they must all ask the same servers, to make up three votes.
std::optional<Address> Finder::note_need(const HostReply& reply) {
  if (reply.nonce != race_nonce_ || !reply.wants_handback || !reply.directory) return std::nullopt;
  const bool wanted =
      home_.empty() || (reply.outage.cause == Outage::Cause::few_hosts && trust_.era().id != 0);
  if (!wanted || reply.directory->site == active().edition().site) return std::nullopt;
  std::optional<Address> sender;
  for (const ListedServer& server : reply.directory->servers) {
    if (server.anchor && needy_.size() < kListedServers && !has(needy_, server.address))
      needy_.push_back(server.address);
    if (server.id == reply.server) sender = server.address;
  }
  return sender;
}

std::optional<Finder::Heard> Finder::hear(HostReply& reply, LocalTime received,
                                          std::span<const Address> seeds) {
  Pool& pool = home_.awaiting(reply.nonce) != nullptr ? home_ : active();
  const Source* asked = pool.awaiting(reply.nonce);
  const bool was_ready = trust_.ready();
  const bool inquired =
      reply.nonce != 0 && (reply.nonce == seed_nonce_ || reply.nonce == race_nonce_);
  if (asked == nullptr && !inquired && !trust_.take_inquiry(reply.nonce)) return std::nullopt;

  if (reply.nonce == race_nonce_ && reply.offer == Offer::time) race_.finished.insert(reply.server);
  Heard heard;
  const uint32_t revision = trust_.revision();
  const Verdict verdict = trust_.admit(reply, asked != nullptr ? asked->server.id : 0, received);
  away_.check_floor(reply);
  note_editions(reply, asked != nullptr ? &pool : nullptr);

  // The directory comes first, since it may change the server, the scope or the floor.
  if (const auto& directory = reply.directory) {
    const Found found = take_directory(reply, *directory, received);
    heard.listed = found != Found::nothing;
    heard.restart = found == Found::servers;
    if (heard.listed && directory->site == site_) trust_.compare(*directory, seeds);
  }
  heard.needy = note_need(reply);
  heard.restart |= trust_.ready() && !was_ready;
  heard.source = pool.awaiting(reply.nonce);
  heard.floor_disproved = heard.source != nullptr &&
                          trust_.disproves(pool.floor(), received - heard.source->sent, received);
  heard.revised = trust_.revision() != revision;
  if (heard.revised) drop_samples(/*keep_fresh=*/false);
  if (heard.source == nullptr) return heard;
  heard.pool = &pool;
  heard.rebooted =
      pool.hear(*heard.source, reply, verdict, trust_.floor(pool.floor(), received), received);
  heard.usable = heard.source->fresh && trust_.ready();
  if (heard.usable && &pool == &away_) away_handicap_ = handicap(reply, directory_);
  return heard;
}

Finder::Found Finder::take_directory(const HostReply& reply, const Directory& directory,
                                     LocalTime received) {
  const bool from_seed = reply.nonce == seed_nonce_;
  if (from_seed) seed_nonce_ = 0;
  const Found found = directory.site == site_ ? adopt_home(reply, directory)
                                              : adopt_away(reply, directory, received);
  if (found == Found::nothing) return found;
  // Another site may have an older roster than the host's own, which wouldn't be asked for again.
  if (directory.site == site_ || reply.roster_version >= home_.edition().roster_version) {
    directory_ = directory;
    directory_.servers = std::vector<ListedServer>{};
  }
  if (found == Found::servers && from_seed) home_.time_reply(received - inquired_at_);
  return found;
}

Finder::Found Finder::adopt_home(const HostReply& reply, const Directory& directory) {
  home_stale_ = false;
  if (!home_.edition().yields_to(reply, failing(home_))) return Found::nothing;
  const bool first =
      home_.empty() && away_.empty() && (directory_.contacts.empty() || !directory.servers.empty());
  home_.adopt(reply, directory);
  if (first) next_contact_ = 0;
  return first && (!home_.empty() || !directory.contacts.empty()) ? Found::servers
                                                                  : Found::directory;
}

Finder::Found Finder::adopt_away(const HostReply& reply, const Directory& directory,
                                 LocalTime received) {
  const bool racing = reply.nonce == race_nonce_;
  const bool first = racing && raced_width_ == kLargestDuration;
  if (racing) {
    if (reply.offer != Offer::time || directory.servers.empty() || !failing(home_))
      return Found::nothing;
    if (!reply.steered() && !active().empty() && active().dry_rounds() == 0) return Found::nothing;
    // The edges cross by the time in the server's queue, which is long when many hosts race.
    const Duration round_trip = received - inquired_at_;
    const Duration floor = possible_floor(trust_.floor(directory.floor, received), round_trip);
    const Duration width = 2 * reply.half_width(round_trip, floor) + handicap(reply, directory);
    // Servers that answer without time mostly get it a moment after other sites, as at the start.
    if (!is_away_ && !home_.empty() && home_.mute_rounds() == 0 && !looked_before_ &&
        width > 2 * kPromisedHalfWidth) {
      second_look_ = true;
      return Found::nothing;
    }
    // So the probes end, if that site stays wider than it was.
    if (directory.site == best_.site && best_.site != away_.edition().site)
      best_.width += (std::min(width, raced_width_) - best_.width) / 32;
    if (!clearly_narrower(width, raced_width_)) return Found::nothing;
    raced_width_ = width;
    if (!first && directory.site == away_.edition().site) return Found::nothing;
    away_ = Pool{};
    away_rounds_ = 0;
    away_width_ = 0ns;
    settled_width_ = kLargestDuration;
    away_.adopt(reply, directory);
    away_.time_reply(round_trip);
  } else {
    if (directory.site != away_.edition().site || !away_.edition().yields_to(reply, failing(away_)))
      return Found::nothing;
    away_.adopt(reply, directory);
  }
  away_stale_ = false;
  return racing ? Found::servers : Found::directory;
}

}  // namespace sc
