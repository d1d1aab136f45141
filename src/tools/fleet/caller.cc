#include "tools/fleet/caller.h"

#include "common/base/vectors.h"
#include "platform/os/entropy.h"

namespace sc {
namespace {

using Steady = std::chrono::steady_clock;

constexpr size_t kWindow = 160;
constexpr Duration kRepeatAfter = 100ms;
// Of one server's silence, beyond the round trips for a pass and for an answer.
constexpr Duration kPatience = 750ms;

}  // namespace

FleetCaller::FleetCaller(std::shared_ptr<CommandSocket> socket, AdminKeys keys,
                         const std::vector<Member>& servers, Time deadline, Duration round_trip)
    : socket_(std::move(socket)),
      keys_(std::move(keys)),
      deadline_(deadline),
      patience_(kPatience + 2 * round_trip),
      next_nonce_(random_u64()) {
  for (const Member& member : servers) {
    // The caller doesn't know which site it stands in, so it tries both ways.
    auto& addresses =
        servers_.emplace_back(Server{member.id(), {member.address.control()}}).addresses;
    if (member.wan_address != member.address) addresses.push_back(member.wan_address.control());
  }
}

void FleetCaller::ask(size_t server, Ask what, Then then) {
  unsent_.push_back({server, std::move(what), std::move(then)});
}

void FleetCaller::send(uint64_t nonce, Call& call, Time now) {
  call.sent = now;
  const Server& server = servers_[call.server];
  const Bytes packet = seal(Channel::fleet_request, keys_.cluster, keys_.ring.front(),
                            encode(FleetRequest{nonce, server.id, call.what}));
  for (const Address& address : server.addresses) socket_->send(address, packet, keys_);
}

void FleetCaller::repeat_or_give_up(Time now) {
  for (auto& [nonce, call] : awaited_) {
    Server& server = servers_[call.server];
    if (now >= deadline_ || now - std::max(call.first_sent, server.heard) > patience_) {
      server.given_up = true;
    } else if (now - call.sent >= kRepeatAfter) {
      send(nonce, call, now);
    }
  }
  std::erase_if(awaited_, [&](const auto& entry) { return !answered(entry.second.server); });
}

void FleetCaller::take(const Received& packet, Time now) {
  if (socket_->take_pass(packet, keys_)) return;
  const auto opened = open_sealed(packet.bytes, Channel::fleet_reply, keys_.cluster, keys_.ring);
  auto reply = opened ? decode<FleetReply>(opened->body) : std::nullopt;
  if (!reply) return;
  auto call = awaited_.extract(reply->nonce);
  if (!call) return;
  Server& server = servers_[call.mapped().server];
  server.heard = now;
  if (has(server.addresses, packet.from)) server.addresses = {packet.from};
  if (reply->answer.index() == call.mapped().what.index()) call.mapped().then(reply->answer, now);
}

void FleetCaller::run() {
  ReceiveBuffer buffer(kWindow);
  while (!unsent_.empty() || !awaited_.empty()) {
    for (; !unsent_.empty() && awaited_.size() < kWindow; unsent_.pop_front()) {
      if (!answered(unsent_.front().server)) continue;
      Call& call = awaited_[next_nonce_] = std::move(unsent_.front());
      call.first_sent = Steady::now();
      send(next_nonce_++, call, call.first_sent);
    }
    if (!awaited_.empty()) wait_readable(socket_->fd(), kRepeatAfter / 4);
    // Read before the queue is, so that a pause of this process makes no server look silent.
    const Time now = Steady::now();
    for (const Received& packet : socket_->receive(buffer)) take(packet, Steady::now());
    repeat_or_give_up(now);
  }
}

}  // namespace sc
