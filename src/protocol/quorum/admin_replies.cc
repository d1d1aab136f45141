#include "protocol/quorum/admin_replies.h"

#include "common/wire/codec.h"
#include "common/wire/datagram.h"

namespace sc {

std::vector<Bytes> seal_admin_reply(const AdminReply& reply, ClusterId cluster, const Key& key) {
  constexpr size_t kRoom = kLargestDatagram - kHeaderSize - kMacSize;
  const Bytes whole = encode(reply);
  if (whole.size() <= kRoom) return {seal(Channel::admin_reply, cluster, key, whole)};
  std::vector<Bytes> datagrams;
  const size_t wrapping = encode(AdminReply{0, Fragment{}}).size() - encode(Fragment{}).size();
  for (Fragment& fragment : cut_into_fragments(whole, kRoom - wrapping)) {
    const AdminReply part{reply.nonce, std::move(fragment)};
    datagrams.push_back(seal(Channel::admin_reply, cluster, key, encode(part)));
  }
  return datagrams;
}

std::optional<AdminReply> AdminReplies::open(ByteView packet, const AdminKeys& keys) {
  const auto opened = open_sealed(packet, Channel::admin_reply, keys.cluster, keys.ring);
  auto reply = opened ? decode<AdminReply>(opened->body) : std::nullopt;
  const auto* fragment = reply ? std::get_if<Fragment>(&reply->answer) : nullptr;
  if (fragment == nullptr) return reply;
  const Bytes* whole = reassembly_.add(reply->nonce, *fragment);
  return whole != nullptr ? decode<AdminReply>(*whole) : std::nullopt;
}

}  // namespace sc
