#include "server/polls.h"

#include <algorithm>

#include "base/planted.h"

namespace sc {
namespace {

constexpr Duration kReplyLifetime = 3s;

}  // namespace

void Polls::sent(uint64_t nonce, ServerId server, LocalTime now, const Slip& own_slip) {
  while (!asked_.empty() && now - asked_.front().sent > kReplyLifetime) asked_.pop_front();
  asked_.push_back({nonce, server, now, own_slip});
}

void Polls::on_departure(const Departure& departure) {
  const auto asked = std::ranges::find(asked_, departure.tag, &Asked::nonce);
  if (asked != asked_.end()) asked->sent = std::max(asked->sent, departure.sent);
}

std::vector<Exchange> Polls::on_reply(ServerId from, SiteId site, bool local,
                                      const PollReply& reply, LocalTime received) {
  const auto asked = std::ranges::find(asked_, reply.nonce, &Asked::nonce);
  if (asked == asked_.end() || asked->server != from) return {};
  const Link link{
      reply.oscillator, site, {asked->sent, reply.received}, {reply.replied, received}, reply.slip};
  const Exchange exchange{from, reply, link, asked->own_slip};
  asked_.erase(asked);
  if (local || planted("unvouched-remote-answer")) return {exchange};

  std::vector<Exchange> vouched;
  std::erase_if(unvouched_, [&](const Exchange& held) {
    const bool same = held.reply.oscillator == reply.oscillator;
    // A cut may have come between this exchange and its peers' verdict.
    if (same && reply.deserted && !held.reply.deserted) return true;
    const bool ripe = same && held.reply.replied < reply.vouched;
    if (ripe) vouched.push_back(held);
    return ripe || received - held.link.back.received > kReplyLifetime;
  });
  unvouched_.push_back(exchange);
  return vouched;
}

}  // namespace sc
