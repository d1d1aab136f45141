#pragma once

// Gets the time back for a server that has lost it, where two peers of one site can't give it.
//
// The only other source is a vote of the hosts. That also settles which of a site's only two
// servers is wrong, since neither can outvote the other.

#include "protocol/recovery/handbacks.h"
#include "protocol/recovery/hosts_ahead.h"
#include "protocol/recovery/lease_vote.h"
#include "protocol/server/time_state.h"

namespace sc {

// Lives as long as one oscillator.
class TimeSearch {
 public:
  // `parted`: a jump of one of the server's clocks has made its spans wide.
  TimeSearch(LocalTime began, bool parted)
      : began_(began), since_(began), parted_{{parted, parted, parted}} {}

  bool lacks_time(Scope scope, const TimeState& state, LocalTime now) const;
  bool searching(const TimeState& state, LocalTime now) const;
  bool wants_handback(const TimeState& state, LocalTime now) const;
  bool parted() const { return parted_.cluster(); }

  void add(const Handback& handback, const TimeState& state, const Instant& now) {
    handbacks_.add(handback, now, began_, state.own_scopes);
    lease_vote_.add(handback, now, began_);
    ahead_.add(handback, now, began_);
  }
  // The first is for the next oscillator's second, if this one ends by covering a step.
  HostsAhead before_covering(const TimeState& state, const Topology& topology, LocalTime now) const;
  void after_covering(HostsAhead ahead) { ahead_ = std::move(ahead); }
  void add_peer(Scope scope, const Era& era, const Estimate& time, bool near) {
    ahead_.add_peer(scope, era, time, near);
  }
  void add_exchange(ServerId peer, const Link& exchange, const Rates& rates) {
    ahead_.add_exchange(peer, exchange, rates);
  }
  // The time since any server last took its first span from a vote, while a host's span from before
  // that may still be readable. Servers pass this on, since their own spans then rest on that vote.
  std::optional<Duration> voted_ago(const TimeState& state, LocalTime now) const;
  void note_vote(LocalTime at) { voted_ = std::max(voted_, std::optional{at}); }
  // As in Service. It shrinks as fast as the time may slew, and so as a host's dissent does.
  std::optional<Duration> blind_spot(const TimeState& state, LocalTime now) const;
  void note_blind_spot(std::optional<Duration> size, const TimeState& state, LocalTime at);
  PerScope<Challenge> challenges(LocalTime now) const;
  void on_pause(Duration length, LocalTime now) {
    handbacks_.on_pause(length, now);
    lease_vote_.on_pause(length, now);
    ahead_.on_pause(length, now);
  }
  // Once a round. `awaits_pin`: it is an anchor, and has yet to be pinned. False if the hosts show
  // that its own time is wrong.
  [[nodiscard]] bool count_votes(TimeState& state, const PerScope<Handbacks::Backing>& backing,
                                 Handbacks::Electorate electorate, bool awaits_pin, LocalTime now);
  const std::vector<HostGroup>& sampled() const { return handbacks_.sampled(); }

 private:
  bool fits(Handbacks::Agreed& agreed, bool disputed, TimeState& state, LocalTime now) const;
  void take_leases(const Handbacks::Known& known, const PerScope<bool>& lacked, bool was_contested,
                   TimeState& state, LocalTime now);
  void take(const Handbacks::Agreed& agreed, bool was_contested, TimeState& state, LocalTime now);
  void note_contest(const Handbacks::Agreed& agreed, Scope scope, const TimeState& state,
                    LocalTime now);

  LocalTime began_;
  LocalTime since_;        // the search's time counts from here
  PerScope<bool> parted_;  // until the span is healthy again
  bool answered_ = false;  // a vote of the hosts has given a span
  std::optional<LocalTime> voted_;
  std::optional<std::pair<Duration, LocalTime>> blind_spot_;  // and when it was so large
  Handbacks handbacks_;
  LeaseVote lease_vote_;
  HostsAhead ahead_;
  PerScope<std::optional<Challenge>> contests_;  // that votes have left
  PerScope<bool> dissent_;                       // in any of them; see Handbacks::Agreed
};

}  // namespace sc
