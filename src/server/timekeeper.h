#pragma once

// Keeps one server's time in each of its scopes: polls anchors, answers polls, and reports to the
// steerer while it is an anchor. Times here are on the node's own counter.
//
// If its oscillator is sound, all that it serves and reports is true. It makes no allowance for
// being the liar itself: whoever asks it must outvote that.

#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "server/handbacks.h"
#include "server/messages.h"
#include "server/now.h"
#include "server/own_time.h"
#include "server/peers.h"
#include "server/polls.h"
#include "sync/wall_step.h"
#include "wire/datagram.h"

namespace sc {

class Timekeeper {
 public:
  // `saved` is what `save` gave the last process on this boot, or empty.
  Timekeeper(Member self, ByteView saved, uint64_t seed, const Now& now);

  // Before each event.
  void advance(const Now& now, Mail& out);
  void on_parting(const Parting& parting);
  // Drops the time and its era, which came from frames that the cluster never had.
  void disown();
  void set_roster(std::shared_ptr<const Roster> roster);
  // The newest frame, committed or not. It says whom to poll, and gives no time.
  void set_frame(Frame frame);
  void set_backing(const Handbacks::Backing& backing) { backing_ = backing; }

  void on_message(ServerId from, const Poll& poll, LocalTime received, Mail& out);
  void on_message(ServerId from, const PollReply& reply, LocalTime received, Mail& out);
  void on_message(ServerId from, const Probe& probe, LocalTime received, Mail& out);
  void on_message(ServerId from, const Pins& pins, LocalTime received, Mail& out);
  void on_departure(const Departure& departure) { polls_.on_departure(departure); }
  void on_handback(const Handback& handback, Mail& out);
  void on_timer(Mail& out);
  LocalTime next_timer() const { return next_round_; }

  void describe(Service& service) const;
  void describe(ServerStatus& status, LocalTime now) const;
  Bytes save() const;
  OscillatorId oscillator() const { return oscillator_; }
  bool wall_just_stepped() const { return wall_step_.recent(ticks()); }

 private:
  LocalTime ticks() const { return now_.instant.ticks; }
  const Settings& settings() const { return roster_->settings; }
  const std::vector<ServerId>& anchors() const;
  void forget(Scope scope, ScopeId id);
  void forget_all();
  bool enter(const Era& era);
  void begin_oscillator(bool shaken);
  void start_afresh(std::string_view why, Mail& out);
  bool lost_time(const Span& elsewhere, LocalTime at, Mail& out);
  Duration floor_to(SiteId site, const Link& exchange, Mail& out);
  std::optional<Estimate> last_resort();
  void learn_from(SiteId site, const PeerAnswer& given);
  void take_handbacks();
  std::optional<Span> readable(Scope scope) const;
  bool lacks_time(Scope scope) const;
  bool searching() const;
  std::optional<Estimate> better_nearby(Scope scope) const;
  bool wants_handback() const;

  Member self_;
  SiteId site_;
  Random random_;
  Now now_;
  std::shared_ptr<const Roster> roster_;
  Topology topology_;
  Frame frame_;
  Handbacks::Backing backing_;
  std::vector<ServerId> probed_anchors_;  // the newest probe's, which count until
  LocalTime probed_until_ = LocalTime::min();

  Era era_;
  Rates rates_;
  PerScope<OwnTime> times_;
  // These are tied to one oscillator.
  OscillatorId oscillator_ = 0;  // the id that peers know
  LocalTime began_;
  LocalTime searching_since_;  // then, or when it last waited for its first pin
  LocalTime shaken_until_;
  bool parted_ = false;        // and the span has been unhealthily wide ever since
  bool needs_second_ = false;  // to bear out a peer with a much narrower span
  WallStep wall_step_;
  Peers peers_;
  LocalTime offered_since_;  // these two bound a stretch in which only a last resort was to be had
  LocalTime last_offer_;
  Polls polls_;
  Handbacks handbacks_;

  LocalTime next_round_;
  std::vector<SiteId> disproved_floors_;
  uint64_t clock_faults_ = 0;
  uint64_t hasty_starts_ = 0;  // oscillators begun since one lasted a round
};

}  // namespace sc
