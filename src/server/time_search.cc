#include "server/time_search.h"

#include <algorithm>
#include <utility>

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

// What one peer of this site says, if that is much narrower than what two bear out.
std::optional<Estimate> better_nearby(Scope scope, const TimeState& state, LocalTime now) {
  const auto peer = state.peers.borne_out(state.site, scope, 1, now, state.rates);
  if (!peer || peer->span.crossed()) return std::nullopt;
  const auto own = state.readable(scope, now);
  const bool better = !own || own->half_width() > 2 * (peer->span.half_width() + kReadMargin);
  return better ? peer : std::nullopt;
}

}  // namespace

// True with no readable span, with one that a parting made wide, or for a while on a new oscillator
// with a needlessly wide one.
bool TimeSearch::lacks_time(Scope scope, const TimeState& state, LocalTime now) const {
  const ScopeId id = state.times[scope].id();
  if (scope != Scope::cluster && id == 0) return false;
  const auto span = state.readable(scope, now);
  if (!span || parted_) return true;
  const Duration usual = state.frame.reserve(scope, id, state.site);
  const Duration excess = span->half_width() - usual;
  const Duration age = now - since_;
  return (age < kSearchFor && excess > kNeedlessWidth) || (age < kFirstVoteBy && excess > usual);
}

bool TimeSearch::searching(const TimeState& state, LocalTime now) const {
  return std::ranges::any_of(kScopes, [&](Scope scope) { return lacks_time(scope, state, now); });
}

bool TimeSearch::wants_handback(const TimeState& state, LocalTime now) const {
  return now - began_ >= kHandbackFrom && (needs_second_ || searching(state, now));
}

void TimeSearch::count_votes(TimeState& state, const Handbacks::Backing& backing, bool awaits_pin,
                             LocalTime now) {
  if (awaits_pin && !answered_) since_ = now;  // it may be out of its hosts' reach as well
  const auto own = state.readable(Scope::cluster, now);
  parted_ &= !own ||
             own->half_width() > kPromisedHalfWidth +
                                     state.frame.reserve(Scope::cluster, kClusterScope, state.site);
  Handbacks::Known known{&state.frame, backing, state.site,           {}, {}, state.era,
                         parted_,      {},      searching(state, now)};
  for (const Scope scope : kScopes) {
    known.scopes[scope] = state.times[scope].id();
    known.spans[scope] = state.readable(scope, now);
    known.peers[scope] = better_nearby(scope, state, now);
  }
  needs_second_ = known.peers != decltype(known.peers){};
  if (!wants_handback(state, now)) handbacks_ = {};
  const auto agreed = handbacks_.take(now, known);
  if (!agreed || !state.enter(agreed->era)) return;
  answered_ = true;
  for (const Scope scope : kScopes) {
    if (const auto& estimate = agreed->estimates[scope])
      state.times[scope].learn(Provenance::hosts, *estimate, {});
  }
}

std::optional<Estimate> TimeSearch::last_resort(const TimeState& state, LocalTime now) {
  const auto offer = state.peers.outer_edges(state.era.refuse, now, state.rates);
  if (!offer || state.readable(Scope::cluster, now)) return std::nullopt;
  if (now - std::exchange(last_offer_, now) > Peers::kLately) offered_since_ = now;
  return now - offered_since_ >= kLoneSourceAfter ? offer : std::nullopt;
}

}  // namespace sc
