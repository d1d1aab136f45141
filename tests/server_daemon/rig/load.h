#pragma once

// Extra traffic for a server: floods in tests, and the load of benchmarks. The caller paces it.

#include <functional>
#include <vector>

#include "common/wire/keys.h"
#include "platform/os/udp.h"
#include "protocol/cluster/roster.h"

namespace sc {

// `count` valid requests of hosts of `site`, signed with each of `keys` in turn. A request's nonce
// is its index.
std::vector<Bytes> valid_requests(const std::vector<HostKeys>& keys, SiteId site, size_t count);

// `count` datagrams that no key signed, of many sizes. Every other one has a true header, so that
// only its MAC gives it away.
std::vector<Bytes> garbage(ClusterId cluster, size_t count);

// Sends prepared datagrams, round and round, from several ports. For one thread; it never blocks.
class LoadSource {
 public:
  // A server spreads requests over its threads by source port, so use several times as many ports.
  static Result<LoadSource> open(const Address& local_ip, size_t ports,
                                 std::vector<Bytes> datagrams);

  // Returns how many the kernel took.
  size_t send(const Address& to, size_t count);
  // Takes the replies that have come, and returns their number.
  size_t drain(const std::function<void(ByteView)>& inspect = {});

 private:
  static constexpr size_t kBatch = 32;

  LoadSource(std::vector<UdpSocket> sockets, std::vector<Bytes> datagrams)
      : sockets_(std::move(sockets)), datagrams_(std::move(datagrams)) {}

  std::vector<UdpSocket> sockets_;
  std::vector<Bytes> datagrams_;
  ReceiveBuffer replies_{kBatch};
  size_t next_socket_ = 0;
  size_t next_datagram_ = 0;
};

}  // namespace sc
