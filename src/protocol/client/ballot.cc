#include "protocol/client/ballot.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/prefetch.h"
#include "common/base/vectors.h"
#include "common/time/delay.h"

namespace sc {
namespace {

constexpr Duration kQueueOfACrowd = 2ms;

// In a remote read, the lower edge holds at the read's end and the upper at its start. So a wait in
// the server's queue makes them narrower than its own span, and may cross them. But a new era waits
// only until no span of the last can be read, so one that is past the limit must bear out no edge
// that isn't.
Span remote_vote(const Answer& answer, const Era& era, const HostReply& reply) {
  const Span edges{answer.earliest_at_reply, answer.latest_at_receipt};
  const Duration queued = era.rates().cluster_per_tick.most(Duration{reply.queued_ns});
  if (edges.half_width() + queued / 2 <= era.refuse) return edges;
  return edges.padded(std::max(queued, 0ns) + 2 * era.refuse);
}

// Null if there is none.
auto* find_in(auto& all, const auto& key, auto field) {
  const auto found = std::ranges::find(all, key, field);
  return found == all.end() ? nullptr : &*found;
}

}  // namespace

bool apart(const std::optional<Estimate>& a, const std::optional<Estimate>& b, const Rates& rates) {
  return a && b && narrowed(*a, *b, rates).span.crossed();
}

void ScopeNews::end_lease() {
  const std::optional<Estimate> rest = base();
  if (time && rest) prompt += rest->span.half_width() - time->span.half_width();
  time = rest;
  lease.reset();
}

Edition Edition::of(const HostReply& reply, const Directory& directory) {
  return {.site = directory.site,
          .roster_version = reply.roster_version,
          .changes = reply.changes.held,
          .anchors = directory.anchors,
          .site_servers = directory.site_servers,
          .declared = {directory.floor, directory.unmasked},
          .lasting = {directory.saved_floor, directory.saved_unmasked},
          .epoch = reply.changes.epoch,
          .saved = reply.roster_saved()};
}

bool Edition::precedes_roster_of(const HostReply& reply) const {
  if (reply.changes.saved > changes) return true;
  if (reply.roster_version > roster_version)
    return reply.roster_saved() || reply.changes.epoch >= epoch;
  return reply.roster_version < roster_version && !saved && reply.changes.epoch > epoch;
}

void Edition::hear(const HostReply& reply) {
  // A later roster may have a lower floor, or no longer believe one server. So neither is relied on
  // until its directory has come.
  if (precedes_roster_of(reply)) {
    declared = lasting = {};
  } else if (reply.roster_version == roster_version) {
    epoch = std::max(epoch, reply.changes.epoch);
    saved |= reply.roster_saved();
  }
}

const Edition& Ballot::edition(SiteId site) const {
  static constexpr Edition kNone;
  if (site == site_) return home_;
  const Edition* other = find_in(others_, site, &Edition::site);
  return other != nullptr ? *other : kNone;
}

Edition& Ballot::place_for(SiteId site) {
  if (site == site_) return home_;
  Edition* other = find_in(others_, site, &Edition::site);
  return other != nullptr ? *other : others_.emplace_back();
}

bool Ballot::servers_disprove_floor(SiteId site) const {
  const auto disproves = [site](const Voter& voter) {
    return voter.who.site == site && voter.disproves_floor;
  };
  return std::cmp_greater_equal(std::ranges::count_if(voters_, disproves),
                                edition(site).sources_needed());
}

bool Ballot::disproves_floor(Voter& voter, const HostReply& reply, LocalTime received) {
  const Edition& its = edition(voter.who.site);
  const bool by_servers = servers_disprove_floor(its.site);
  voter.disproves_floor = reply.floor_disproved;
  const bool beaten =
      trust_.disproves({its.site, its.floor(), its.roster_version}, reply, voter.sent, received);
  return beaten || (!by_servers && servers_disprove_floor(its.site));
}

uint64_t Ballot::ask(VoterId who, LocalTime now, uint64_t random) {
  if (Voter* voter = find_in(voters_, who, &Voter::who)) {
    voter->nonce = nonce_from(random);
    voter->sent = now;
    voter->asked = true;
  }
  return nonce_from(random);
}

std::optional<VoterId> Ballot::awaiting(uint64_t nonce) const {
  const Voter* voter = nonce == 0 ? nullptr : find_in(voters_, nonce, &Voter::nonce);
  return voter != nullptr ? std::optional{voter->who} : std::nullopt;
}

void Ballot::on_departure(uint64_t nonce, LocalTime sent) {
  if (Voter* voter = find_in(voters_, nonce, &Voter::nonce))
    voter->sent = std::max(voter->sent, sent);
}

std::optional<Ballot::Receipt> Ballot::receive(HostReply& reply, LocalTime received, bool inquired,
                                               std::span<const Address> seeds,
                                               const std::function<Staying()>& choose,
                                               std::optional<Address> seed) {
  const std::optional<VoterId> asked = awaiting(reply.nonce);
  const std::optional<LocalTime> sent = asked ? find_in(voters_, reply.nonce, &Voter::nonce)->sent
                                              : trust_.take_report_request(reply.nonce);
  if (!sent && !inquired && !trust_.take_inquiry(reply)) return std::nullopt;
  const auto before = std::pair{trust_.revision(), scopes_};
  const ServerId expected = asked ? asked->server : 0;
  if (trust_.yield_to(reply, expected)) {
    // Those were counts of another history, and any directory of this one is to take their place.
    home_.changes = 0;
    for (Edition& other : others_) other.changes = 0;
  }
  const bool stray = trust_.is_stray(reply);
  Receipt receipt{.verdict = trust_.admit(reply, expected, received),
                  .stray = stray && reply.own_scopes};
  receipt.exposed = !stray && trust_.exposes_giver(reply, received);
  home_.hear(reply);
  for (Edition& other : others_) other.hear(reply);
  // The directory comes first, since it may change the server, the scope or the floor.
  const Staying staying = choose();
  if (const auto& directory = reply.directory) {
    receipt.listed = staying.has_value();
    take_directory(reply, *directory, staying, seeds, seed, sent, received);
  }
  receipt.verdict = trust_.admit_scopes(reply, receipt.verdict, scopes_, received);
  Voter* voter = asked ? find_in(voters_, reply.nonce, &Voter::nonce) : nullptr;
  // A server of a nearer site may have taken over the address.
  if (voter != nullptr && reply.server == voter->who.server)
    receipt.floor_disproved = disproves_floor(*voter, reply, received);
  // An answer is kept by the kind of its scope, so one region's could pass for another's.
  receipt.revised = before != std::pair{trust_.revision(), scopes_};
  if (receipt.revised) discard_votes();
  if (voter == nullptr) return receipt;
  voter->nonce = 0;
  std::erase_if(votes_, [&](const Vote& vote) { return vote.who == voter->who; });
  receipt.who = voter->who;
  receipt.usable =
      receipt.verdict == Verdict::used && (reading_ ? trust_.takes_votes() : trust_.ready());
  if (receipt.usable) cast(*voter, reply, received, receipt);
  return receipt;
}

void Ballot::take_directory(const HostReply& reply, const Directory& directory,
                            const Staying& staying, std::span<const Address> seeds,
                            std::optional<Address> seed, std::optional<LocalTime> sent,
                            LocalTime received) {
  if (staying) adopt(reply, directory, *staying);
  if (!directory.servers.empty() && reply.roster_saved())
    trust_.on_floor({directory.site, directory.floor, reply.roster_version});
  if (staying && directory.site == site_) trust_.compare(directory, seeds);
  if (seed) trust_.hear_seed(*seed);
  trust_.take_report(directory.seeds, seeds, sent, received, most_seeds_to_ask(reply));
  if (reply.roster_version == home_.roster_version || home_.precedes_roster_of(reply))
    trust_.on_newest(directory);
}

// Asking the seeds is quicker than a later report, and a program waits for a remote read.
size_t Ballot::most_seeds_to_ask(const HostReply& reply) const {
  if (reply.pace_us > 0) return 0;
  if (reading_) return kMostSeedHashes;
  return Duration{reply.queued_ns} > kQueueOfACrowd ? 0 : kSeedsOfASite;
}

void Ballot::adopt(const HostReply& reply, const Directory& directory,
                   const std::vector<ServerId>& staying) {
  Edition& own = place_for(directory.site);
  const Edition old = std::exchange(own, Edition::of(reply, directory));
  const bool same_roster = old.roster_version == own.roster_version;
  if (same_roster) {
    own.epoch = std::max(own.epoch, old.epoch);
    own.saved |= old.saved;
  }
  // A directory may list only some of a site, but one of another roster vouches for no more.
  dismiss([&](VoterId who) {
    const bool member =
        same_roster || std::ranges::count(directory.servers, who.server, &ListedServer::id) > 0;
    return who.site == old.site && !(who.site == own.site && member && has(staying, who.server));
  });
  voters_.reserve(directory.servers.size());
  for (const ListedServer& server : directory.servers) {
    const VoterId who{own.site, server.id};
    if (find_in(voters_, who, &Voter::who) == nullptr) voters_.push_back({who});
  }
  // Another site may have an older roster than the host's own, which wouldn't be asked for again.
  if (reply.roster_version < home_.roster_version) return;
  // Nor would it be after a later one that is then lost.
  if (reply.roster_version > home_.roster_version && !reply.roster_saved()) return;
  directory_ = directory;
  directory_.servers = std::vector<ListedServer>{};
  scopes_ = directory.scopes(site_);
  trust_.on_scopes(scopes_);
}

void Ballot::cast(const Voter& voter, const HostReply& reply, LocalTime received,
                  Receipt& receipt) {
  // A remote read's vote takes no credit for a floor, and `result` sees to a lone one.
  if (!reading_ && !trust_.admits_credit(edition(voter.who.site).credit())) {
    receipt.doubts_roster = std::exchange(receipt.usable, false);
    return;
  }
  const Rates& rates = trust_.rates();
  if (!reading_ && received < voter.sent) return;
  // Servers may have seen a quicker round trip than this host ever will.
  const bool disproved = reply.floor_disproved || servers_disprove_floor(voter.who.site);
  const Duration floor = disproved ? 0ns : trust_.floor(edition(voter.who.site).floor());
  // A wait in the server's queue can hide from Trust that the packets beat the floor. Only that
  // server vouches for the wait, so the floor is left out of this exchange alone.
  const Duration flight = rates.real_per_tick.most(received - voter.sent) -
                          rates.real_per_tick.least(Duration{reply.queued_ns});
  if (!beats_floor(flight, floor, kReadFloorTolerance)) receipt.floor = floor;
  Vote vote{.who = voter.who, .blank = true};
  for (const Scope scope : kScopes) {
    const auto& [id, answer, parts, own_era, lease, unbroken_since] = reply.times[scope];
    // A reply to an earlier read may have left before this one began.
    if (!reply.gives(scope) || id != scopes_[scope] ||
        (reading_ && (scope != reading_ || !voter.asked)))
      continue;
    const auto learned = [&](const Answer& told) {
      return learn(told, voter.sent, received, receipt.floor.value_or(0ns), rates);
    };
    // A sound server's answer was live during the remote read, and so is itself such a read.
    const Estimate time = reading_
                              ? Estimate{.span = remote_vote(answer, reply.era_of(scope), reply)}
                              : learned(answer);
    if (!reading_ && time.span.crossed()) return;
    vote.news[scope] = {time, time.span.half_width(), parts, {}, unbroken_since};
    if (lease && !reading_) {
      vote.news[scope].lease = {lease->expiry,
                                lease->base ? std::optional{learned(*lease->base)} : std::nullopt};
    }
    vote.trails[scope] = reply.trails[scope];
    vote.blank = false;
  }
  votes_.reserve(votes_.size() + 1);  // no more, since one process may hold a million agents
  votes_.push_back(vote);
  trust_.note_vote(reply, received);
  if (trust_.memory().leases) end_lapsed_votes();
}

// So all leased votes are live at one instant, the latest of any vote, and are of one time.
void Ballot::end_lapsed_votes() {
  LocalTime last = LocalTime::min();
  for (const Vote& vote : votes_) {
    for (const ScopeNews& news : vote.news.all)
      last = news.time ? std::max(last, news.time->as_of) : last;
  }
  for (Vote& vote : votes_) {
    for (const Scope scope : kScopes) {
      if (!vote.news[scope].lapsed(last, trust_.rates())) continue;
      vote.news[scope].end_lease();
      vote.trails[scope] = {};
    }
  }
}

const News& Ballot::allow_for_lateness(VoterId who, Duration padding, Duration slack) {
  Vote* vote = find_in(votes_, who, &Vote::who);
  check(vote != nullptr && padding >= 0ns, "only a vote can be widened");
  for (auto& [time, prompt, parts, lease, unbroken_since] : vote->news.all) {
    if (!time) continue;
    time->span.latest += padding;
    if (lease && lease->base) lease->base->span.latest += padding;
    prompt = time->span.half_width() - slack;
  }
  return vote->news;
}

void Ballot::close_round(SiteId site) {
  for (Voter& voter : voters_) voter.asked &= voter.who.site != site;
  for (Vote& vote : votes_) vote.of_this_round &= vote.who.site != site;
  if (!reading_) std::erase_if(votes_, std::not_fn(&Vote::of_this_round));
}

void Ballot::void_late_requests() {
  for (Voter& voter : voters_) voter.nonce = voter.asked ? voter.nonce : 0;
}

void Ballot::dismiss(const auto& goes) {
  std::erase_if(voters_, [&](const Voter& voter) { return goes(voter.who); });
  std::erase_if(votes_, [&](const Vote& vote) { return goes(vote.who); });
}

void Ballot::leave(SiteId site) {
  if (std::erase_if(others_, [site](const Edition& other) { return other.site == site; }) > 0)
    dismiss([site](VoterId who) { return who.site == site; });
}

void Ballot::discard_votes() {
  void_late_requests();
  votes_.clear();
  edges_ = {};
}

void Ballot::discard_all() {
  for (Voter& voter : voters_) voter.asked = false;
  discard_votes();
}

void Ballot::begin_read(Scope scope) {
  reading_ = scope;
  for (Voter& voter : voters_) voter.asked = false;
  for (Vote& vote : votes_) vote.blank = true;
}

// Answers from different instants may cross. Each edge still holds when moved outward.
Span Ballot::read(const Agreed& result) const {
  const Span span = result.news()[reading_.value()].time.value().span;
  const auto [earliest, latest] = std::minmax(span.earliest, span.latest);
  return delayed({earliest, latest}, trust_.rates()).padded(kReadMargin);
}

// Early upper edges and late lower ones may make a narrow result of answers that are all past the
// limit. Only enough answers within it show that their era has not ended.
Span Ballot::with_unreadable(const Span& result, SiteId site, size_t needed) const {
  const Scope scope = reading_.value();
  size_t readable = 0;
  Span all = result;
  for (const Vote& vote : votes(site)) {
    const auto& time = vote.news[scope].time;
    if (!time) continue;
    readable += time->span.half_width() <= trust_.era(scope).refuse ? 1 : 0;
    all = hull(all, time->span);
  }
  return readable >= needed ? result : all;
}

ScopeNews Ballot::count(SiteId site, Scope scope, size_t needed) const {
  const Rates& rates = trust_.rates();
  ScopeNews second;
  LocalTime last = LocalTime::min();
  for (const Vote& vote : votes(site)) {
    const ScopeNews& news = vote.news[scope];
    if (!news.time) continue;
    if (last == LocalTime::min() || news.prompt < second.prompt) {
      second.prompt = news.prompt;
      second.parts = news.parts;
    }
    if (news.lease && (!second.lease || news.lease->expiry > second.lease->expiry))
      second.lease = {news.lease->expiry};
    last = std::max(last, news.time->as_of);
  }
  const auto second_best = [&](auto form) {
    std::array<Estimate, 2 * kListedServers> times;  // those listed, and those that stayed
    size_t filled = 0;
    for (const Vote& vote : votes(site)) {
      if (const auto& time = std::invoke(form, vote.news[scope])) times.at(filled++) = *time;
    }
    return borne_out({times.data(), filled}, needed, last, rates);
  };
  second.time = second_best(&ScopeNews::time);
  if (!second.time) return {};
  if (reading_) second.time->span = with_unreadable(second.time->span, site, needed);
  if (second.lease) second.lease->base = second_best(&ScopeNews::base);
  for (const Vote& vote : votes(site)) {
    const ScopeNews& news = vote.news[scope];
    if (news.unbroken_since > second.unbroken_since && !apart(news.time, second.time, rates))
      second.unbroken_since = news.unbroken_since;
  }
  return second;
}

std::optional<Agreed> Ballot::result(SiteId site) const {
  const auto cast = std::ranges::distance(votes(site));
  if (std::cmp_less(cast, edition(site).sources_needed())) return std::nullopt;
  if (reading_ && cast == 1 && !trust_.believes_one()) return std::nullopt;
  const size_t needed = cast == 1 ? 1 : 2;
  Agreed agreed{News{}};
  for (const Scope scope : kScopes) {
    ScopeNews& second = agreed.news_[scope] = count(site, scope, needed);
    if (!second.time || reading_) continue;
    if (second.lapsed(second.time->as_of, trust_.rates())) {
      second.end_lease();
    } else {
      agreed.trails_[scope] = trail(site, scope, needed, second.time->as_of);
    }
  }
  return agreed;
}

// The second-best edge at each end would not do, since two sound lines may cross between the ends.
// So this covers the whole trails of two servers, the narrowest.
std::optional<Trail> Ballot::trail(SiteId site, Scope scope, size_t needed, LocalTime ticks) const {
  const auto width = [](const std::optional<Trail>& one) {
    return one ? one->first.half_width() + one->last.half_width() : Duration::max();
  };
  std::optional<Trail> best;
  std::optional<Trail> next;
  for (const Vote& vote : votes(site)) {
    const auto& time = vote.news[scope].time;
    if (!time || vote.trails[scope] == PackedTrail{}) continue;
    const Trail told = vote.trails[scope].unpacked(*time, trust_.rates()).at(ticks, trust_.rates());
    if (width(told) < width(next)) next = told;
    if (width(next) < width(best)) std::swap(best, next);
  }
  if (needed == 1) return best;
  return best && next ? std::optional{hull(*best, *next)} : std::nullopt;
}

bool Ballot::seconded(VoterId who, const Agreed& result) const {
  const Vote* own = vote(who);
  const auto agrees = [&](const News& news) {
    return std::ranges::none_of(kScopes, [&](Scope scope) {
      return apart(own->news[scope].time, news[scope].time, trust_.rates());
    });
  };
  return own != nullptr && agrees(result.news()) &&
         std::ranges::any_of(votes(who.site), [&](const Vote& other) {
           return &other != own && agrees(other.news);
         });
}

bool Ballot::fits(const News& news, const HeldSpans& held) const {
  return std::ranges::none_of(
      kScopes, [&](Scope scope) { return apart(held[scope], news[scope].time, trust_.rates()); });
}

std::optional<Agreed> Ballot::break_tie(SiteId site, const HeldSpans& held) const {
  auto cast = votes(site);
  const auto fitting = [&](const Vote& vote) { return fits(vote.news, held); };
  if (std::ranges::distance(cast) != 2 || std::ranges::count_if(cast, fitting) != 1)
    return std::nullopt;
  return Agreed{std::ranges::find_if(cast, fitting)->news};
}

void Ballot::use(SiteId site) {
  if (std::exchange(in_use_, site) != site) edges_ = {};
}

Agreed Ballot::second(VoterId who, Scope scope, const Estimate& held) {
  use(who.site);
  News news;
  if (const Vote* own = vote(who)) news[scope] = own->news[scope];
  if (auto& lease = news[scope].lease) lease->base.reset();  // it is one server's word
  if (auto& time = news[scope].time)
    time = edges_[scope].add(who.server, *time, held, trust_.rates());
  return Agreed{news};
}

std::optional<Estimate> Ballot::best_edges(Scope scope, const std::optional<Estimate>& held,
                                           LocalTime now) const {
  if (!held) return std::nullopt;
  return Estimate{now, edges_[scope].best(held->at(now, trust_.rates()), now, trust_.rates())};
}

void Ballot::forget_edges_of(ServerId server) {
  for (BestEdges& edges : edges_.all) edges.forget(server);
}

void Ballot::prefetch() const {
  sc::prefetch(voters_.data(), voters_.size());
  sc::prefetch(votes_.data(), votes_.capacity());
}

}  // namespace sc
