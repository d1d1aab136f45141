#include "protocol/client/pool.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <tuple>
#include <utility>

namespace sc {
namespace {

// Waiting this long for a dead server adds under 2 µs to the half-width. A shorter wait would
// mistake a server's scheduling delay for silence.
constexpr Duration kShortestTimeout = 5ms;
// A paced host waits a sixteenth of the pace for a reply. A queue of a quarter of that may be why
// another didn't come, but a burst of a few milliseconds is not.
constexpr int kPacePerQueue = 64;
constexpr size_t kMostFavourites = 3;
constexpr Duration kUsualPoll = Settings{}.host_poll;
// A server is markedly worse if it adds more than the path's own noise to a half-width: half of the
// drift over a poll.
constexpr Duration kMarked = kUsualPoll / kTimePerDrift / 2;
// A host probes a server that it has passed over so often. One that runs has hosts of its own to
// serve, and waits so many periods too. Any other server has its turn in a tour.
constexpr Duration kBetweenProbes = 6 * kUsualPoll;
constexpr int kPeriodsPerProbe = 3;
constexpr int kPeriodsPerTour = 32;
// Among thousands of hosts, a few lost packets make shorter runs all the time.
constexpr uint8_t kSilencesOfACut = 4;
constexpr Duration kFailed = 2h;
// Round trips that were so many times longer than a new one had met a queue.
constexpr int kQueueOverTrip = 4;

constexpr auto works = [](const Source& source) {
  return !source.failed() && source.usual_trip > 0ns;
};

// One stalled packet must not cost a server its place. Two in a row count in full.
void note_trip(Source& source, Duration before) {
  const Duration trip = source.round_trip;
  Duration& usual = source.usual_trip;
  const Duration most = std::max(2 * usual, before);
  if (trip < usual / kQueueOverTrip) usual = 0ns;
  usual += usual == 0ns ? trip : (std::min(trip, most) - usual) / (trip < usual ? 2 : 4);
}

// The mean of what the servers have named, other than 0. Paced rounds are far apart, so of paced
// servers only those of the latest round count.
Duration mean_named(std::span<const Source> sources, auto named) {
  LocalTime latest = LocalTime::min();
  for (const Source& source : sources) {
    if (named(source) > 0ns) latest = std::max(latest, source.heard);
  }
  Duration sum{};
  int count = 0;
  for (const Source& source : sources) {
    const Duration value = named(source);
    if (value == 0ns || (source.pace_us > 0 && source.heard + kUsualPoll < latest)) continue;
    sum += value;
    ++count;
  }
  return sum / std::max(count, 1);
}

bool is_split(const Ballot& ballot, SiteId site) {
  auto votes = ballot.votes(site);
  const auto result = std::ranges::distance(votes) > 1 ? ballot.result(site) : std::nullopt;
  return result && std::ranges::none_of(votes, [&](const Ballot::Vote& vote) {
           return ballot.seconded(vote.who, *result);
         });
}

}  // namespace

Supply supply_of(const HostReply& reply, Scope scope, ScopeId id) {
  if (!reply.gives(scope) || reply.times[scope].id != id) return Supply::none;
  // Between continents frames often come a little late. Paced hosts ask too seldom to see that
  // they go on, and must not all leave for that.
  const Duration grace = std::min<Duration>(reply.pace_us * 1us, kMissedFrames);
  return reply.steered(reply.own_scopes ? scope : Scope::cluster, grace) ? Supply::steered
                                                                         : Supply::frameless;
}

// The half-width to expect of one that works.
Duration Pool::expected(const Source& source, Scope scope) const {
  return source.own[scope].whole + source.usual_trip / 2 -
         possible_floor(trusted_floor_, source.usual_trip);
}

// What servers are ranked by. A wider scope than the yardstick counts only beyond its own noise.
Duration Pool::cost(const Source& source) const {
  const Duration widest = expected(source, source.lead);
  if (ranked_by_ <= source.lead) return widest;
  return std::max(expected(source, ranked_by_), widest - geography_ - geography_ / 8);
}

// A host sees to its widest scope, while it has requests to spare or that can keep the promised
// half-width. But between continents that scope's pins vary by more than a hop. A crowd would chase
// them, and only its narrowest scope shows which servers and which of its hosts are behind.
Scope Pool::yardstick(Duration pace) const {
  Scope scope = lead();
  if (pace == 0ns || geography_ <= kPromisedHalfWidth * 3 / 4) return scope;
  for (const Scope narrower : {Scope::region, Scope::site}) {
    if (supply(narrower) != Supply::none) scope = narrower;
  }
  return scope;
}

// One busy server is left, not obeyed.
bool Pool::alone_is_busy(const Source& source) const {
  size_t idler = 0;
  for (const Source& other : sources_) {
    if (&other == &source) continue;
    if (other.pace_us >= source.pace_us / 2) return false;
    idler += other.failed() ? 0 : 1;
  }
  return idler >= needed();
}

// One that another of the site gives.
bool Pool::lacks_a_scope(const Source& source) const {
  return source.scopes > 0 && std::ranges::any_of(sources_, [&](const Source& other) {
           return works(other) && other.scopes > source.scopes;
         });
}

// The cost that makes a server markedly worse than the rest.
Duration Pool::poor_above() const {
  // A span is as good as the second best of its servers, so that one is the measure. But while
  // there is an anchor left to try, it may well be as good as the best.
  std::array costs{kFailed, kFailed};
  bool untried = needed() == 1;
  for (const Source& source : sources_) {
    untried |= source.server.anchor && source.verdict == Verdict::unasked;
    if (works(source) && !lacks_a_scope(source))
      costs = {std::min(costs[0], cost(source)), std::clamp(cost(source), costs[0], costs[1])};
  }
  // Round trips to busy servers differ by their queues, which hosts must not chase.
  const bool busy = std::ranges::count_if(sources_, &Source::pace_us) > 1;
  const Duration noise = busy ? usual_trip() / 2 + kMarkedIfPaced : luck() / 2 + kMarked;
  return costs[untried ? 0 : 1] + noise;
}

void Pool::rank() {
  ranked_by_ = yardstick(pace());
  const Duration limit = poor_above();
  const auto regard = [&](const Source& source) {
    if (source.failed()) return Regard::failed;
    if (lacks_a_scope(source)) return Regard::lacks_a_scope;
    if (works(source) && (cost(source) > limit || alone_is_busy(source))) return Regard::poor;
    if (source.server.anchor) return source.misses > 0 ? Regard::anchor_missed : Regard::anchor;
    return source.misses > 0 ? Regard::follower_missed : Regard::follower;
  };
  for (Source& source : sources_) source.standing = regard(source);
  // Those that have failed are tried in turn, and of poor ones the best.
  std::ranges::sort(sources_, {}, [&](const Source& source) {
    const Duration among_poor = source.standing == Regard::poor ? cost(source) : 0ns;
    return std::tuple{source.standing, source.failed() ? source.sent : LocalTime{}, among_poor,
                      source.place};
  });
  favourites_ = static_cast<uint8_t>(std::min(sources_.size(), kMostFavourites));
  while (favourites_ > needed() &&
         (sources_[favourites_ - 1].standing != sources_[needed() - 1].standing))
    --favourites_;
}

void Pool::note_edition(const HostReply& reply, bool own) {
  outdated_ |= edition_.precedes_roster_of(reply) ||
               (own && reply.roster_version == edition_.roster_version &&
                reply.anchors != edition_.anchors && reply.anchors != 0);
}

// A stray's version may be the higher, but it lacks a saved change. While the servers listed are
// failing, any that gives time will do: one that gives none may be removed, with an old roster.
// Once they are silent, so will one that needs the host's time and lacks no change, since its
// roster can differ only in addresses. Another site's server has no news of the anchors.
Ballot::Staying Pool::update(const HostReply& reply, bool desperate) {
  outdated_ = false;
  const bool needs_time = reply.offer == Offer::no_time && reply.wants_handback &&
                          reply.changes.held >= edition_.changes;
  const bool afar = reply.own_scopes && reply.anchors != reply.directory.value().anchors;
  const bool settled = afar && !timeless() && supply(lead()) != Supply::none;
  if (edition_.precedes_roster_of(reply) ||
      (reply.roster_version == edition_.roster_version && !settled) ||
      (failing() && reply.offer == Offer::time) || (desperate && needs_time))
    return adopt(reply);
  return std::nullopt;
}

std::vector<ServerId> Pool::adopt(const HostReply& reply) {
  const Directory& directory = reply.directory.value();
  if (directory.site != edition_.site) *this = Pool{};
  const bool same_roster = reply.roster_version == edition_.roster_version;
  std::erase_if(sources_, [&](Source& source) {
    const auto now = std::ranges::find(directory.servers, source.server.id, &ListedServer::id);
    const bool listed = now != directory.servers.end() && now->address == source.server.address;
    // What a server gave before it was pinned, or before its site had time, no longer counts.
    const bool revived = reply.offer == Offer::time && source.verdict == Verdict::no_time;
    if (listed && now->anchor && (!source.server.anchor || revived)) {
      source.misses = 0;
      source.usual_trip = 0ns;
    }
    source.server.anchor = listed && now->anchor;
    source.place = static_cast<uint8_t>(now - directory.servers.begin());
    return !listed && !(same_roster && source.verdict == Verdict::used && source.samples);
  });
  favourites_ = static_cast<uint8_t>(std::min<size_t>(favourites_, sources_.size()));
  std::vector<ServerId> staying(sources_.size());
  std::ranges::transform(sources_, staying.begin(),
                         [](const Source& one) { return one.server.id; });
  sources_.reserve(directory.servers.size());
  for (const ListedServer& server : directory.servers) {
    const auto same = [&](const Source& source) { return source.server.id == server.id; };
    if (sources_.size() < kListedServers && std::ranges::none_of(sources_, same))
      sources_.push_back({.server = server,
                          .site = directory.site,
                          .pace_us = reply.pace_us,
                          .place = static_cast<uint8_t>(&server - directory.servers.data())});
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
  source.mark_ns = reply.aim_ns;
  source.verdict = verdict;
  for (const Scope scope : kScopes)
    source.supply[scope] =
        gave_time ? supply_of(reply, scope, ballot.scopes()[scope]) : Supply::none;
  source.needs_hosts = source.supply.cluster() != Supply::steered || reply.wants_handback;
  source.misses = gave_time ? 0 : std::min(source.misses + 1, 99);
  if (!gave_time || rebooted) source.samples.reset();
  const bool paced = reply.pace_us > 0;
  // Once a crowd's queue has gone, the waits in it must not make the host slow to notice a death.
  // The path knows nothing of a queue that only replies without time have met.
  if (paced && round_trip - Duration{reply.queued_ns} < waits_.least() / kQueueOverTrip)
    waits_ = {};
  const bool favourite = &source < sources_.data() + kMostFavourites;
  if (favourite || waits_.last() == 0ns) time_reply(round_trip);
  last_wait_ = round_trip;
  const Duration before =
      std::exchange(source.round_trip, std::max(round_trip - Duration{reply.queued_ns}, 1ns));
  if (!gave_time) return rebooted;
  if (paced && source.round_trip < path_.least() / kQueueOverTrip) forget_queue(round_trip);
  note_trip(source, before);
  trusted_floor_ = ballot.trust().floor(floor());
  source.lead = reply.lead();
  source.scopes =
      std::ranges::count_if(kScopes, [&](Scope scope) { return reply.readable(scope); });
  source.half_width = reply.half_width(round_trip, trusted_floor_, source.lead);
  basis_ = reply.times.cluster().answer.basis;
  Scope given = source.lead;
  for (const Scope scope : kScopes) {
    if (scope > given && source.supply[scope] != Supply::none) given = scope;
    const WidthParts parts = reply.times[given].parts.unpacked();
    // A takeover widens all servers alike, and must not make those that weren't asked look better.
    passing_[scope] =
        source.supply[given] == Supply::steered ? parts.frame_age + parts.takeover : 0ns;
    const Duration whole = std::max(parts.total() - passing_[scope], 0ns);
    source.own[scope] = {whole, whole - parts.hop - parts.poll_age};
  }
  if (favourite || paced || path_.last() == 0ns) path_.add(source.round_trip);
  // A server that has its time from another site counts all of its width as geography.
  const bool first = good(ballot) == (source.good(ballot) ? 1 : 0);
  const Duration geography = reply.times[source.lead].parts.unpacked().geography;
  geography_ = first ? geography : std::min(geography_, geography);
  return rebooted;
}

// A crowd's queue has gone, so its delays and losses say nothing of the servers. A paced host
// probes too seldom to find that out, and would stay with whichever it had met first afterwards.
void Pool::forget_queue(Duration round_trip) {
  for (Source& source : sources_) {
    if (source.asked) continue;
    source.usual_trip = 0ns;
    source.misses = 0;
  }
  waits_ = {};
  time_reply(round_trip);
}

void Pool::hear_late() {
  if (silent()) time_reply(timeout());
}

size_t Pool::awaited() const {
  return std::ranges::count_if(
      sources_, [](const Source& source) { return source.pending && !source.visited; });
}

void Pool::stop_waiting() {
  for (Source& source : sources_) source.visited = source.asked;
}

void Pool::withdraw_requests(LocalTime now) {
  for (Source& source : sources_) {
    if (source.pending && now - source.sent < usual_wait()) source.asked = source.pending = false;
  }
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

Source* Pool::next(bool if_failed) {
  Source* chosen = nullptr;
  for (Source& source : sources_) {
    if (source.asked || (source.failed() && !if_failed)) continue;
    const bool in_turn = &source < sources_.data() + favourites_ && !source.failed();
    if (chosen == nullptr || (in_turn && source.sent < chosen->sent)) chosen = &source;
  }
  return chosen;
}

Source* Pool::next_of_a_pair(LocalTime now) {
  Source* chosen = next();
  if (chosen == nullptr || now - chosen->sent >= kBetweenProbes) return chosen;
  for (Source& source : sources().first(favourites_)) {
    if (!source.asked && source.misses == 0 && source.sent > chosen->sent) chosen = &source;
  }
  return chosen;
}

Source* Pool::unasked_favourite() {
  Source* source = next(/*if_failed=*/false);
  return source != nullptr && source < sources_.data() + favourites_ ? source : nullptr;
}

Source* Pool::unanswered() {
  const auto found = std::ranges::find_if(sources_, [](const Source& source) {
    return source.visited && source.pending && source.verdict == Verdict::used;
  });
  return found == sources_.end() ? nullptr : &*found;
}

bool Pool::has_untried_betters(const Ballot& ballot) const {
  const auto follower = [&](const Source& source) {
    return source.good(ballot) && !source.server.anchor;
  };
  const auto untried = [](const Source& source) {
    return source.server.anchor && source.usual_trip == 0ns && source.misses == 0;
  };
  return std::ranges::any_of(sources_, follower) && std::ranges::any_of(sources_, untried);
}

Source* Pool::to_probe(LocalTime now, Duration period, bool all) {
  if (empty() || silent()) return nullptr;  // mute rounds go through all of them in turn
  probed_ = std::min(probed_, now);
  const Duration since = now - probed_;
  const uint8_t last = std::ranges::max(favourites() | std::views::transform(&Source::place));
  Source* longest = nullptr;
  for (Source& source : sources_) {
    // A favourite that has failed gets no turn, as in an unmasked site of two.
    if (&source < sources_.data() + favourites_ && !source.failed()) continue;
    const bool passed_over = source.place < std::max<size_t>(last, kMostFavourites);
    // An anchor that has only lost a few packets is better than any server that is not one.
    const bool missed = source.server.anchor && !favourites().back().server.anchor &&
                        source.misses > 0 && source.misses < 2 * kSilencesOfACut;
    const Duration rest =
        std::max(kBetweenProbes, source.misses > 0 ? 0ns : kPeriodsPerProbe * period);
    const bool due =
        all || ((missed || source.needs_hosts) && since >= period / 2) ||
        std::min(since, now - source.sent) >= (passed_over ? rest : kPeriodsPerTour * period);
    if (due && (longest == nullptr || source.sent < longest->sent)) longest = &source;
  }
  if (longest != nullptr) probed_ = now;
  return longest;
}

bool Pool::close_round(Duration own, Duration limit, LocalTime now, const Ballot& ballot) {
  if (std::ranges::none_of(sources_, &Source::asked)) return false;
  Round round{.good = good(ballot),
              .dry = good(ballot) == 0,
              .starting = own == 0ns && !ballot.is_remote()};
  distance_ = path_.least();
  split_ = is_split(ballot, edition_.site);
  for (Source& source : sources_) {
    const bool voted = source.asked && source.voted(ballot);
    round.silences += source.pending ? 1 : 0;
    round.missed |= source.asked && !voted;
    round.mute &= !source.voted(ballot) && (!source.asked || source.pending);
    if (source.pending) {
      source.verdict = Verdict::silent;
      source.needs_hosts = false;
    }
    if (source.verdict != Verdict::used && (source.pending || voted))
      source.misses = std::min(source.misses + 1, 99);
    source.asked = source.visited = source.pending = source.shifted = false;
  }
  rank();
  for (Source& source : sources_ | std::views::drop(kMostFavourites + 1)) source.samples.reset();
  round.dry |= half_width() >= kFailed;
  // Where all are in trouble, all are asked in turn anyway.
  for (Source& source : sources_) source.needs_hosts &= !round.dry;
  judge(round, own, limit, now);
  return true;
}

void Pool::judge(const Round& round, Duration own, Duration limit, LocalTime now) {
  // Another site may cost three times the geography: its own, and half of the round trip to it.
  // The search must begin short of the limit, since a span also drifts between rounds.
  const Duration wide =
      std::max(std::clamp(3 * geography_, limit / 2, limit * 3 / 4), geography_ + geography_ / 4);
  // Queues that servers are draining are no reason to load another site.
  const bool paced = pace() > 0ns;
  Health health = half_width() > wide && !paced ? Health::wide : Health::sound;
  if (!steered()) health = Health::frameless;
  if (round.dry) health = round.mute ? Health::silent : Health::timeless;
  // With long rounds and a fast drift, the host's own span may run out before the count does.
  const bool urgent = (health != Health::sound || round.missed) && own > wide && !paced;
  // A host that asks often must outwait a takeover like any other. One that has just started must
  // outwait the queues of those that started with it.
  const bool outwaits = round.dry ? round.starting && timeless() : !urgent && !timeless();
  if (health != Health::sound && outwaits && std::chrono::abs(now - counted_) < kUsualPoll * 3 / 4)
    return;
  counted_ = now;
  health_.add(urgent ? std::max(health, Health::wide) : health);
  // The last reply of a dying site must not cost a host a whole pace.
  const bool gone = round.good < needed() && own > 0ns && pace() > 0ns && !congested() &&
                    round.silences >= std::min(sources_.size(), kSilencesOfALostSite);
  if (urgent || gone) health_.fail();
}

void Pool::lose_patience() {
  if (!steered()) health_.fail();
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

Supply Pool::supply(Scope scope) const {
  Supply worst = Supply::steered;
  const auto lower = [&](const Source& source) { worst = std::min(worst, source.supply[scope]); };
  return visit_best(lower) == needed() ? worst : Supply::none;
}

Duration Pool::half_width(Scope scope) const {
  Duration worst = -kFailed;
  const auto raise = [&](const Source& source) {
    worst = std::max(worst, expected(source, scope));
  };
  return visit_best(raise) == needed() ? worst : kFailed;
}

Duration Pool::pin_width(Scope scope) const {
  Duration least = kLargestDuration / 2;
  visit_best([&](const Source& source) { least = std::min(least, source.own[scope].pins); });
  return least + passing_[scope];
}

Duration Pool::longest_way() const {
  Duration longest{};
  const auto raise = [&](const Source& source) {
    for (const auto& [whole, pins] : source.own.all)
      longest =
          std::max(longest, whole - pins + std::max(source.round_trip, source.usual_trip) / 2);
  };
  return visit_best(raise) == needed() ? longest : kFailed;
}

// Servers that give no time lose their turns. But their silence may be the worst of queues, and a
// crowd waits for a cluster that starts, so neither ends a pace.
Duration Pool::pace() const {
  const auto named = [this](const Source& source) -> Duration {
    return source.pace_us == 0 || alone_is_busy(source) ? 0us : source.pace_us * 1us;
  };
  return std::min(mean_named(timeless() ? sources() : favourites(), named), kSlowestPace);
}

bool Pool::congested() const {
  // A host that starts in a crowd may never have seen the path without its queue.
  const Duration unloaded = std::min(path_.unloaded(), kPromisedHalfWidth);
  const Duration paced = pace();
  return paced > 0ns &&
         last_wait_ > 2 * unloaded + std::max(kShortestTimeout, paced / kPacePerQueue);
}

Duration Pool::mark() const {
  return mean_named(pace() > 0ns ? sources() : favourites(),
                    [](const Source& source) { return Duration{source.mark_ns}; });
}

Scope Pool::lead() const {
  const auto best = std::ranges::find_if(sources_, works);
  return best == sources_.end() ? Scope::cluster : best->lead;
}

Duration Pool::usual_trip() const {
  Duration least = kFailed;
  return visit_best([&](const Source& source) { least = std::min(least, source.usual_trip); }) > 0
             ? least
             : 0ns;
}

Duration Pool::luck() const {
  return std::min({path_.usual_lateness(), path_.jitter(), usual_trip() / 2});
}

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
