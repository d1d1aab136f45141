#include "protocol/server/birth_heir.h"

#include <algorithm>

#include "common/base/vectors.h"
#include "protocol/cluster/witnesses.h"

namespace sc {
namespace {

Claimant::Voters still_held(const std::map<ServerId, uint64_t>& tokens, const Claimant& claimant) {
  Claimant::Voters voters;
  for (const auto& [voter, token] : tokens) {
    if (claimant.token_of(voter) == token) voters.push_back(voter);
  }
  return voters;
}

}  // namespace

void BirthHeir::on_probe(const Claimant& claimant) {
  probed_with_.clear();
  for (const ServerId voter : claimant.electorate().all()) {
    if (claimant.has_token(voter)) probed_with_[voter] = claimant.token_of(voter);
  }
}

void BirthHeir::on_round(const std::vector<ProbeReply>& replies, const Claimant& claimant) {
  if (reported_.empty() || !claimant.trusted_majority(still_held(tokens_, claimant))) {
    tokens_ = probed_with_;
    reported_.clear();
  }
  for (const ProbeReply& reply : replies) {
    Instant& first = reported_[reply.report.anchor];
    if (first.oscillator != reply.report.at.oscillator) first = reply.report.at;
  }
}

std::optional<BirthHeir::Heirloom> BirthHeir::inherit(const Permit& permit, const Roster& roster,
                                                      const Claimant& claimant,
                                                      const Claimant::Voters& present) const {
  if (!permit.birth || permit.birth->kind == Birth::Kind::continues) return std::nullopt;
  const Birth& birth = *permit.birth;
  Timeline line{Scope::cluster, kClusterScope};
  Witnesses after_tokens;
  for (const auto& [anchor, at, span, reserve] : birth.pins) {
    const Member* member = roster.find(anchor);
    if (member == nullptr) return std::nullopt;
    line.rows.push_back({.site = member->site_id(),
                         .anchor = anchor,
                         .at = at,
                         .pin = span,
                         .own = {{span.latest, span.earliest}, birth.horizon},
                         .reserve = reserve});
    const auto first = reported_.find(anchor);
    if (first != reported_.end() && first->second.oscillator == at.oscillator &&
        first->second.ticks <= at.ticks)
      after_tokens.add(member->site_id(), anchor, roster);
  }
  Claimant::Voters voters = still_held(tokens_, claimant);
  std::erase_if(voters, [&](ServerId voter) { return !has(present, voter); });
  if (!after_tokens.enough() || !claimant.trusted_majority(voters)) return std::nullopt;
  return Heirloom{{.era = permit.era,
                   .horizon = birth.horizon,
                   .hold = birth.hold,
                   .timelines = {std::move(line)}},
                  std::move(voters)};
}

}  // namespace sc
