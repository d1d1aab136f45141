#pragma once

// The control port is seven sockets, and the kernel sorts each datagram into one of them. A flood
// thus overflows a queue of its own, and never the one that carries heartbeats. The sorting looks
// only at what a datagram claims: it decides priority, and authenticates nothing.
// The hosts' port is sorted likewise, by tickets.

#include <vector>

#include "common/wire/keys.h"
#include "platform/os/udp.h"
#include "protocol/cluster/roster.h"
#include "protocol/sync/ticket.h"

namespace sc {

enum class Lane : uint8_t {
  members,      // with this cluster's id, from a member's control port
  strangers,    // with that id, from elsewhere: administrators, joiners, members behind a NAT
  other_paths,  // a server's, from another port of a member's machine
  garbage,
  // The first three again, for datagrams that bear the hallmark of one of the cluster's keys.
  hallmarked_members,
  hallmarked_strangers,
  hallmarked_other_paths,
};
inline constexpr size_t kLanes = 7;

// Sockets that share one address. Fails if any other socket has it, shared or not, but for that of
// `hold_port`.
Result<std::vector<UdpSocket>> open_shared_port(const Address& local, size_t count,
                                                UdpOptions options = {});

// A socket that drops all that arrives.
Result<UdpSocket> open_for_sending(const Address& local);

// `lanes` are the kLanes sockets of one `open_shared_port`, and `members` the addresses that
// members' datagrams come from.
Result<> sort_into_lanes(const std::vector<UdpSocket>& lanes, ClusterId cluster,
                         const std::vector<Address>& members, const KeyRing& keys = {});

// `port` is from one `open_shared_port`, with two sockets for each reply thread. The second of each
// pair gets the requests that bear one of `tickets`, which are in rising order.
Result<> sort_by_ticket(const std::vector<UdpSocket>& port, std::span<const Ticket> tickets);

}  // namespace sc
