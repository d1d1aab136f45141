#pragma once

// One term of a site's or a region's steerer, as far as it is policy: which voters it calls, and
// how long it stays in office. Times here are on the quorum's timeline.

#include <map>
#include <optional>
#include <vector>

#include "protocol/quorum/context.h"
#include "protocol/server/claimant.h"
#include "protocol/steering/messages.h"

namespace sc {

// Between the calls of a voter that its steerer can do without.
inline Duration standby_period(const Settings& settings) { return 2 * settings.takeover_after; }

class Tenure {
 public:
  struct Call {
    ServerId voter = 0;
    bool standby = false;  // as in Claim
  };
  struct Answer {
    Duration took{};  // lost packets included
    bool standby = false;
  };

  // The claimant must outlive this.
  Tenure(ServerId self, uint32_t rank, const Claimant& claimant, LocalTime now);

  // Before each step.
  void advance(const Settings& settings, LocalTime now);
  void on_joined(ServerId voter, LocalTime now);
  // Nothing unless a call was open.
  std::optional<Answer> on_claimed(ServerId voter, const Claimed& claimed, LocalTime now);
  void on_round(const std::vector<ProbeReply>& replies, const Topology& topology);
  // Names a successor in the claims from now on, if `better` is a server. The term goes on until
  // that one takes over, so a lost claim costs nothing.
  void hand_over(ServerId better, const Topology& topology);
  // Those to send a claim or a join now.
  std::vector<Call> call(bool everyone);

  const Claimant::Voters& voters() const { return voters_; }
  // Those that have given a token, and still answer.
  Claimant::Voters present() const;
  // Whether no answer of its is later than `within`, beyond its round trip.
  bool responsive(ServerId server, Duration within, LocalTime now) const;
  ServerId successor() const { return successor_; }
  const Bid& bid() const { return bid_; }
  // Whether another term would do better. The newest probes left at `probed_at`.
  bool over(LocalTime probed_at) const;

 private:
  struct Contact {
    bool heard = false;
    bool claimed = false;    // it has answered a claim with its present token
    bool has_frame = false;  // and has accepted a frame
    Duration round_trip{};
    std::optional<LocalTime> unanswered_since;
    LocalTime called;
    bool standby = false;                           // as it was told then
    LocalTime unreliable_until = LocalTime::min();  // since it has lately not been present
  };

  const Claimant* claimant_;
  Bid bid_;
  Claimant::Voters voters_;  // in the order in which they are relied on
  std::map<ServerId, Contact> contacts_;
  quorum::Timing timing_{};
  Duration standby_period_{};
  LocalTime now_;
  LocalTime began_;
  std::optional<LocalTime> backed_at_;
  ServerId successor_ = 0;
  std::optional<LocalTime> deaf_since_;  // too few reports have come, though their senders run
};

}  // namespace sc
