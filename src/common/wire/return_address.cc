#include "common/wire/return_address.h"

#include <algorithm>
#include <bit>

#include "common/wire/codec.h"

namespace sc {
namespace {

// The first half of a pass is for a machine, and the second for one of its ports, or blank for all.
constexpr size_t kHalf = Pass{}.size() / 2;

Pass for_any_port(Pass pass) {
  std::fill(pass.begin() + kHalf, pass.end(), 0);
  return pass;
}

}  // namespace

PassOffer::Request PassOffer::name_of(ByteView request) {
  Request name;
  std::ranges::copy(request.last(name.size()), name.begin());
  return name;
}

std::optional<PassOffer> PassOffer::open(ByteView packet, const AdminKeys& keys) {
  const auto opened = open_sealed(packet, Channel::pass, keys.cluster, keys.ring);
  const auto request = opened ? decode<Request>(opened->body) : std::nullopt;
  if (!request) return std::nullopt;
  return PassOffer{std::bit_cast<RequestMark>(peek(packet).value().host_key).pass, *request};
}

Bytes marked(ByteView request, const Pass& pass, const AdminKeys& keys) {
  const Channel channel = peek(request).value().channel;
  const auto [body, key] = open_sealed(request, channel, keys.cluster, keys.ring).value();
  return seal(channel, keys.cluster, *key, body,
              std::bit_cast<uint64_t>(RequestMark{pass, hallmark_of(*key)}));
}

Pass PassIssuer::pass_for(const Address& address, Duration now) const {
  Bytes text;
  Pass pass;
  Encoder{text}(address.ip, now / kPeriod);
  std::copy_n(mac_of(text, secret_).begin(), kHalf, pass.begin());
  Encoder{text}(address.port);
  std::copy_n(mac_of(text, secret_).begin(), kHalf, pass.begin() + kHalf);
  return pass;
}

std::optional<Bytes> PassIssuer::challenge(ByteView packet, const Address& from,
                                           const ServerKeys& keys, Duration now) const {
  const Header header = peek(packet).value_or(Header{});
  const auto mark = std::bit_cast<RequestMark>(header.host_key);
  if (header.channel != Channel::admin_request && header.channel != Channel::fleet_request)
    return std::nullopt;
  Pass pass = pass_for(from, now);
  for (const Pass& valid : {pass, pass_for(from, now - kPeriod)}) {
    if (mark.pass == valid || mark.pass == for_any_port(valid)) return std::nullopt;
    // A relay may take a new port for each datagram.
    if (for_any_port(mark.pass) == for_any_port(valid)) pass = for_any_port(pass);
  }
  const KeyRing ring = command_keys(keys);
  const auto opened = open_sealed(packet, header.channel, keys.cluster, ring);
  if (!opened) return std::nullopt;
  return seal(Channel::pass, keys.cluster, *opened->key, encode(PassOffer::name_of(packet)),
              std::bit_cast<uint64_t>(RequestMark{pass}));
}

}  // namespace sc
