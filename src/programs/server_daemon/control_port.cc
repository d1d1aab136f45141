#include "programs/server_daemon/control_port.h"

#include "common/base/vectors.h"

namespace sc {
namespace {

// Room for several replies from each of 256 members at once.
constexpr int kQueueBytes = 1 << 20;

}  // namespace

Result<ControlPort> ControlPort::open(const Address& local, ClusterId cluster) {
  auto lanes = TRY(open_shared_port(
      local, kLanes, {.stamps = true, .receive_bytes = kQueueBytes, .urgent = true}));
  std::vector<UdpSocket> other_paths;
  while (other_paths.size() < kPaths - 1) {
    auto socket = TRY(open_for_sending({local.ip, 0}));
    other_paths.push_back(std::move(socket));
  }
  return ControlPort(std::move(lanes), std::move(other_paths), cluster);
}

Result<> ControlPort::favour(const std::vector<Member>& members, SiteId site,
                             const ServerKeys& keys) {
  std::vector<Address> sources;
  sources.reserve(members.size());
  for (const Member& member : members) sources.push_back(member.address_from(site).control());
  KeyRing ring = keys.server;
  std::ranges::copy(command_keys(keys), std::back_inserter(ring));
  return sort_into_lanes(lanes_, cluster_, sources, ring);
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

bool ControlPort::send(const Outgoing& datagram, const Ip& from) {
  const UdpSocket& sender =
      datagram.path == 0 ? lanes_.front() : other_paths_.at(datagram.path - 1);
  return sender.send(datagram.to, datagram.bytes, from);
}

}  // namespace sc
