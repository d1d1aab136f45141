#include "programs/server_daemon/follow_ups.h"

namespace sc {

bool FollowUps::send_reply(const Sending& reply, const Instant& replied) {
  const uint64_t tag = ++last_tag_;
  awaited_.at(tag % awaited_.size()) = {
      tag, reply.to, reply.from, peek(reply.bytes).value(), mac_in(reply.bytes), replied};
  return socket_->send(reply.to, reply.bytes, tag, reply.from);
}

size_t FollowUps::send_due(ThreadClock& clock, const Baseline& baseline, const ServerKeys& keys) {
  size_t sent = 0;
  while (const auto left = socket_->next_transmit_stamp()) {
    const Awaited& reply = awaited_.at(left->tag % awaited_.size());
    const auto now = clock.now_after_packets(baseline);
    if (reply.tag != left->tag || !now || now->oscillator != reply.replied.oscillator) continue;
    const Duration lag = std::min(
        clock.sent(left->stamp, reply.replied.ticks) - reply.replied.ticks, FollowUp::kLongestLag);
    const Bytes packet =
        seal_follow_up({reply.mac, static_cast<uint32_t>(lag.count())}, reply.header, keys);
    if (lag > 0ns && !packet.empty() && socket_->send(reply.to, packet, 0, reply.from)) ++sent;
  }
  return sent;
}

}  // namespace sc
