#include "protocol/client/pool.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace sc {
namespace {

// Waiting this long for a dead server adds under 2 µs to the half-width. A shorter wait would
// mistake a server's scheduling delay for silence.
constexpr Duration kShortestTimeout = 5ms;
constexpr size_t kMostFavourites = 3;
// Servers that differ by less than the margin of a read are as good as each other. Each host then
// keeps to the order that it has drawn, so that they spread evenly.
constexpr Duration kAsGood = kReadMargin;
constexpr Duration kUsualPoll = 200ms;
constexpr uint8_t kMostSilences = 8;
// Among thousands of hosts, a few lost packets make shorter runs all the time.
constexpr uint8_t kSilencesOfACut = 4;
constexpr Duration kUntried = 1h;
constexpr Duration kFailed = 2h;

void count_if_else_reset(uint32_t& count, bool holds) {
  count = holds ? std::min(count + 1, 1U << 30) : 0;
}

constexpr auto works = [](const Source& source) {
  return !source.failed() && source.usual_trip > 0ns;
};

// One stalled packet must not cost a server its place. Two in a row count in full.
void note_trip(Source& source, Duration trip) {
  Duration& usual = source.usual_trip;
  const Duration most = std::max(2 * usual, std::exchange(source.round_trip, trip));
  usual += usual == 0ns ? trip : (std::min(trip, most) - usual) / (trip < usual ? 2 : 4);
}

}  // namespace

// The half-width to expect of it. An anchor is tried before it is judged. A slower pace adds the
// drift over half of a period, and each silence doubles the drift that waiting for it may cost.
Duration Pool::cost(const Source& source) const {
  if (hard_pressed_ && source.failed()) return kFailed;
  if (source.misses > (source.verdict == Verdict::silent ? kMostSilences : 0)) return kFailed;
  if (source.usual_trip == 0ns) {
    if (source.misses > 0) return kUntried;
    return source.server.anchor ? 0ns : follower_cost_;
  }
  const Duration wait = source.pace_us * 1us + kUsualPoll * ((1 << source.misses) - 1);
  return source.own_width + source.usual_trip / 2 -
         possible_floor(trusted_floor_, source.usual_trip) + wait / kTimePerDrift / 2;
}

// One that another of the site gives.
bool Pool::lacks_a_scope(const Source& source) const {
  return source.scopes > 0 && std::ranges::any_of(sources_, [&](const Source& other) {
           return works(other) && other.scopes > source.scopes;
         });
}

// An insertion sort, in which a server passes only those that it clearly beats.
//
// Dead servers keep the round trips of better days, and would outrank live ones with queues for
// many rounds. A host that is paced or gets no replies can't spare those, and goes by silences
// first.
void Pool::rank() {
  hard_pressed_ = paced(LocalTime::min()) > 0 || mute_rounds_ > 0;
  as_good_ = kAsGood + pace() / kTimePerDrift / 4;
  // One that isn't pinned has its time from those that are, by a hop like the host's own.
  follower_cost_ = kUntried;
  for (const Source& source : sources_) {
    if (works(source))
      follower_cost_ = std::min(follower_cost_, cost(source) + source.usual_trip / 2 + 2 * kAsGood);
  }
  const auto passes = [this](const Source& one, const Source& other) {
    if (one.failed() && other.failed() && dry_rounds_ > 0) return one.sent < other.sent;
    if (hard_pressed_ && (one.misses == 0) != (other.misses == 0)) return one.misses == 0;
    if (lacks_a_scope(one) != lacks_a_scope(other) && !one.failed() && !other.failed())
      return lacks_a_scope(other);
    return cost(one) + as_good_ < cost(other);
  };
  for (auto next = sources_.begin(); next != sources_.end(); ++next) {
    auto place = next;
    while (place != sources_.begin() && passes(*next, *std::prev(place))) --place;
    std::rotate(place, next, next + 1);
  }
}

