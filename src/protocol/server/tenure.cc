#include "protocol/server/tenure.h"

#include <algorithm>
#include <utility>

#include "common/base/vectors.h"
#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

// A voter that has been absent is relied on last for so long.
constexpr Duration kUnreliableFor = 10s;

}  // namespace

Tenure::Tenure(ServerId self, uint32_t rank, const Claimant& claimant, LocalTime now)
    : claimant_(&claimant), bid_{.rank = rank}, now_(now), began_(now) {
  // Those that would take over come first, since only they notice at once that this one is gone.
  const Electorate& electorate = claimant.electorate();
  for (const auto& list : {electorate.voters.all(), electorate.old.all()}) {
    for (const ServerId voter : list) {
      if (contacts_.try_emplace(voter).second) voters_.push_back(voter);
    }
  }
  std::ranges::stable_partition(voters_, [&](ServerId voter) { return voter == self; });
}

void Tenure::advance(const Settings& settings, LocalTime now) {
  timing_ = {settings.takeover_after};
  standby_period_ = standby_period(settings);
  now_ = now;
}

void Tenure::on_joined(ServerId voter, LocalTime now) {
  Contact& contact = contacts_[voter];
  const Duration took = now - contact.unanswered_since.value_or(now);
  contact = {.heard = true,
             .round_trip = std::min(took, timing_.longest_round_trip()),
             .unreliable_until = contact.unreliable_until};
}

std::optional<Tenure::Answer> Tenure::on_claimed(ServerId voter, const Claimed& claimed,
                                                 LocalTime now) {
  Contact& contact = contacts_[voter];
  contact.has_frame |= claimed.frame && claimed.result == Claimed::Result::accepted;
  const auto asked = std::exchange(contact.unanswered_since, std::nullopt);
  if (!asked) return std::nullopt;
  // The joins may have met a voter that was down. Later claims overlap, and so seem quicker.
  if (!std::exchange(contact.claimed, true))
    contact.round_trip = std::min(contact.round_trip, now - *asked);
  return Answer{now - *asked, contact.standby};
}

Claimant::Voters Tenure::present() const {
  Claimant::Voters present = voters_;
  std::erase_if(present, [&](ServerId voter) {
    return !claimant_->has_token(voter) || !responsive(voter, timing_.takeover, now_);
  });
  return present;
}

bool Tenure::responsive(ServerId server, Duration within, LocalTime now) const {
  const auto contact = contacts_.find(server);
  return contact != contacts_.end() && contact->second.heard &&
         now - contact->second.unanswered_since.value_or(now) <=
             within + contact->second.round_trip;
}

// Only a voter can steer. Any of its site has the same links to the other sites.
void Tenure::hand_over(ServerId better, const Topology& topology) {
  successor_ = 0;
  if (better == 0) return;
  for (const ServerId voter : present()) {
    const bool alike =
        voter != voters_.front() && topology.site_of(voter) == topology.site_of(better);
    if (voter == better || (alike && successor_ == 0)) successor_ = voter;
  }
}

// A claim needs only a majority, and one more makes up for a lost packet. The others are on
// standby, and give way to any rival. So the term must not rest on voters that often miss its
// claims.
std::vector<Tenure::Call> Tenure::call(bool everyone) {
  Claimant::Voters answering = present();
  for (auto& [voter, contact] : contacts_) {
    if (backed_at_ && now_ - began_ > timing_.takeover && !has(answering, voter))
      contact.unreliable_until = now_ + kUnreliableFor;
  }
  std::ranges::stable_partition(
      answering, [&](ServerId voter) { return now_ >= contacts_.at(voter).unreliable_until; });
  bid_.backed = claimant_->backed_by(answering);
  if (bid_.backed) backed_at_ = now_;
  Claimant::Voters relied_on;
  for (const ServerId voter : answering) {
    const bool spare =
        relied_on.size() > voters_.size() / 2 && claimant_->trusted_majority(relied_on);
    relied_on.push_back(voter);
    if (spare) break;
  }
  std::vector<Call> calls;
  for (const ServerId voter : voters_) {
    Contact& contact = contacts_[voter];
    // One that remembers no frame would make the next steerer allow for the longest hold.
    const bool standby =
        contact.has_frame && has(answering, voter) && !has(relied_on, voter) && voter != successor_;
    if (standby && contact.standby && !everyone && now_ - contact.called < standby_period_)
      continue;
    calls.push_back({voter, standby});
    contact.standby = standby;
    contact.called = now_;
    if (!contact.unanswered_since) contact.unanswered_since = now_;
  }
  return calls;
}

void Tenure::on_round(const std::vector<ProbeReply>& replies, const Topology& topology) {
  Witnesses reported;
  for (const ProbeReply& reply : replies)
    reported.add(reply.report.site, reply.report.anchor, topology);
  Witnesses running;
  for (const ServerId voter : voters_) {
    const SiteId site = topology.site_of(voter);
    if (!reported.enough() && site != 0 && responsive(voter, 4 * timing_.takeover, now_))
      running.add(site, voter, topology);
  }
  // In a change, a server that runs may not yet know that it is in the scope.
  const bool deaf = running.enough() && !claimant_->electorate().joint();
  deaf_since_ = deaf ? std::optional{deaf_since_.value_or(now_)} : std::nullopt;
}

// A candidate doesn't know yet how far away its voters are.
bool Tenure::over(LocalTime probed_at) const {
  const bool unbacked = backed_at_ ? now_ - *backed_at_ > timing_.quorum_check()
                                   : now_ - began_ > timing_.longest_round_trip();
  return unbacked || probed_at - deaf_since_.value_or(probed_at) > 5 * timing_.takeover;
}

}  // namespace sc
