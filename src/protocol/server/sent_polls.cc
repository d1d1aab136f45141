#include "protocol/server/sent_polls.h"

#include <algorithm>

namespace sc {
namespace {

constexpr Duration kReplyLifetime = 3s;
// The polls of one round leave within this.
constexpr Duration kOneRound = 2ms;

}  // namespace

void SentPolls::add(uint64_t nonce, ServerId server, LocalTime now) {
  while (!asked_.empty() && now - asked_.front().sent > kReplyLifetime) asked_.pop_front();
  asked_.push_back({nonce, server, now});
}

void SentPolls::on_departure(const Departure& departure) {
  const auto asked =
      std::ranges::find(asked_.rbegin(), asked_.rend(), departure.tag, &Asked::nonce);
  if (asked != asked_.rend()) asked->sent = std::max(asked->sent, departure.sent);
}

std::optional<Link> SentPolls::on_reply(ServerId from, const PollReply& reply, LocalTime received) {
  const auto asked = std::ranges::find(asked_.rbegin(), asked_.rend(), reply.nonce, &Asked::nonce);
  if (asked == asked_.rend() || asked->server != from) return std::nullopt;
  const Link link{reply.oscillator, {asked->sent, reply.received}, {reply.replied, received}};
  LocalTime& latest = answered_.try_emplace(from, asked->sent).first->second;
  latest = std::max(latest, asked->sent);
  asked_.erase(std::next(asked).base());
  return link;
}

size_t SentPolls::count_to(ServerId server) const {
  return std::ranges::count(asked_, server, &Asked::server);
}

std::map<SiteId, Duration> SentPolls::lateness(
    const Topology& topology, const std::function<std::optional<Duration>(ServerId)>& trip,
    LocalTime now) const {
  std::map<SiteId, LocalTime> answered;
  for (const auto& [server, sent] : answered_) {
    LocalTime& latest = answered.try_emplace(topology.site_of(server), sent).first->second;
    latest = std::max(latest, sent);
  }
  std::map<SiteId, Duration> late;
  for (const Asked& poll : asked_) {
    const auto site = answered.find(topology.site_of(poll.server));
    if (site == answered.end() || poll.sent < site->second + kOneRound ||
        late.contains(site->first))
      continue;
    const auto usual = trip(poll.server);
    if (usual && now - poll.sent > *usual) late[site->first] = now - poll.sent - *usual;
  }
  return late;
}

}  // namespace sc
