#include "protocol/client/known_history.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc {
namespace {

// A host's servers are in two epochs during a takeover, and have two rosters during a change.
constexpr size_t kMostPassed = 4;

const ChangeHistory* history_in(const HostReply& reply) {
  return reply.directory && reply.directory->history ? &*reply.directory->history : nullptr;
}

// What two histories that differ show of the place where they part.
enum class HowParted : uint8_t {
  unknown,       // it is older than the branches of one of them
  one_resumed,   // and the other went on unbroken
  both_resumed,  // only their epochs say which was first, and those go by wall clocks
};

HowParted how_parted(const std::vector<Branch>& a, const std::vector<Branch>& b) {
  if (a.empty() || b.empty()) return HowParted::unknown;
  const auto common = std::ranges::find_first_of(a, b);
  if (common == a.end())
    return a.front().from == 0 && b.front().from == 0 ? HowParted::both_resumed
                                                      : HowParted::unknown;
  const auto [in_a, in_b] = std::mismatch(common, a.end(), std::ranges::find(b, *common), b.end());
  const bool both = in_a != a.end() && in_b != b.end() && in_a->from == in_b->from;
  return both ? HowParted::both_resumed : HowParted::one_resumed;
}

}  // namespace

bool KnownHistory::needs_directory_of(const HostReply& reply) const {
  const auto shares = [&](const Passed& passed) {
    return passed.epoch == reply.changes.epoch || passed.roster_version == reply.roster_version;
  };
  return history_.saved > 0 && reply.changes.held >= history_.saved && !reply.directory &&
         std::ranges::none_of(passed_, shares);
}

KnownHistory::Kinship KnownHistory::kinship_of(const HostReply& reply) const {
  const ChangeHistory* theirs = history_in(reply);
  if (theirs == nullptr) return Kinship::holds;
  if (theirs->may_lack(history_)) return Kinship::stray;
  if (!theirs->lacks(history_)) return Kinship::holds;
  if (!theirs->prevails(history_)) return Kinship::stray;
  // A `recover` goes on from above every count, so the host has nothing to take back.
  if (theirs->forced_in > history_.forced_in) return Kinship::holds;
  const HowParted parted = how_parted(theirs->branches, history_.branches);
  const bool shown =
      parted == HowParted::one_resumed ||
      (parted == HowParted::both_resumed && (!used_ || theirs->saved >= history_.saved));
  return shown ? Kinship::prevails : Kinship::stray;
}

void KnownHistory::hear_member(const HostReply& reply, uint64_t saved_changes) {
  const ChangeHistory* theirs = history_in(reply);
  if (theirs != nullptr && theirs->may_lack(history_) && theirs->saved >= saved_changes)
    history_ = {};
}

void KnownHistory::follow(const HostReply& reply, bool later) {
  if (later) passed_.clear();
  const ChangeHistory* theirs = history_in(reply);
  if (theirs != nullptr && theirs->saved >= history_.saved) {
    history_ = *theirs;
    roster_version_ = reply.roster_version;
  } else if (reply.roster_version == roster_version_) {
    history_.saved = std::clamp(reply.changes.saved, history_.saved, history_.changes);
  }
  const Passed passed{reply.changes.epoch, reply.roster_version};
  if (history_.changes == 0 || has(passed_, passed)) return;
  if (passed_.size() == kMostPassed) passed_.erase(passed_.begin());
  passed_.push_back(passed);
}

}  // namespace sc
