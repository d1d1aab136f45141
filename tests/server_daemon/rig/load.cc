#include "rig/load.h"

#include "common/base/check.h"
#include "common/base/random.h"
#include "protocol/sync/messages.h"

namespace sc {

std::vector<Bytes> valid_requests(const std::vector<HostKeys>& keys, SiteId site, size_t count) {
  std::vector<Bytes> requests;
  requests.reserve(count);
  for (size_t n = 0; n < count; ++n) {
    requests.push_back(seal_request({.nonce = n, .host = n, .site = site}, keys[n % keys.size()]));
  }
  return requests;
}

std::vector<Bytes> garbage(ClusterId cluster, size_t count) {
  Random random(cluster);
  std::vector<Bytes> datagrams(count);
  for (size_t n = 0; n < count; ++n) {
    datagrams[n].resize(n % 2 == 0 ? random.below(1400) : kTimePacket - kHeaderSize - kMacSize);
    for (uint8_t& byte : datagrams[n]) byte = random();
    if (n % 2 == 0) continue;
    const auto channel = static_cast<Channel>(1 + random.below(5));
    datagrams[n] = seal(channel, cluster, Key{.generation = 1}, datagrams[n]);
  }
  return datagrams;
}

Result<LoadSource> LoadSource::open(const Address& local_ip, size_t ports,
                                    std::vector<Bytes> datagrams) {
  check(ports > 0 && !datagrams.empty(), "a load has a port and a datagram");
  std::vector<UdpSocket> sockets;
  while (sockets.size() < ports) {
    auto socket = UdpSocket::open({local_ip.ip, 0});
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(std::move(*socket));
  }
  return LoadSource(std::move(sockets), std::move(datagrams));
}

size_t LoadSource::send(const Address& to, size_t count) {
  size_t taken = 0;
  std::array<Sending, kBatch> batch;
  for (size_t done = 0; done < count; done += kBatch) {
    const auto part = std::span{batch}.first(std::min(kBatch, count - done));
    for (Sending& sending : part) sending = {to, datagrams_[next_datagram_++ % datagrams_.size()]};
    taken += sockets_[next_socket_++ % sockets_.size()].send(part);
  }
  return taken;
}

size_t LoadSource::drain(const std::function<void(ByteView)>& inspect) {
  size_t total = 0;
  for (const UdpSocket& socket : sockets_) {
    for (size_t taken = kBatch; taken == kBatch; total += taken) {
      const auto batch = socket.receive(replies_);
      taken = batch.size();
      if (!inspect) continue;
      for (const Received& reply : batch) inspect(reply.bytes);
    }
  }
  return total;
}

}  // namespace sc
