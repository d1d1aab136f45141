#pragma once

// Holds the host's span, and decides what a round's answers may do to it. All that the host's
// safety rests on is here; whom to ask, and when, can affect only the width.

#include <optional>
#include <span>
#include <utility>

#include "agent/agent.h"
#include "agent/pool.h"
#include "time/oscillator.h"

namespace sc {

// What a round's answers amount to so far.
enum class Tally : uint8_t {
  too_few,
  disputed,  // the only one contradicts the host, and a second could tell who is wrong
  split,     // they contradict each other, and one more could settle it
  suspect,   // used, but a clock seems to have moved; one more could tell whose
  agreed,
};

class Keeper {
 public:
  const Era& era() const { return era_; }
  const Rates& rates() const { return rates_; }
  const std::optional<Estimate>& held() const { return held_; }  // without the margin
  // What to hand back to a server. One of the host's own site gets the span as it was before other
  // sites' servers narrowed it: its old basis lets a site that rebooted regain its width at once.
  const std::optional<Estimate>& handback(bool own_site) const {
    return own_site && from_home_ ? from_home_ : held_;
  }
  const Doubt& doubt() const { return doubt_; }
  PerScope<HostWidth> width() const;
  PerScope<HeldTime> times() const;
  void set_scopes(const PerScope<ScopeId>& ids);
  // Takes the other scopes' time from the round's samples, of which there must be `fewest`.
  void take_scopes(const Pool& pool, size_t fewest);
  bool jumped() const { return jumped_; }  // in this round
  // How much narrower the last tally would have left the span, had it trusted the best edges.
  Duration regret() const { return regret_; }

  void resume(const Era& era, const PerScope<HeldTime>& left);
  // Drops the span, since eras are never intersected.
  void enter(const Era& era);
  // The counter was replaced. The span goes with it, unless `parting` bridges the two.
  void change_oscillator(const Parting* parting);
  // The counter ran backward, which the next answers can only confirm.
  void distrust_counter(Duration by, AgentCounts& counts);
  void begin_round();
  // Before using other sites' servers, and after using the host's own.
  void leave_home() {
    if (!std::exchange(away_, true)) from_home_ = held_;
  }
  void come_home();

  // Takes a reply that gives time in this era as the source's sample.
  void sample(Source& source, const HostReply& reply, LocalTime received, const Pool& pool) const;
  // Uses the round's fresh samples if two or more agree, and marks any that is outvoted.
  Tally tally(std::span<Source> sources, AgentCounts& counts);
  // Whether a sample says that either its server's clocks or the host's have jumped.
  bool disputes(const Source& source) const;
  // Uses one sample, with nothing to outvote it. False if it contradicts the span.
  bool take_unmasked(const Source& source, AgentCounts& counts);
  // No more answers will come to end a split. False if the span had to go.
  bool break_tie(std::span<Source> sources, AgentCounts& counts);
  // Some assumption is wrong, and nobody can tell which.
  void give_up(AgentCounts& counts);

 private:
  // `prompt_half_width` is what `news` would have had, had no packet been late.
  void take(const Estimate& news, const Source& typical, Duration prompt_half_width);
  Estimate combined(const Estimate& held, const Estimate& news, Duration prompt_half_width);
  void drop();
  void judge_own_clock(const Estimate& news, Duration prompt_half_width, Duration jitter,
                       std::optional<LocalTime> shifted_since, AgentCounts& counts);
  void report_jump(Duration jump, AgentCounts& counts);

  Era era_;
  Rates rates_;
  std::optional<Estimate> held_;
  std::optional<Estimate> from_home_;
  PerScope<HeldTime> scopes_;  // but for the cluster's
  PerScope<HostWidth> scope_widths_;
  PackedParts server_parts_;  // these two add up to the half-width when it last narrowed
  Duration hop_{};
  Duration regret_{};
  ClusterTime confirmed_;  // before this, the host's clocks were sound as far as servers can tell
  LocalTime synced_{-kLargestTicks};  // the last time before this round
  Doubt doubt_;
  std::optional<Duration> first_offset_;  // of the span from this round's first tally
  uint8_t probation_ =
      0;              // rounds in which the span yields to any news, since its clock was caught
  uint8_t wary_ = 0;  // rounds in which it slides toward the news
  bool away_ = false;
  bool doubt_open_ = false;  // its end is known only once there is a span again
  bool jumped_ = false;      // in this round
};

}  // namespace sc