std::vector<ServerId> Pool::adopt(const HostReply& reply, const Directory& directory) {
  if (directory.site != edition_.site) *this = Pool{};
  const bool same_roster = reply.roster_version == edition_.roster_version;
  std::erase_if(sources_, [&](Source& source) {
    const auto now = std::ranges::find(directory.servers, source.server.id, &ListedServer::id);
    const bool listed = now != directory.servers.end() && now->address == source.server.address;
    // What a server gave before it was pinned, or before its site had time, no longer counts.
    const bool revived = reply.offer == Offer::time && source.verdict == Verdict::no_time;
    // Each host has its own order of the anchors, so that not all try a new one at once.
    const bool early = std::cmp_less(now - directory.servers.begin(), kMostFavourites);
    if (listed && now->anchor && ((!source.server.anchor && early) || revived)) {
      source.misses = 0;
      source.usual_trip = 0ns;
    }
    source.server.anchor = listed && now->anchor;
    return !listed && !(same_roster && source.verdict == Verdict::used && source.samples);
  });
  std::vector<ServerId> staying(sources_.size());
  std::ranges::transform(sources_, staying.begin(),
                         [](const Source& one) { return one.server.id; });
  sources_.reserve(directory.servers.size());
  for (const ListedServer& server : directory.servers) {
    const auto same = [&](const Source& source) { return source.server.id == server.id; };
    if (sources_.size() < kListedServers && std::ranges::none_of(sources_, same))
      sources_.push_back({server, directory.site});
  }
  edition_ = Edition::of(reply, directory);
  rank();
  return staying;
}

bool Pool::hear(Source& source, const HostReply& reply, Verdict verdict, LocalTime received,
                const Ballot& ballot) {
  const bool gave_time = verdict == Verdict::used;
  const Duration round_trip = received - source.sent;
  // A stray's emptied reply leaves nothing to echo, so it can't be handed the time.
  const Instant replied = reply.server == source.server.id ? reply.replied : Instant{};
  const bool rebooted = std::exchange(source.replied, replied).oscillator != replied.oscillator;
  source.pending = false;
  source.heard = received;
  source.pace_us = reply.pace_us;
  source.verdict = verdict;
  source.steered = gave_time && reply.steered();
  source.needs_hosts = !source.steered || reply.wants_handback;
  source.misses = gave_time ? 0 : std::min(source.misses + 1, 99);
  if (!gave_time || rebooted) source.samples.reset();
  const bool favourite = &source < sources_.data() + kMostFavourites;
  if (favourite || waits_.last() == 0ns) time_reply(round_trip);
  last_wait_ = round_trip;
  last_trip_ = std::max(round_trip - Duration{reply.queued_ns}, 1ns);
  if (!gave_time) return rebooted;
  note_trip(source, last_trip_);
  trusted_floor_ = ballot.trust().floor(floor());
  source.lead = reply.lead();
  source.scopes = std::ranges::count_if(
      kScopes, [&](Scope scope) { return reply.own_scopes && reply.readable(scope); });
  source.half_width = reply.half_width(round_trip, trusted_floor_, source.lead);
  basis_ = reply.times.cluster().answer.basis;
  const WidthParts parts = reply.times[source.lead].parts.unpacked();
  // A takeover widens all servers alike, and must not make those that weren't asked look better.
  passing_ = source.steered ? parts.frame_age + parts.takeover : 0ns;
  source.own_width = std::max(parts.total() - passing_, 0ns);
  source.pin_width = source.own_width - parts.hop - parts.poll_age;
  if (favourite || path_.last() == 0ns) path_.add(source.round_trip);
  // A server that has its time from another site counts all of its width as geography.
  const bool first = good(ballot) == (source.good(ballot) ? 1 : 0);
  geography_ = first ? parts.geography : std::min(geography_, parts.geography);
  return rebooted;
}

size_t Pool::awaited() const {
  return std::ranges::count_if(
      sources_, [](const Source& source) { return source.pending && !source.visited; });
}

void Pool::stop_waiting() {
  for (Source& source : sources_) source.visited = source.asked;
}

size_t Pool::good(const Ballot& ballot) const {
  return std::ranges::count_if(sources_, [&](const Source& source) { return source.good(ballot); });
}

