#include "server/timekeeper.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "server/time_note.h"

namespace sc {
namespace {

// A new oscillator looks to its peers first, and then for a while to its hosts.
constexpr Duration kHandbackFrom = 150ms;
constexpr Duration kSearchFor = 5s;
// Wider than its site's pins by this much, a new oscillator's span is worth a search.
constexpr Duration kNeedlessWidth = 500us;
// So is one of twice their width, for as long as one vote of the hosts takes. Later their spans
// derive from the site's present servers, and could only bring a liar's time back.
constexpr Duration kFirstVoteBy = 1500ms;
// A server with no time settles for one source once it has looked this long for a second, among
// servers and hosts. If no second clock has the time, nothing could ever outvote the first.
constexpr Duration kLoneSourceAfter = 2s;
constexpr Duration kShakenFor = 3s;
constexpr uint64_t kMostHastyStarts = 3;
// A peer that was heard this recently counts as running.
constexpr Duration kLately = 500ms;

}  // namespace

Timekeeper::Timekeeper(Member self, ByteView saved, uint64_t seed, const Now& now)
    : self_(std::move(self)), site_(self_.site_id()), random_(seed), now_(now) {
  begin_oscillator(false);
  const auto note = TimeNote::read(saved);
  if (!note || note->hardware != now.instant.oscillator || note->began > ticks()) return;
  enter(note->era);
  for (const Scope scope : kScopes)
    times_[scope] = {note->times[scope].id, rates_, note->times[scope].held};
  oscillator_ = note->oscillator;
  began_ = searching_since_ = note->began;
  shaken_until_ = note->shaken_until;
  parted_ = note->parted;
}

Bytes Timekeeper::save() const {
  TimeNote note{now_.instant.oscillator, oscillator_, began_, shaken_until_, era_, {}, parted_};
  for (const Scope scope : kScopes) note.times[scope] = {times_[scope].id(), times_[scope].held()};
  return note.written();
}

void Timekeeper::forget(Scope scope, ScopeId id) {
  times_[scope] = {id, rates_};
  peers_.forget_times(scope);
}

void Timekeeper::forget_all() {
  for (const Scope scope : kScopes) forget(scope, times_[scope].id());
}

// Moves to `era` if it is later. False if it is earlier: its spans then mean nothing here.
bool Timekeeper::enter(const Era& era) {
  if (era.id > era_.id) {
    era_ = era;
    rates_ = era.rates();
    forget_all();
  }
  return era.id != 0 && era == era_;
}

void Timekeeper::begin_oscillator(bool shaken) {
  oscillator_ = random_() | 1;
  began_ = searching_since_ = ticks();
  shaken_until_ = ticks() + (shaken ? kShakenFor : 0ns);
  clock_faults_ += shaken ? 1 : 0;
  wall_step_ = {};
  wall_step_.observe(ticks(), now_.wall_steps);
  peers_ = {};
  last_offer_ = ticks() - 2 * kLately;
  polls_.forget_sent();
  handbacks_ = {};
  probed_until_ = LocalTime::min();
  // Each reply brings another reading, so clocks that part at every one would feed a flood.
  next_round_ =
      ticks() + (++hasty_starts_ > kMostHastyStarts && roster_ ? settings().frame_period : 0ns);
}

void Timekeeper::start_afresh(std::string_view why, Mail& out) {
  // A clock that runs wild is caught again at every poll.
  if (ticks() >= shaken_until_ || ticks() < began_)
    out.alarm(fmt::format("{}; this server drops its time and starts afresh", why));
  forget_all();
  begin_oscillator(true);
  // Peers that share the fault find out within a round, and must not hand the wrong time back.
  if (roster_) next_round_ = ticks() + 2 * settings().frame_period;
}

bool Timekeeper::lost_time(const Span& elsewhere, LocalTime at, Mail& out) {
  const auto own = times_.cluster().served(at);
  if (!own || !wall_step_.explains(own->span, elsewhere, ticks())) return false;
  start_afresh("the wall clock and another node agree that the counter stood still", out);
  return true;
}

void Timekeeper::advance(const Now& now, Mail& out) {
  wall_step_.observe(now.instant.ticks, now.wall_steps);
  const Instant before = std::exchange(now_, now).instant;
  if (now.instant.oscillator != before.oscillator) {
    start_afresh("the machine was suspended or migrated", out);
  } else if (now.instant.ticks < before.ticks) {
    start_afresh("the clocks went back", out);
  }
  for (const Scope scope : kScopes) {
    OwnTime& time = times_[scope];
    if (roster_ && !time.refresh(ticks(), settings().frame_period))
      out.alarm("this server's span crossed its committed pin");
    // Such a scope begins anew once no span in it can be read, and the old ones then mean nothing.
    if (scope != Scope::cluster && time.served(ticks()) && !readable(scope))
      forget(scope, time.id());
  }
}

void Timekeeper::on_parting(const Parting& parting) {
  if (parting.before.oscillator != now_.instant.oscillator) return;
  for (OwnTime& time : times_.all) time.carry_over(parting);
  now_.instant = parting.after;
  begin_oscillator(true);
  parted_ = true;
}

void Timekeeper::disown() {
  era_ = {};
  forget_all();
  begin_oscillator(false);
}

void Timekeeper::set_roster(std::shared_ptr<const Roster> roster) {
  roster_ = std::move(roster);
  topology_ = Topology(*roster_);
  polls_.set_roster(*roster_, self_);
  const PerScope<ScopeId> ids = settings().scopes_of(site_);
  for (const Scope scope : kScopes) {
    if (times_[scope].id() != ids[scope]) forget(scope, ids[scope]);
    peers_.forget_times(scope);  // one that gave it may no longer be a member
  }
  disproved_floors_.clear();
  next_round_ = ticks();
}

void Timekeeper::set_frame(Frame frame) {
  if (frame.anchors != frame_.anchors) next_round_ = ticks();
  frame_ = std::move(frame);
  if (frame_.era.id > era_.id) forget_all();
}

// Before an era's first frame, and while none can be made, only the probes know of a change.
const std::vector<ServerId>& Timekeeper::anchors() const {
  return ticks() < probed_until_ ? probed_anchors_ : frame_.anchors;
}

void Timekeeper::on_timer(Mail& out) {
  if (ticks() < next_round_) return;
  if (!roster_) {
    next_round_ = ticks() + 1s;
    return;
  }
  const Duration period = settings().frame_period;
  if (ticks() - began_ >= period) hasty_starts_ = 0;
  peers_.prune(frame_, ticks());
  const bool lacking = searching();
  const Polls::Needs needs{.links = has(anchors(), self_.id()),
                           .far_time = lacking || times_.cluster().home_is_stale(ticks()),
                           .sources = lacking || peers_.sources(site_, ticks() - 3 * period) < 2,
                           .any_source = lacks_time(Scope::cluster) && frame_.era.id != 0};
  for (const ServerId server : polls_.targets(anchors(), topology_, needs)) {
    const Poll poll{random_() | 1};
    polls_.sent(poll.nonce, server, ticks());
    out.letters.push_back({server, poll});
  }
  take_handbacks();
  // Jitter keeps a server's polls from meeting an anchor at the same busy moment every time.
  next_round_ = ticks() + period * static_cast<int64_t>(90 + random_.below(21)) / 100;
}

void Timekeeper::on_message(ServerId from, const Poll& poll, LocalTime received, Mail& out) {
  if (wall_step_.unheard(ticks())) return;
  const SiteId site = topology_.site_of(from);
  const PerScope<ScopeId> theirs = topology_.scopes_of(site);
  PollReply reply{poll.nonce, oscillator_, received, ticks(), era_};
  for (const Scope scope : kScopes) {
    const OwnTime& time = times_[scope];
    const auto given = site == site_ ? time.local(ticks()) : time.served(ticks());
    if (!given || (scope != Scope::cluster && theirs[scope] != time.id())) continue;
    reply.answers.push_back({scope, time.id(), answer(*given, received, ticks(), rates_),
                             time.parts(given->span.half_width())});
  }
  out.letters.push_back({from, std::move(reply)});
}

void Timekeeper::on_message(ServerId from, const PollReply& reply, LocalTime received, Mail& out) {
  const SiteId site = topology_.site_of(from);
  const auto exchange = polls_.on_reply(from, reply, received);
  if (site == 0 || !exchange) return;
  const bool has_time = !reply.answers.empty() && reply.era.id >= frame_.era.id && enter(reply.era);
  const Rates rates = era_.id != 0 ? rates_ : Rates{settings().oscillator_ppm, settings().slew_ppm};
  // A jump in the middle of an exchange can make it contradict itself.
  if (exchange->contradicts(*exchange, rates)) return;
  Peers::Peer& peer = peers_.add(from, site, *exchange, rates);
  peer.crosses = false;
  for (const PeerAnswer& given : reply.answers) {
    if (!has_time || given.id != times_[given.scope].id()) continue;
    const Estimate news =
        learn(given.answer, exchange->out.sent, received, floor_to(site, *exchange, out), rates_);
    if (news.span.crossed()) continue;
    auto& best = peer.times[given.scope];
    best = narrowed(best.value_or(news), news, rates_);
    if (best->span.crossed()) best = news;
    const auto own = times_[given.scope].served(received);
    peer.crosses |= own && intersect(own->span, news.span).crossed();
    learn_from(site, given);
  }
  if (wall_just_stepped()) {
    const auto elsewhere =
        peers_.borne_out(site, Scope::cluster, topology_.sources_needed(site), ticks(), rates_);
    if (elsewhere && lost_time(elsewhere->span, ticks(), out)) return;
  }
  if (peers_.outvote(site_, topology_, ticks()))
    start_afresh("other servers prove that these clocks jumped or ran wild", out);
}

Duration Timekeeper::floor_to(SiteId site, const Link& exchange, Mail& out) {
  if (site == site_ || has(disproved_floors_, site)) return 0ns;
  const Duration floor = topology_.floor(site_, site);
  if (!exchange.beats(floor, rates_)) return floor;
  disproved_floors_.push_back(site);
  for (const Scope scope : kScopes) peers_.forget_times(scope);
  out.alarm("a round trip to another site was shorter than its floor allows; correct the floor");
  return 0ns;
}

// The one exception to outvoting. A server that has searched in vain for the cluster's time takes
// the outer edges of all who have it, even if that is one server. Other scopes restart from the
// cluster's.
std::optional<Estimate> Timekeeper::last_resort() {
  const auto offer = peers_.outer_edges(era_.refuse, ticks(), rates_);
  if (!offer || readable(Scope::cluster)) return std::nullopt;
  if (ticks() - std::exchange(last_offer_, ticks()) > kLately) offered_since_ = ticks();
  return ticks() - offered_since_ >= kLoneSourceAfter ? offer : std::nullopt;
}

void Timekeeper::learn_from(SiteId site, const PeerAnswer& given) {
  OwnTime& time = times_[given.scope];
  auto agreed =
      peers_.borne_out(site, given.scope, topology_.sources_needed(site), ticks(), rates_);
  if (given.scope == Scope::cluster && (!agreed || agreed->span.half_width() > era_.refuse)) {
    if (const auto lone = last_resort()) agreed = lone;
  }
  if (!agreed || agreed->span.crossed()) return;
  if (site == site_) {
    time.learn(Provenance::home, *agreed, given.parts);
  } else {
    time.learn(Provenance::away, *agreed, {.geography = kLargestDuration});
  }
}

void Timekeeper::on_message(ServerId from, const Probe& probe, LocalTime received, Mail& out) {
  if (!roster_ || wall_step_.unheard(ticks())) return;
  on_message(from, probe.pins, received, out);
  if (probe.anchors != anchors()) next_round_ = ticks();
  probed_anchors_ = probe.anchors;
  probed_until_ = ticks() + 4 * settings().takeover_after;
  Report report{.site = site_,
                .anchor = self_.id(),
                .at = {oscillator_, ticks()},
                .links = peers_.links(anchors(), frame_),
                .wall = ClusterTime{std::clamp(now_.wall, 0ns, kLargestDuration / 3 * 2)}};
  for (const Scope scope : kScopes) report.times[scope] = times_[scope].reported(ticks());
  const uint8_t shaken = ticks() >= shaken_until_ ? 0 : ticks() - began_ < kLately ? 2 : 1;
  out.letters.push_back({from, ProbeReply{probe.nonce, shaken, era_, std::move(report)}});
}

void Timekeeper::on_message(ServerId /*from*/, const Pins& pins, LocalTime /*received*/,
                            Mail& out) {
  for (const Pin& pin : pins.pins) {
    if (!roster_ || pin.at.oscillator != oscillator_ || !enter(pin.era)) continue;
    OwnTime& time = times_[pin.scope];
    if (pin.id == time.id() && !time.pin(pin, ticks(), settings().frame_period))
      out.alarm("a committed pin crossed this server's span");
  }
}

void Timekeeper::on_handback(const Handback& handback, Mail& out) {
  if (handback.era == era_ && handback.received.oscillator == now_.instant.oscillator &&
      plausible(handback.times.cluster().span) &&
      lost_time(handback.times.cluster().span, handback.received.ticks, out))
    return;
  if (wants_handback()) handbacks_.add(handback, now_.instant, began_);
}

void Timekeeper::take_handbacks() {
  const auto own = readable(Scope::cluster);
  // Until an anchor has its first pin, it may be out of its hosts' reach as well.
  if (has(anchors(), self_.id()) && !frame_.has_row_on(oscillator_)) searching_since_ = ticks();
  parted_ &= !own || own->half_width() >
                         kPromisedHalfWidth + frame_.reserve(Scope::cluster, kClusterScope, site_);
  Handbacks::Known known{&frame_, backing_, site_, {}, {}, era_, parted_, {}, searching()};
  for (const Scope scope : kScopes) {
    known.scopes[scope] = times_[scope].id();
    known.spans[scope] = readable(scope);
    known.peers[scope] = better_nearby(scope);
  }
  needs_second_ = known.peers != decltype(known.peers){};
  if (!wants_handback()) {
    handbacks_ = {};
    return;
  }
  const auto agreed = handbacks_.take(ticks(), known);
  if (!agreed || !enter(agreed->era)) return;
  for (const Scope scope : kScopes) {
    if (const auto& estimate = agreed->estimates[scope])
      times_[scope].learn(Provenance::hosts, *estimate, {});
  }
}

std::optional<Span> Timekeeper::readable(Scope scope) const {
  const auto served = times_[scope].served(ticks());
  if (!served || served->span.half_width() > era_.refuse) return std::nullopt;
  return served->span;
}

// True with no readable span, with one that a parting made wide, or for a while on a new oscillator
// with a needlessly wide one.
bool Timekeeper::lacks_time(Scope scope) const {
  const ScopeId id = times_[scope].id();
  if (scope != Scope::cluster && id == 0) return false;
  const auto span = readable(scope);
  if (!span || parted_) return true;
  const Duration usual = frame_.reserve(scope, id, site_);
  const Duration excess = span->half_width() - usual;
  const Duration age = ticks() - searching_since_;
  return (age < kSearchFor && excess > kNeedlessWidth) || (age < kFirstVoteBy && excess > usual);
}

bool Timekeeper::searching() const {
  return std::ranges::any_of(kScopes, [&](Scope scope) { return lacks_time(scope); });
}

// What one peer of this site says, if that is much narrower than what two bear out.
std::optional<Estimate> Timekeeper::better_nearby(Scope scope) const {
  const auto peer = peers_.borne_out(site_, scope, 1, ticks(), rates_);
  if (!peer || peer->span.crossed()) return std::nullopt;
  const auto own = readable(scope);
  const bool better = !own || own->half_width() > 2 * (peer->span.half_width() + kReadMargin);
  return better ? peer : std::nullopt;
}

bool Timekeeper::wants_handback() const {
  return ticks() - began_ >= kHandbackFrom && (needs_second_ || searching());
}

void Timekeeper::describe(Service& service) const {
  service.server = self_.id();
  service.site = site_;
  service.era = era_;
  service.oscillator = now_.instant.oscillator;
  service.salt = oscillator_;
  for (const Scope scope : kScopes) {
    const OwnTime& time = times_[scope];
    const auto served = time.served(ticks());
    service.times[scope] = {time.id(), served,
                            time.parts(served ? served->span.half_width() : 0ns)};
  }
  if (service.anchors != frame_.anchors) service.anchors = frame_.anchors;
  service.accompanied = peers_.sources(site_, ticks() - kLately) > 0;
  service.wants_handback = wants_handback();
}

void Timekeeper::describe(ServerStatus& status, LocalTime now) const {
  status.era = era_;
  for (const Scope scope : kScopes) {
    const auto served = times_[scope].served(now);
    if (!served) continue;
    const WidthParts parts = times_[scope].parts(served->span.half_width());
    if (scope == Scope::cluster) {
      status.span = served->span;
      status.parts = parts;
    } else {
      status.scopes.push_back({scope, times_[scope].id(), served->span, parts});
    }
  }
  const bool is_anchor = has(anchors(), self_.id());
  for (const ServerId anchor : frame_.anchors) {
    const SiteId site = topology_.site_of(anchor);
    if (site == 0) continue;
    status.anchors.push_back({site, anchor});
    const Link* link = peers_.link_to(anchor);
    if (is_anchor && site != site_ && link &&
        std::ranges::count(status.distances, site, &SiteDistance::site) == 0) {
      status.distances.push_back({site, link->round_trip(rates_)});
    }
  }
  status.unmasked = peers_.sources(site_, ticks() - kLately) < 2;
  status.clock_faults = clock_faults_;
}

}  // namespace sc
