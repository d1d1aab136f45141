#include "server_daemon/control_port.h"

namespace sc {
namespace {

// Room for several replies from each of 256 members at once.
constexpr int kQueueBytes = 1 << 20;

}  // namespace

Result<ControlPort> ControlPort::open(const Address& local, ClusterId cluster) {
  return open_shared_port(local, kLanes, {.stamps = true, .receive_bytes = kQueueBytes})
      .map([&](std::vector<UdpSocket> lanes) { return ControlPort(std::move(lanes), cluster); });
}

Result<> ControlPort::favour(const std::vector<Member>& members, SiteId site) {
  std::vector<Address> sources;
  sources.reserve(members.size());
  for (const Member& member : members) sources.push_back(member.address_from(site).control());
  return sort_into_lanes(lanes_, cluster_, sources);
}

std::optional<Duration> ControlPort::watch(std::span<pollfd, kLanes> fds) const {
  const auto now = Stopwatch::now();
  std::optional<Duration> shortest_rest;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const Duration rest = rests_until_[lane] - now;
    fds[lane] = {.fd = rest > 0ns ? -1 : lanes_[lane].fd(), .events = POLLIN};
    if (rest > 0ns) shortest_rest = std::min(rest, shortest_rest.value_or(rest));
  }
  return shortest_rest;
}

bool ControlPort::send(const Outgoing& datagram, const Instant& before, const Ip& from) {
  uint64_t serial = 0;
  if (datagram.tag != 0) {
    serial = ++serial_;
    tagged_[serial % tagged_.size()] = {serial, datagram.tag, before};
  }
  return lanes_.front().send(datagram.to, datagram.bytes, serial, from);
}

std::optional<ControlPort::Stamped> ControlPort::next_stamp() {
  while (const auto stamp = lanes_.front().next_transmit_stamp()) {
    const Tagged& sent = tagged_[stamp->tag % tagged_.size()];
    if (sent.serial == stamp->tag) return Stamped{sent.tag, sent.before, stamp->stamp};
  }
  return std::nullopt;
}

}  // namespace sc
