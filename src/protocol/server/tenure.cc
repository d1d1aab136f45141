#include "protocol/server/tenure.h"

#include <algorithm>
#include <utility>

#include "common/base/vectors.h"
#include "protocol/cluster/witnesses.h"

namespace sc {

Tenure::Tenure(ServerId self, uint32_t rank, const Claimant& claimant, LocalTime now)
    : claimant_(&claimant), bid_{.rank = rank}, now_(now), backed_at_(now) {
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
  takeover_ = settings.takeover_after;
  standby_period_ = standby_period(settings);
  now_ = now;
}

std::optional<Tenure::Answer> Tenure::on_claimed(ServerId voter, LocalTime now) {
  Contact& contact = contacts_[voter];
  const auto asked = std::exchange(contact.unanswered_since, std::nullopt);
  if (!asked) return std::nullopt;
  return Answer{now - *asked, contact.standby};
}

Claimant::Voters Tenure::present() const {
  Claimant::Voters present = voters_;
  std::erase_if(present, [&](ServerId voter) {
    return !claimant_->has_token(voter) || !responsive(voter, takeover_, now_);
  });
  return present;
}

bool Tenure::responsive(ServerId server, Duration within, LocalTime now) const {
  const auto contact = contacts_.find(server);
  return contact != contacts_.end() && contact->second.heard &&
         now - contact->second.unanswered_since.value_or(now) <= within;
}

// A claim needs only a majority, and one more makes up for a lost packet.
std::vector<Tenure::Call> Tenure::call(bool everyone) {
  const Claimant::Voters answering = present();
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
    const bool standby = has(answering, voter) && !has(relied_on, voter);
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
    if (!reported.enough() && site != 0 && responsive(voter, 4 * takeover_, now_))
      running.add(site, voter, topology);
  }
  // In a change, a server that runs may not yet know that it is in the scope.
  const bool deaf = running.enough() && !claimant_->electorate().joint();
  deaf_since_ = deaf ? std::optional{deaf_since_.value_or(now_)} : std::nullopt;
}

bool Tenure::over(LocalTime probed_at) const {
  return now_ - backed_at_ > 2 * takeover_ ||
         probed_at - deaf_since_.value_or(probed_at) > 5 * takeover_;
}

}  // namespace sc
