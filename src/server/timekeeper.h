#pragma once

// Keeps one server's time: polls its anchor and peers, answers their polls, and reports to the
// steerer while it is an anchor. Times here are on the node's own counter.

#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "server/callers.h"
#include "server/contacts.h"
#include "server/gauge.h"
#include "server/handbacks.h"
#include "server/messages.h"
#include "server/neighbours.h"
#include "server/now.h"
#include "server/own_time.h"
#include "server/polls.h"
#include "server/probes.h"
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
  // The newest frame, committed or not. It only says whom to poll.
  void set_frame(Frame frame);
  void set_backing(const Handbacks::Backing& backing) { backing_ = backing; }

  void on_message(ServerId from, const Poll& poll, LocalTime received, Mail& out);
  void on_message(ServerId from, const PollReply& reply, LocalTime received, Mail& out);
  void on_message(ServerId from, const Probe& probe, LocalTime received, Mail& out);
  void on_message(ServerId from, const Pin& pin, LocalTime received, Mail& out);
  void on_departure(const Departure& departure) { polls_.on_departure(departure); }
  void on_handback(const Handback& handback);
  void on_timer(Mail& out);
  LocalTime next_timer() const { return next_round_; }

  void describe(Service& service) const;
  void describe(ServerStatus& status, LocalTime now) const;
  Bytes save() const;
  OscillatorId oscillator() const { return state_.oscillator; }

 private:
  // All that is tied to one oscillator, and outlives the process.
  struct State {
    OscillatorId hardware = 0;    // the id that the clocks' guard gives it
    OscillatorId oscillator = 0;  // the id that peers know, which also changes when they outvote it
    LocalTime began;
    LocalTime shaken_until;
    OwnTime time;
    Contacts contacts;
    Gauge gauge;
    bool parted = false;  // and the span has been unhealthily wide ever since

    void fields(auto& visit) {
      visit(hardware, oscillator, began, shaken_until, time, contacts, gauge, parted);
    }
  };

  LocalTime ticks() const { return now_.instant.ticks; }
  const Settings& settings() const { return roster_->settings; }
  void begin_oscillator(bool shaken);
  void start_afresh(std::string_view why, Mail& out);
  void judge_own_clock(Mail& out);
  void poll_round(Mail& out);
  bool deserted() const;
  Unseen unseen() const;
  void use(const Exchange& exchange, const PollReply& latest, Mail& out);
  void learn_from(const Exchange& exchange, const PollReply& latest, Duration blind, Mail& out);
  Duration floor_to(const Link& exchange, Mail& out);
  void take_handbacks();
  void report_if_vouched(Mail& out);
  bool lacks_time() const;
  bool wants_handback() const;

  Member self_;
  ServerId id_;
  SiteId site_;
  Random random_;
  Now now_;
  State state_;
  std::shared_ptr<const Roster> roster_;
  Frame frame_;
  Neighbours neighbours_;
  Handbacks handbacks_;
  Handbacks::Backing backing_;
  Polls polls_;
  Callers callers_;
  Probes probes_;

  LocalTime last_round_;
  LocalTime round_before_;
  LocalTime next_round_;
  Unseen unseen_;
  ServerId crossed_with_ = 0;
  std::vector<SiteId> disproved_floors_;
  uint64_t clock_faults_ = 0;
  uint64_t hasty_starts_ = 0;  // oscillators begun since one lasted a round
};

}  // namespace sc
