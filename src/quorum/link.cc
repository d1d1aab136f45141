#include "quorum/link.h"

#include <iterator>

#include "wire/codec.h"

namespace sc::quorum {

Packed::Packed(const Message& message) : bytes(encode(message)) {}

Link::Link(const ServerSetup& setup, const Store& store)
    : store_(&store), self_(setup.self.id()), site_(setup.self.site_id()), keys_(setup.keys) {}

std::optional<Received> Link::open(const Incoming& packet) {
  const auto opened = open_sealed(packet.bytes, Channel::server, keys_.cluster, keys_.server);
  Decoder decoder(opened ? opened->body : ByteView{});
  Envelope envelope;
  decoder(envelope);
  const bool sound = decoder.ok() && packet.bytes.size() <= kLargestDatagram;
  if (sound && envelope.via == self_ && envelope.to != self_) {
    if (const auto port = port_of(envelope.to)) post(*port, envelope, decoder.rest());
    return std::nullopt;
  }
  if (sound && envelope.from == self_) return std::nullopt;  // it is among its own seeds
  auto message = decode<Message>(decoder.rest());
  if (!sound || !message || (envelope.to != self_ && envelope.to != 0)) {
    ++rejected_;
    return std::nullopt;
  }
  return Received{{envelope.from, envelope.via, packet.from}, std::move(*message)};
}

std::optional<ForwardedRequest> Link::open_admin(const Incoming& packet) {
  const auto opened = open_sealed(packet.bytes, Channel::admin_request, keys_.cluster, keys_.admin);
  auto request = opened ? decode<AdminRequest>(opened->body) : std::nullopt;
  if (!request) {
    ++rejected_;
    return std::nullopt;
  }
  return ForwardedRequest{{packet.from, opened->key->generation}, std::move(*request)};
}

void Link::send(ServerId to, const Packed& message, ServerId via, uint64_t tag) {
  if (const auto port = port_of(via != 0 ? via : to)) {
    post(*port, {self_, to, via}, message.bytes, tag);
  }
}

void Link::send_any(ServerId to, const Packed& message, LocalTime now) {
  send(to, message);
  if (const ServerId via = relay(to, now); via != 0) send(to, message, via);
}

void Link::send_at(const Address& port, ServerId to, const Packed& message) {
  post(port, {self_, to, 0}, message.bytes);
}

void Link::reply(const Origin& origin, const Packed& message) {
  const auto port = port_of(origin.via != 0 ? origin.via : origin.server);
  post(port.value_or(origin.source), {self_, origin.server, origin.via}, message.bytes);
}

void Link::reply_admin(const Client& client, const AdminReply& reply) {
  const auto key = std::ranges::find(keys_.admin, client.generation, &Key::generation);
  if (key == keys_.admin.end()) return;
  outbox_.push_back(
      {client.address, seal(Channel::admin_reply, keys_.cluster, *key, encode(reply))});
}

ServerId Link::relay(ServerId to, LocalTime now) const {
  const auto found = relays_.find(to);
  return found != relays_.end() && now < found->second.until ? found->second.via : 0;
}

void Link::flush(Actions& out) {
  std::ranges::move(outbox_, std::back_inserter(out.sends));
  outbox_.clear();
}

std::optional<Address> Link::port_of(ServerId server) const {
  const Seat* seat = store_->membership() ? store_->membership()->find(server) : nullptr;
  return seat ? std::optional{port_of(seat->member)} : std::nullopt;
}

void Link::post(const Address& port, const Envelope& envelope, ByteView message, uint64_t tag) {
  if (keys_.server.empty()) return;
  Bytes body = encode(envelope);
  body.insert(body.end(), message.begin(), message.end());
  outbox_.push_back({port, seal(Channel::server, keys_.cluster, keys_.server.front(), body), tag});
}

}  // namespace sc::quorum
