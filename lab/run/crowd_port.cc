#include "run/crowd_port.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <cstring>

#include "platform/os/socket_address.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr int kQueueBytes = 4 << 20;
// Of the largest size, they must fit in 64 KiB.
constexpr size_t kMostSegments = 48;
// Frames leave one by one, and the wait for those ahead is width.
constexpr size_t kMostFrames = 16;

}  // namespace

Result<CrowdPort> CrowdPort::open(const Address& local) {
  return UdpSocket::open(local, {.stamps = true, .receive_bytes = kQueueBytes})
      .map([](UdpSocket&& socket) { return CrowdPort(std::move(socket)); });
}

void CrowdPort::add_queue(const Flow& flow, XdpQueue queue) {
  cables_.emplace(flow.to, Cable{flow, std::move(queue)});
}

void CrowdPort::put(NodeId host, Outgoing request) {
  auto& line = waiting_[{request.to, request.bytes.size()}];
  line.push_back({host, std::move(request)});
}

size_t CrowdPort::flush(const OnDeparture& on_departure) {
  size_t count = 0;
  for (auto& [kind, requests] : waiting_) {
    const auto cable = cables_.find(kind.first);
    const size_t most = cable == cables_.end() ? kMostSegments : kMostFrames;
    for (std::span<const Request> left = requests; !left.empty();) {
      const auto batch = left.first(std::min(left.size(), most));
      left = left.subspan(batch.size());
      const Duration before =
          cable == cables_.end() ? send_by_socket(batch) : send_by_cable(cable->second, batch);
      for (const auto& [host, packet] : batch) {
        if (packet.tag != 0) on_departure(host, packet.tag, before);
      }
    }
    count += requests.size();
    requests.clear();
  }
  return count;
}

// By UDP_SEGMENT they pass the network stack as one, and become datagrams at the server's socket.
// Those that the kernel refuses are lost, as on any network.
Duration CrowdPort::send_by_socket(std::span<const Request> requests) const {
  std::array<iovec, kMostSegments> parts;
  for (size_t n = 0; n < requests.size(); ++n) {
    const Bytes& bytes = requests[n].packet.bytes;
    parts.at(n) = {const_cast<uint8_t*>(bytes.data()), bytes.size()};
  }
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> option{};
  SocketAddress to(requests.front().packet.to, /*ipv6=*/false);
  const msghdr message{.msg_name = to.raw(),
                       .msg_namelen = to.size,
                       .msg_iov = parts.data(),
                       .msg_iovlen = requests.size(),
                       .msg_control = option.data(),
                       .msg_controllen = option.size()};
  cmsghdr& header = *static_cast<cmsghdr*>(message.msg_control);
  header.cmsg_len = CMSG_LEN(sizeof(uint16_t));
  header.cmsg_level = SOL_UDP;
  header.cmsg_type = UDP_SEGMENT;
  const auto size = static_cast<uint16_t>(parts.front().iov_len);
  std::memcpy(CMSG_DATA(&header), &size, sizeof size);
  const Duration before = true_now();
  sendmsg(socket_.fd(), &message, 0);
  return before;
}

Duration CrowdPort::send_by_cable(Cable& cable, std::span<const Request> requests) {
  for (const Request& request : requests) cable.queue.stage(cable.flow, request.packet.bytes);
  const Duration before = true_now();
  cable.queue.flush();
  return before;
}

void CrowdPort::drain(const OnReplies& on_replies) {
  while (hand_over(socket_.receive(buffer_), on_replies) == XdpQueue::kBatch) {
  }
  for (auto& [server, cable] : cables_) {
    while (hand_over(cable.queue.receive(), on_replies) == XdpQueue::kBatch) {
    }
  }
}

size_t CrowdPort::hand_over(std::span<const Received> packets, const OnReplies& on_replies) {
  // With no offsets, the machine's counter is the true clock.
  history_.add(Machine{}.sample_wall());
  const Duration now = true_now();
  replies_.clear();
  for (const auto& [from, to, bytes, stamp] : packets)
    replies_.push_back({from, bytes, stamp ? std::min(history_.no_earlier(*stamp), now) : now});
  on_replies(replies_);
  return packets.size();
}

}  // namespace sc::lab
