#pragma once

// Faults inside a site, where packets go from socket to socket with nothing in between.
// The kernel drops them: the lab borrows a child's socket and attaches a classic BPF filter.

#include <sys/types.h>

#include <vector>

#include "common/base/result.h"
#include "platform/os/fd.h"
#include "run/options.h"
#include "scenario/situation.h"

namespace sc::lab {

// What one node's sockets do. The default needs no change to a new socket.
struct SocketRule {
  struct Peer {
    NodeId node = 0;
    bool blocked = false;

    bool operator==(const Peer&) const = default;
  };

  // A filter sees only what arrives. So a mute node marks what it sends, in the TTL field, and one
  // change to its socket then silences it for thousands of receivers.
  bool marks = false;
  std::vector<Peer> peers;  // servers that go by their address, and not by the next two
  bool deaf = false;
  bool drops_marked = false;
  double loss = 0;

  bool same_filter(const SocketRule& other) const;
  bool operator==(const SocketRule&) const = default;
};

// One for each node. Traffic that passes the relay is left to it.
std::vector<SocketRule> socket_rules(const Scenario& scenario, const Situation& situation,
                                     Lans lans = Lans::relay);

// Changes a socket that is under the rule `before`.
Result<> apply_rule(int socket, const SocketRule& before, const SocketRule& rule);

// For a socket of the lab's own that is bound to every address. SO_BINDTODEVICE would take it out
// of its SO_REUSEPORT group.
Result<> hear_only_loopback(int socket);

struct BorrowedSocket {
  Fd fd;  // ours, for the same socket
  NodeId node = 0;
  ino_t inode = 0;
};

// The UDP sockets that a child has bound to nodes' addresses. None if it has ended.
Result<std::vector<BorrowedSocket>> borrow_sockets(pid_t child);

}  // namespace sc::lab
