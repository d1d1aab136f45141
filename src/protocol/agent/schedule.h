#pragma once

// When a host asks. It reads no clock and draws no numbers, and nothing else sets the next round.
//
// Each round ends in a phase, and each phase has one rule for the gap to the next. Two limits hold
// in all of them: no gap is longer than kLongestSilence, and no fault multiplies the traffic. So
// requests that go unanswered or exceed a pace are paid for by waiting, except for retries that
// raise the servers' mark and thereby put off other hosts' retries.
//
// The hop is all of the half-width that the servers' pins don't account for.

#include "common/time/oscillator.h"
#include "protocol/sync/messages.h"

namespace sc {

enum class Phase : uint8_t {
  cold,       // it has no span, and replies are missing
  vetting,    // seeds outside the roster have yet to answer
  waiting,    // servers replied, but too few of them gave time
  warming,    // its first span is held back
  steady,     // it got time
  probation,  // it got time, but its own clocks have lately jumped
  silent,     // replies are missing, and could still keep the promised width
  lost,       // nobody replied, and it is past that width
};

// How a round ended.
struct Round {
  Phase phase = Phase::cold;
  int requests = 0;
  bool missed = false;  // some of those were in vain
  Duration hop{};       // of the span that the host now holds
};

// What a host knows of the servers in use, and of the way to them.
struct Conditions {
  Duration poll{};
  Duration pace{};  // the period that they ask for; 0 if they have room
  // The hop at the end of a round above which the next comes early. Servers give a site's hosts the
  // same, so that requests go to the widest. 0: the host goes by the mean of its own.
  Duration mark{};
  // Servers put the mark at the median of the hops that this host's rounds, among others, end with.
  bool moves_mark = false;
  Duration drift{};  // of a span, over one period
  Duration least_hop{};
  Duration luck{};        // how much shorter than usual a lucky round trip is
  Duration round_trip{};  // the usual one; if unpaced, with the waits for the host's own processor
  Duration timeout{};

  Duration period() const { return std::min(std::max(poll, pace), kLongestSilence); }
  // Whether luck does more for an edge than being new does.
  bool jittery() const { return luck > 2 * drift; }
};

class Schedule {
 public:
  // The first round is due at once.
  explicit Schedule(LocalTime now) : began_(now), served_(now), next_(now), paid_until_(now - 1h) {}

  LocalTime began() const { return began_; }
  // While a round is `open`, the next begins only if it must.
  LocalTime next(bool open) const;

  // `draw` is uniform in [0, 1).
  void begin(LocalTime now, double draw);
  // Again for each reply that comes after the round's end.
  void end(const Round& round, Conditions conditions, LocalTime now);
  // The next round begins by then, however this one ends.
  void hurry(LocalTime by) { due_by_ = std::min(due_by_, by); }
  // The host's clocks have jumped. If they do so again and again, one round a period comes of it.
  void on_jump(LocalTime now, Duration period);
  // Its counter is another, so no earlier reading means anything.
  void on_new_counter(LocalTime now);

  // As this round began: the time since the last that had a reply. Servers count hosts by it.
  Duration waited() const { return waited_; }
  // The hop that the last round ended with; 0 if it gave no time.
  Duration last_hop() const { return last_.hop; }
  // The hop that the host lets its span grow to.
  Duration tolerated_hop(const Conditions& conditions) const;

 private:
  LocalTime debt(const Conditions& conditions) const;
  Duration wanted_gap(const Conditions& conditions) const;
  Duration rest(const Conditions& conditions) const;
  bool met_a_long_queue(const Conditions& conditions) const;
  bool hurries(const Conditions& conditions) const;
  Duration steady_gap(const Conditions& conditions) const;

  Round last_{Phase::vetting};
  LocalTime began_;
  LocalTime served_;  // the start of the last round with a reply
  LocalTime next_;
  LocalTime due_by_ = kNever;
  LocalTime jumped_{-kLargestTicks};    // when a jump last brought a round forward
  LocalTime paid_until_;                // for the rounds before this one
  LocalTime owed_until_ = paid_until_;  // and with it
  Duration waited_{};
  Duration usual_hop_{};
  Duration best_hop_{};                     // of late
  Duration pace_{};                         // as this round ended
  Duration period_ = Settings{}.host_poll;  // likewise
  Duration earlier_period_{};               // as the round before ended
  float draw_ = 0;
  bool retrying_ = false;  // this round calls for another within half a period
  uint8_t retries_ = 0;    // so did as many in a row before it
  uint8_t streak_ = 0;     // earlier rounds in a row that ended as the one before this
  Phase before_ = Phase::vetting;
  bool in_step_ = true;  // with other hosts, perhaps
};

}  // namespace sc
