#include "protocol/server/polls.h"

#include <algorithm>

#include "common/base/vectors.h"

namespace sc {
namespace {

// A round asks so many anchors at most, in its own site and in all others.
constexpr size_t kNearPerRound = 3;
constexpr size_t kFarPerRound = 9;
// With so many polls unanswered, a peer is asked only in its turn.
constexpr size_t kMostUnanswered = 3;
// Enough for two of a site to answer.
constexpr size_t kTriesPerRound = 3;

void add_in_turn(const std::vector<ServerId>& ring, size_t count, size_t round,
                 std::vector<ServerId>& targets) {
  for (size_t n = 0; n < std::min(count, ring.size()); ++n) {
    const ServerId server = ring[(round * count + n) % ring.size()];
    if (!has(targets, server)) targets.push_back(server);
  }
}

}  // namespace

void Polls::set_roster(const Roster& roster, const Member& self) {
  self_ = self.id();
  site_ = self.site_id();
  near_.clear();
  far_.clear();
  const std::vector<Member>& members = roster.members;
  const size_t start = std::ranges::find(members, self_, &Member::id) - members.begin();
  for (size_t n = 0; n < members.size(); ++n) {
    const Member& member = members[(start + n) % members.size()];
    if (member.id() != self_) (member.site_id() == site_ ? near_ : far_).push_back(member.id());
  }
}

// A third of the polls go round, so that every link stays known, and the rest to the tightest
// links.
void Polls::add_links(const std::vector<ServerId>& ring, size_t most,
                      const std::vector<ServerId>& tightest, const SentPolls& sent,
                      std::vector<ServerId>& targets) const {
  const size_t end = targets.size() + most;
  add_in_turn(ring, ring.size() <= most || tightest.empty() ? most : most / 3, round_, targets);
  for (const ServerId server : tightest) {
    if (targets.size() < end && has(ring, server) && !has(targets, server) &&
        sent.count_to(server) < kMostUnanswered)
      targets.push_back(server);
  }
}

std::vector<ServerId> Polls::targets(const std::vector<ServerId>& anchors, const Topology& topology,
                                     const Needs& needs, const SentPolls& sent) {
  std::vector<ServerId> near_anchors;
  std::vector<ServerId> far_anchors;
  for (const ServerId anchor : anchors) {
    const SiteId site = topology.site_of(anchor);
    if (anchor != self_ && site != 0)
      (site == site_ ? near_anchors : far_anchors).push_back(anchor);
  }
  // A former anchor's row binds until it can be handed over, which takes a good link to it.
  for (const ServerId server : needs.pinned) {
    if (has(near_, server) && !has(near_anchors, server)) near_anchors.push_back(server);
  }
  std::vector<ServerId> targets;
  add_links(near_anchors, kNearPerRound, needs.tightest, sent, targets);
  if (needs.links) add_links(far_anchors, kFarPerRound, needs.tightest, sent, targets);
  if (needs.far_time) add_in_turn(far_anchors, kTriesPerRound, round_, targets);
  if (needs.sources) add_in_turn(near_, kTriesPerRound, round_, targets);
  if (needs.any_source) add_in_turn(far_, kTriesPerRound, round_, targets);
  ++round_;
  return targets;
}

}  // namespace sc
