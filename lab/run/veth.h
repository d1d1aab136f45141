#pragma once

// The network of a run by AF_XDP: a namespace of the run's own, with a veth pair for each server.
// The pairs have no addresses. Frames are put on one end and taken off the other, and all other
// traffic uses the namespace's loopback.

#include <string>

#include "common/base/result.h"
#include "scenario/nodes.h"

namespace sc::lab {

inline std::string servers_end(NodeId server) { return fmt::format("server{}", server); }
inline std::string hosts_end(NodeId server) { return fmt::format("hosts{}", server); }

// For this thread, and those that it starts from now on. The namespace ends with the run.
Result<> enter_own_network();
// A reply comes back on the queue that its request took.
// Its ends get the addresses of `server` and `host`.
Result<> add_pair(NodeId server, NodeId host, size_t queues);

}  // namespace sc::lab
