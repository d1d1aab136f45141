#pragma once

// The way out for thousands of hosts: one UDP socket, and perhaps an AF_XDP queue to each of their
// site's servers. Times are the true clock's.

#include <functional>
#include <map>

#include "platform/clock/machine.h"
#include "platform/os/udp.h"
#include "platform/xdp/queue.h"
#include "scenario/nodes.h"

namespace sc::lab {

class CrowdPort {
 public:
  using OnDeparture = std::function<void(NodeId host, uint64_t tag, Duration before)>;
  struct Reply {
    Address from;
    ByteView bytes;
    Duration arrived{};  // or earlier
  };
  using OnReplies = std::function<void(std::span<const Reply>)>;

  static Result<CrowdPort> open(const Address& local);
  // Requests for `flow.to` take this queue from now on.
  void add_queue(const Flow& flow, XdpQueue queue);

  void put(NodeId host, Outgoing request);
  // Sends all that was put, and returns how many. Each one's time is from before it left.
  size_t flush(const OnDeparture& on_departure);
  // Takes all that has arrived, in batches.
  void drain(const OnReplies& on_replies);

 private:
  struct Request {
    NodeId host = 0;
    Outgoing packet;
  };
  struct Cable {
    Flow flow;
    XdpQueue queue;
  };

  explicit CrowdPort(UdpSocket socket) : socket_(std::move(socket)) {}
  // These two return a time from before the first request left.
  Duration send_by_socket(std::span<const Request> requests) const;
  static Duration send_by_cable(Cable& cable, std::span<const Request> requests);
  size_t hand_over(std::span<const Received> packets, const OnReplies& on_replies);

  UdpSocket socket_;
  std::map<Address, Cable> cables_;
  ReceiveBuffer buffer_{XdpQueue::kBatch};
  WallHistory history_;
  std::vector<Reply> replies_;
  std::map<std::pair<Address, size_t>, std::vector<Request>> waiting_;  // by server and size
};

}  // namespace sc::lab
