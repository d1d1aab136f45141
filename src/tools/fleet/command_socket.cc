#include "tools/fleet/command_socket.h"

#include <algorithm>

namespace sc {
namespace {

constexpr int kQueueBytes = 1 << 20;  // every member answers at once
// A second of requests to both addresses of the most members.
constexpr size_t kRequestsKept = 8192;
constexpr int kMostCopies = 16;

}  // namespace

Result<std::shared_ptr<CommandSocket>> CommandSocket::open() {
  UdpSocket socket = TRY(UdpSocket::open(kAnyAddress, {.receive_bytes = kQueueBytes}));
  return std::make_shared<CommandSocket>(std::move(socket));
}

void CommandSocket::send(const Address& to, ByteView request, const AdminKeys& keys) {
  if (recent_.size() == kRequestsKept) recent_.pop_back();
  recent_.push_front({to, marked(request, passes_[to].pass, keys)});
  socket_.send(to, recent_.front().bytes);
}

bool CommandSocket::take_pass(const Received& packet, const AdminKeys& keys) {
  const auto offer = PassOffer::open(packet.bytes, keys);
  if (!offer) {
    if (const auto held = passes_.find(packet.from); held != passes_.end())
      held->second.replaced = 0;
    return false;
  }
  const auto is_named = [&](const Outgoing& request) {
    return PassOffer::name_of(request.bytes) == offer->request;
  };
  // One request may have gone to both of a server's addresses, and a reply may come from a third.
  auto request = std::ranges::find_if(
      recent_, [&](const Outgoing& one) { return one.to == packet.from && is_named(one); });
  if (request == recent_.end()) request = std::ranges::find_if(recent_, is_named);
  if (request == recent_.end()) return false;
  Held& held = passes_[request->to];
  if (std::exchange(held.pass, offer->pass) != offer->pass)
    held.replaced = std::min(held.replaced + 1, kMostCopies);
  // A load balancer may give each datagram to the next server, and a pass is good at only one.
  const Bytes again = marked(request->bytes, offer->pass, keys);
  for (int copies = std::max(held.replaced, 1); copies > 0; --copies)
    socket_.send(request->to, again);
  recent_.erase(request);
  return true;
}

}  // namespace sc