ServerId Pool::missed() const {
  const auto lost = [](const Source& source) {
    return source.verdict == Verdict::silent && source.misses >= kSilencesOfACut;
  };
  const auto found = std::ranges::find_if(sources_, lost);
  const size_t left = sources_.size() - std::ranges::count_if(sources_, lost);
  return found != sources_.end() && left <= needed() ? found->server.id : 0;
}

// A third takes turns with the best two if luck could make up for what it lacks.
size_t Pool::favourites() const {
  const bool third = sources_.size() >= kMostFavourites && !lacks_a_scope(sources_[2]) &&
                     cost(sources_[2]) <= cost(sources_[1]) + luck() / 2 + as_good_;
  return third ? kMostFavourites : std::min<size_t>(sources_.size(), 2);
}

Source* Pool::next(bool if_failed) {
  const size_t best = favourites();
  Source* chosen = nullptr;
  for (Source& source : sources_) {
    if (source.asked || (source.failed() && !if_failed)) continue;
    const bool in_turn = &source < sources_.data() + best && !source.failed();
    if (chosen == nullptr || (in_turn && source.sent < chosen->sent)) chosen = &source;
  }
  return chosen;
}

Source* Pool::unanswered() {
  const auto found = std::ranges::find_if(sources_, [](const Source& source) {
    return source.visited && source.pending && source.verdict == Verdict::used;
  });
  return found == sources_.end() ? nullptr : &*found;
}

Source* Pool::again(const Ballot& ballot) {
  Source* widest = nullptr;
  for (Source& source : sources_) {
    if (source.good(ballot) && (widest == nullptr || source.half_width > widest->half_width))
      widest = &source;
  }
  Source* other = next(/*if_failed=*/false);
  return widest != nullptr && other != nullptr && cost(*other) < cost(*widest) ? other : widest;
}

bool Pool::has_untried_betters(const Ballot& ballot) const {
  const auto follower = [&](const Source& source) {
    return source.good(ballot) && !source.server.anchor;
  };
  const auto untried = [this](const Source& source) { return cost(source) == 0ns; };
  return std::ranges::any_of(sources_, follower) && std::ranges::any_of(sources_, untried);
}

bool Pool::promising(const Source& source) const {
  if (lacks_a_scope(source)) return false;
  return source.server.anchor || pace() > 0ns || cost(source) <= half_width() + luck() + kAsGood;
}

Source* Pool::idle(Visit among) {
  if (mute_rounds_ > 0) return nullptr;  // the rounds then go through all of them in turn
  Source* longest = nullptr;
  for (Source& source : sources_) {
    // A favourite that has failed gets no turn, as in an unmasked site of two.
    if (&source < sources_.data() + favourites() && !source.failed()) continue;
    const bool wanted = among == Visit::any || source.needs_hosts ||
                        (among == Visit::promising && promising(source));
    if (source.asked || !wanted) continue;
    if (longest == nullptr || source.sent < longest->sent) longest = &source;
  }
  return longest;
}

