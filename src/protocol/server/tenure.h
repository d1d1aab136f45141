#pragma once

// One term of a site's or a region's steerer, as far as it is policy: which voters it calls, and
// how long it stays in office. Times here are on the quorum's timeline.

#include <map>
#include <optional>
#include <vector>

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
  void on_joined(ServerId voter) { contacts_[voter] = {.heard = true}; }
  // Nothing unless a call was open.
  std::optional<Answer> on_claimed(ServerId voter, LocalTime now);
  void on_round(const std::vector<ProbeReply>& replies, const Topology& topology);
  // Those to send a claim or a join now.
  std::vector<Call> call(bool everyone);

  const Claimant::Voters& voters() const { return voters_; }
  // Those that have given a token, and still answer.
  Claimant::Voters present() const;
  bool responsive(ServerId server, Duration within, LocalTime now) const;
  const Bid& bid() const { return bid_; }
  // Whether another term would do better. The newest probes left at `probed_at`.
  bool over(LocalTime probed_at) const;

 private:
  struct Contact {
    bool heard = false;
    std::optional<LocalTime> unanswered_since;
    LocalTime called;
    bool standby = false;  // as it was told then
  };

  const Claimant* claimant_;
  Bid bid_;
  Claimant::Voters voters_;  // in the order in which they are relied on
  std::map<ServerId, Contact> contacts_;
  Duration takeover_{};
  Duration standby_period_{};
  LocalTime now_;
  LocalTime backed_at_;                  // or the term's start
  std::optional<LocalTime> deaf_since_;  // too few reports have come, though their senders run
};

}  // namespace sc
