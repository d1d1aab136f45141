#include "protocol/server/sent_polls.h"

#include <algorithm>

namespace sc {
namespace {

constexpr Duration kReplyLifetime = 3s;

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
  asked_.erase(std::next(asked).base());
  return link;
}

size_t SentPolls::count_to(ServerId server) const {
  return std::ranges::count(asked_, server, &Asked::server);
}

}  // namespace sc