bool Pool::close_round(Duration own, Duration limit, LocalTime now, const Ballot& ballot) {
  if (std::ranges::none_of(sources_, &Source::asked)) return false;
  const auto is_good = [&](const Source& source) { return source.good(ballot); };
  const bool answered = std::ranges::any_of(sources_, is_good);
  bool missed = false;
  bool mute = true;
  distance_ = path_.least();
  // One that was visited takes the place of an equal, so hosts spread evenly again after a change.
  const auto rest = sources().subspan(favourites());
  if (const auto visitor = std::ranges::find_if(rest, is_good); visitor != rest.end())
    std::rotate(sources().begin(), visitor, visitor + 1);
  for (Source& source : sources_) {
    const bool voted = source.asked && source.voted(ballot);
    missed |= source.asked && !voted;
    mute &= !source.asked || (source.pending && !voted);
    if (source.pending) {
      source.verdict = Verdict::silent;
      source.needs_hosts = false;
    }
    if (source.verdict != Verdict::used && (source.pending || voted))
      source.misses = std::min(source.misses + 1, 99);
    source.asked = source.visited = source.pending = source.shifted = false;
  }
  count_if_else_reset(mute_rounds_, mute);
  rank();
  for (Source& source : sources_ | std::views::drop(kMostFavourites + 1)) source.samples.reset();
  const Duration width = half_width();
  count_if_else_reset(dry_rounds_, !answered || width >= kUntried);
  // Where all are in trouble, all are asked in turn anyway.
  for (Source& source : sources_) source.needs_hosts &= dry_rounds_ == 0;
  // Another site may cost three times the geography: its own, and half of the round trip to it.
  // The search must begin short of the limit, since a span also drifts between rounds.
  const Duration wide =
      std::max(std::clamp(3 * geography_, limit / 2, limit * 3 / 4), geography_ + geography_ / 4);
  // Queues that servers are draining are no reason to load another site.
  const bool poor = dry_rounds_ > 0 || (width > wide && pace() == 0ns) || !steered();
  // With long rounds and a fast drift, the host's own span may run out before the count does.
  const bool urgent = (poor || missed) && own > wide && pace() == 0ns;
  // A host that asks often must outwait a takeover like any other.
  if (poor && !urgent && dry_rounds_ == 0 && std::chrono::abs(now - counted_) < kUsualPoll * 3 / 4)
    return true;
  counted_ = now;
  count_if_else_reset(poor_rounds_, poor || urgent);
  if (urgent) poor_rounds_ = std::max(poor_rounds_, kPoorRoundsToFail);
  return true;
}

// Visits the best that have given time, as many as a span needs, or fewer. Returns how many.
size_t Pool::visit_best(auto visit) const {
  size_t count = 0;
  for (const Source& source : sources_) {
    if (!works(source)) continue;
    visit(source);
    if (++count == needed()) break;
  }
  return count;
}

bool Pool::steered() const {
  bool all = true;
  return visit_best([&](const Source& source) { all &= source.steered; }) == needed() && all;
}

Duration Pool::half_width() const {
  const Source* last = nullptr;
  return visit_best([&](const Source& source) { last = &source; }) == needed() ? cost(*last)
                                                                               : kFailed;
}

Duration Pool::pin_width() const {
  Duration least = kLargestDuration / 2;
  visit_best([&](const Source& source) { least = std::min(least, source.pin_width); });
  return least + passing_;
}

// One busy server is left, not obeyed.
Duration Pool::pace() const {
  Duration least = empty() ? 0ns : kSlowestPace;
  const auto lower = [&](const Source& source) {
    least = std::min<Duration>(least, source.pace_us * 1us);
  };
  if (visit_best(lower) > 0 || empty()) return least;
  return std::min<Duration>(
      std::ranges::max(sources_ | std::views::transform(&Source::pace_us)) * 1us, kSlowestPace);
}

size_t Pool::paced(LocalTime since) const {
  return std::ranges::count_if(sources_, [since](const Source& source) {
    return source.pace_us > 0 && source.heard > since;
  });
}

Scope Pool::lead() const {
  const auto best = std::ranges::find_if(sources_, works);
  return best == sources_.end() ? Scope::cluster : best->lead;
}

Duration Pool::usual_trip() const {
  const auto best = std::ranges::find_if(sources_, works);
  return best == sources_.end() ? 0ns : best->usual_trip;
}

Duration Pool::luck() const { return std::min(path_.usual_lateness(), usual_trip() / 2); }

void Pool::forget() {
  for (Source& source : sources_) {
    source.sent = LocalTime{-kLargestTicks};
    source.heard = {};
    source.carded.reset();
    source.asked = source.visited = source.pending = source.shifted = false;
  }
  drop_samples();
}

void Pool::drop_samples(const Ballot* but) {
  for (Source& source : sources_) {
    if (but != nullptr && source.voted(*but)) continue;
    source.samples.reset();
    source.replied = {};
  }
}

// One stalled reply must not make the host patient for many rounds.
void Pool::time_reply(Duration round_trip) {
  waits_.add(std::min<Duration>(round_trip, waits_.last() == 0ns ? 1s : 2 * timeout()));
}

Duration Pool::timeout() const {
  return std::min<Duration>(kShortestTimeout + waits_.patience(), 600ms);
}

}  // namespace sc
