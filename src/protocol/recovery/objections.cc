#include "protocol/recovery/objections.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/steering/frame.h"

namespace sc {
namespace {

// Frames go on for up to a renewal after a host has stored one. This is above all reads that they
// allow, or 0 if the disks allow for those frames too.
ClusterTime bound_after(ClusterTime stored, const Proposal& proposal) {
  const ClusterTime horizon = stored + LastEra::kRenewal;
  const bool adds = stored != ClusterTime{} && horizon > proposal.steered;
  return adds ? beyond_reads(proposal.era, horizon) : ClusterTime{};
}

// How far the servers' wall clocks are behind the operator's, or half of the hosts'.
Duration usual_lag(const Stall& stall) { return std::max(stall.clocks.usual - stall.wall, 0ns); }

// The same, or behind many hosts'. 0 if an operator has vouched for the servers' clocks.
Duration heeded_lag(const Stall& stall, const Proposal& proposal) {
  if (vouches_for_disks(proposal.word)) return 0ns;
  return std::max(usual_lag(stall), stall.clocks.reached_by_many - stall.wall);
}

}  // namespace

std::optional<Objection> hosts_stored_later_frames(const Stall& stall, const Proposal& proposal) {
  const NewestStored& stored = stall.clocks.stored;
  const ClusterTime bound = bound_after(stored.by_one, proposal);
  if (bound == ClusterTime{}) return std::nullopt;
  Objection objection{.why = "hosts have stored later frames than these disks hold",
                      .until = bound};
  const auto proven = stall.clocks.proven_frame(proposal.known());
  if (const Duration ahead = stored.by_one - proposal.date;
      (stored.lone() || !proven) && ahead > 0ns) {
    objection.why = fmt::format(
        "the data folder of {} holds a time {} s ahead of the servers' wall clocks",
        stored.from != Address{} ? "the host at " + stored.from.text() : "one host", ahead / 1s);
  }
  // The files of hosts that ran to the end are up to one renewal apart.
  const ClusterTime by_both =
      stored.by_two == ClusterTime{}
          ? ClusterTime{}
          : bound_after(std::min(stored.by_one, stored.by_two + LastEra::kRenewal), proposal);
  if (proven) objection.agreed_bound = by_both;
  if (proposal.word == Word::none) return objection;
  // A word says that reads have ended, so the date need only pass the last that a host has stored.
  // An agent looks at its file once in a round.
  objection.until = std::clamp(stored.read + LastEra::kRenewal + kLongestSilence,
                               stored.by_one + LastEra::kRenewal, bound);
  // An unheard host may have read for longer. Only a date that the files bear out covers that.
  const bool borne_out =
      stored.by_two > proposal.steered &&
      proposal.date_was_past(stored.by_two - usual_lag(stall), stall.surely_waited());
  if (proposal.word == Word::hosts_gone && !borne_out)
    objection.until = std::max(*objection.until, by_both);
  return objection;
}

std::optional<Objection> other_clocks_are_ahead(const Stall& stall, const Proposal& proposal) {
  if (vouches_for_disks(proposal.word)) return std::nullopt;
  const OtherClocks& clocks = stall.clocks;
  // The date has the lead as the servers' clocks carry it, which may be the slow ones.
  const Duration lead =
      std::max(proposal.date - stall.wall, proposal.lead - carried_excess(proposal.era));
  const ClusterTime date = std::max(clocks.usual, clocks.reached_by_many) + lead;
  if (date <= proposal.date) return std::nullopt;
  return Objection{
      .why = fmt::format("the servers' wall clocks are {} s behind the hosts' or the operator's",
                         (date - proposal.date) / 1s),
      .until = date + proposal.reads_end_in,
      .agreed_date =
          clocks.agreed != ClusterTime{} ? clocks.agreed + proposal.lead : ClusterTime{}};
}

std::optional<Objection> hosts_remember_a_lead(const Stall& stall, const Proposal& proposal) {
  const ClusterTime date = stall.clocks.missed - usual_lag(stall);
  const Duration lead = date - proposal.date;
  // Hosts whose clocks were slow and have been mended remember a lead too. So one that is more than
  // a server's clock can give counts only if a stored frame shows it.
  const bool shown = !proposal.date_was_past(stall.clocks.stored.by_one, stall.waited);
  if (lead <= 0ns || (lead > kFurthestWallLead && !shown)) return std::nullopt;
  return Objection{
      .why = fmt::format("hosts had an era that these disks missed, {} s ahead of the wall clocks",
                         lead / 1s),
      .until = date + heeded_lag(stall, proposal) + proposal.reads_end_in,
      .agreed_date =
          date <= stall.clocks.files_credible_until(proposal.known()) ? date : ClusterTime{}};
}

std::optional<Objection> servers_disagree_on_the_lead(const Stall& stall,
                                                      const Proposal& proposal) {
  const ClusterTime date = stall.other_date.value_or(ClusterTime{}) - carried_excess(proposal.era);
  if (date <= proposal.date) return std::nullopt;
  return Objection{.why = fmt::format("by the furthest server's wall clock, the stamps had a lead "
                                      "of {} s more",
                                      (date - proposal.date) / 1s),
                   .until = date + proposal.reads_end_in};
}

// With the silent servers it may be in the majority, and a missed era may have gone by it.
std::optional<Objection> far_clock_may_be_right(const Stall& stall) {
  if (!stall.wall_in_dispute) return std::nullopt;
  return Objection{.why = "the wall clock of " + *stall.wall_in_dispute +
                          " is over an hour ahead of another, and cannot be outvoted until the "
                          "silent servers are started or removed"};
}

// Each era that a release before 0.5.0 began led the date further. Disks from below kDatedErasLevel
// may have missed any number of those, so no wait makes up for them.
std::optional<Objection> disks_predate_dated_eras(const Stall& stall, uint32_t feature_level) {
  const bool refuted = stall.word == Word::hosts_gone_walls_right && stall.era_was_missed();
  if (feature_level >= kDatedErasLevel || (vouches_for_disks(stall.word) && !refuted))
    return std::nullopt;
  return Objection{.why = fmt::format("the disks are from below feature level {}, so "
                                      "--trust-wall-clocks also vouches that they are no backup",
                                      kDatedErasLevel)};
}

std::vector<Objection> objections_to(const Proposal& proposal, const Stall& stall,
                                     uint32_t feature_level) {
  std::vector<Objection> all;
  for (const auto& objection :
       {hosts_stored_later_frames(stall, proposal), other_clocks_are_ahead(stall, proposal),
        hosts_remember_a_lead(stall, proposal), servers_disagree_on_the_lead(stall, proposal),
        far_clock_may_be_right(stall), disks_predate_dated_eras(stall, feature_level)}) {
    if (objection) all.push_back(*objection);
  }
  return all;
}

}  // namespace sc
