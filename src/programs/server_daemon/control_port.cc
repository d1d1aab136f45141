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
  std::erase_if(senders_, [&](auto& sender) {
    if (has(sources, sender.first)) return false;
    if (sender.second) std::erase(stamping_, &*sender.second);
    return true;
  });
  for (const Address& source : sources) senders_.try_emplace(source);
  return {};
}

UdpSocket& ControlPort::sender_to(const Address& to) {
  const auto member = senders_.find(to);
  if (member == senders_.end()) return lanes_.front();
  std::optional<UdpSocket>& sender = member->second;
  if (sender) return *sender;
  auto opened =
      UdpSocket::open(lanes_.front().local(), {.stamps = true, .sharing = Sharing::further});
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

bool ControlPort::send(const Outgoing& datagram, const Instant& before, const Ip& from) {
  UdpSocket& sender =
      datagram.path == 0 ? sender_to(datagram.to) : other_paths_.at(datagram.path - 1);
  uint64_t serial = 0;
  if (datagram.tag != 0) {
    serial = ++serial_;
    tagged_[serial % tagged_.size()] = {serial, datagram.tag, before};
    if (!has(stamping_, &sender)) stamping_.push_back(&sender);
  }
  return sender.send(datagram.to, datagram.bytes, serial, from);
}

std::vector<ControlPort::Stamped> ControlPort::take_stamps() {
  std::vector<pollfd> fds;
  fds.reserve(stamping_.size());
  for (const UdpSocket* socket : stamping_) fds.push_back({.fd = socket->fd()});
  wait_for(fds, 0ns);
  std::vector<Stamped> stamps;
  for (size_t n = 0; n < fds.size(); ++n) {
    if (fds[n].revents == 0) continue;
    while (const auto stamp = stamping_[n]->next_transmit_stamp()) {
      const Tagged& sent = tagged_[stamp->tag % tagged_.size()];
      if (sent.serial == stamp->tag) stamps.push_back({sent.tag, sent.before, stamp->stamp});
    }
  }
  return stamps;
}

}  // namespace sc
