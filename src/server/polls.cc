#include "server/polls.h"

#include <algorithm>

#include "base/contains.h"

namespace sc {
namespace {

constexpr Duration kReplyLifetime = 3s;
// With more far anchors than this, each is asked in turn. Links then age a few rounds, which costs
// microseconds between sites that are milliseconds apart.
constexpr size_t kLinksPerRound = 12;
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

std::vector<ServerId> Polls::targets(const std::vector<ServerId>& anchors, const Topology& topology,
                                     const Needs& needs) {
  std::vector<ServerId> targets;
  std::vector<ServerId> far_anchors;
  for (const ServerId anchor : anchors) {
    const SiteId site = topology.site_of(anchor);
    if (anchor != self_ && site != 0) (site == site_ ? targets : far_anchors).push_back(anchor);
  }
  if (needs.links) add_in_turn(far_anchors, kLinksPerRound, round_, targets);
  if (needs.far_time) add_in_turn(far_anchors, kTriesPerRound, round_, targets);
  if (needs.sources) add_in_turn(near_, kTriesPerRound, round_, targets);
  if (needs.any_source) add_in_turn(far_, kTriesPerRound, round_, targets);
  ++round_;
  return targets;
}

void Polls::sent(uint64_t nonce, ServerId server, LocalTime now) {
  while (!asked_.empty() && now - asked_.front().sent > kReplyLifetime) asked_.pop_front();
  asked_.push_back({nonce, server, now});
}

void Polls::on_departure(const Departure& departure) {
  const auto asked =
      std::ranges::find(asked_.rbegin(), asked_.rend(), departure.tag, &Asked::nonce);
  if (asked != asked_.rend()) asked->sent = std::max(asked->sent, departure.sent);
}

std::optional<Link> Polls::on_reply(ServerId from, const PollReply& reply, LocalTime received) {
  const auto asked = std::ranges::find(asked_.rbegin(), asked_.rend(), reply.nonce, &Asked::nonce);
  if (asked == asked_.rend() || asked->server != from) return std::nullopt;
  const Link link{reply.oscillator, {asked->sent, reply.received}, {reply.replied, received}};
  asked_.erase(std::next(asked).base());
  return link;
}

}  // namespace sc
