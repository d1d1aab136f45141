#include "programs/server_daemon/control_port.h"

#include "common/base/vectors.h"

namespace sc {
namespace {

// Room for several replies from each of 256 members at once.
constexpr int kQueueBytes = 1 << 20;

}  // namespace

Result<ControlPort> ControlPort::open(const Address& local, ClusterId cluster) {
  auto lanes = TRY(open_shared_port(local, kLanes, {.stamps = true, .receive_bytes = kQueueBytes}));
  std::vector<UdpSocket> other_paths;
  while (other_paths.size() < kPaths - 1) {
    auto socket = TRY(open_for_sending({local.ip, 0}));
    other_paths.push_back(std::move(socket));
  }
  return ControlPort(std::move(lanes), std::move(other_paths), cluster);
}

Result<> ControlPort::favour(const std::vector<Member>& members, SiteId site) {
  std::vector<Address> sources;
  sources.reserve(members.size());
  for (const Member& member : members) sources.push_back(member.address_from(site).control());
  // Unless the kernel sorts, it would hand a share of what arrives to the senders.
  TRY(sort_into_lanes(lanes_, cluster_, sources));
  std::erase_if(senders_, [&](const auto& sender) { return !has(sources, sender.first); });
  for (const Address& source : sources) senders_.try_emplace(source);
  return {};
}

UdpSocket& ControlPort::sender_to(const Address& to) {
  const auto member = senders_.find(to);
  if (member == senders_.end()) return lanes_.front();
  std::optional<UdpSocket>& sender = member->second;
  if (sender) return *sender;
  auto opened =
      UdpSocket::open(lanes_.front().local(), {.sharing = Sharing::further});
  return opened ? sender.emplace(std::move(*opened)) : lanes_.front();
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
  UdpSocket& sender =
      datagram.path == 0 ? sender_to(datagram.to) : other_paths_.at(datagram.path - 1);
  return sender.send(datagram.to, datagram.bytes, from);
}

}  // namespace sc
