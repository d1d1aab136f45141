#include "library/reader/remote_ports.h"

#include <algorithm>

#include "platform/clock/machine.h"

namespace sc {
namespace {

// In between, a port sends for half as long as no server has been heard.
constexpr Duration kShortestUse = 50ms;
constexpr Duration kLongestUse = 1s;
constexpr Duration kLatestReply = 3s;
// More than a socket's queue holds.
constexpr int kMostBatches = 256;

std::optional<FileId> id_behind(int fd) {
  struct stat status{};
  return fstat(fd, &status) == 0 ? std::optional{FileId::of(status)} : std::nullopt;
}

}  // namespace

LocalTime remote_now() { return LocalTime{system_clock(CLOCK_BOOTTIME)}; }

std::unique_ptr<KeptSocket> KeptSocket::open(const Address& local) {
  auto opened = UdpSocket::open(local, {.stamps = true});
  return opened ? std::make_unique<KeptSocket>(std::move(*opened)) : nullptr;
}

KeptSocket::KeptSocket(UdpSocket socket)
    : socket_(std::move(socket)), id_(id_behind(socket_.fd())) {}

KeptSocket::~KeptSocket() {
  if (!still_open()) socket_.abandon();
}

bool KeptSocket::still_open() const { return id_behind(socket_.fd()) == id_; }

bool RemotePorts::drop_closed() {
  return std::erase_if(ports_, [](const Port& port) { return !port.kept->still_open(); }) > 0;
}

bool RemotePorts::open_first() { return !ports_.empty() || add(remote_now()); }

bool RemotePorts::add(LocalTime now) {
  added_ = now;
  auto kept = KeptSocket::open(local_);
  if (!kept) return false;
  ports_.push_back({std::move(kept), now});
  return true;
}

void RemotePorts::change_if_due(LocalTime unheard_since, LocalTime now) {
  const Duration use = std::clamp((now - unheard_since) / 2, kShortestUse, kLongestUse);
  if (ports_.size() < kMost && now - std::max(unheard_since, added_) >= use) add(now);
}

void RemotePorts::send(std::span<const Outgoing> packets) {
  Port& port = ports_.back();
  for (const Outgoing& packet : packets) port.kept->socket().send(packet.to, packet.bytes);
  port.last_sent = remote_now();
}

void RemotePorts::wait(Duration timeout) const {
  std::array<pollfd, kMost> fds{};
  for (size_t n = 0; n < ports_.size(); ++n) fds.at(n) = {ports_[n].kept->socket().fd(), POLLIN, 0};
  wait_for(std::span(fds).first(ports_.size()), timeout);
}

void RemotePorts::drain(const Hear& hear) {
  const LocalTime began = remote_now();
  const auto arrival_of = [&](const Received& packet) {
    const LocalTime now = remote_now();
    const Duration age = packet.stamp ? system_clock(CLOCK_REALTIME) - *packet.stamp : 0ns;
    return std::min(std::max(now - age, drained_), now);  // the wall clock may have stepped
  };
  for (const Port& port : ports_) {
    for (int batches = 0; batches < kMostBatches; ++batches) {
      const auto packets = port.kept->socket().receive(buffer_);
      for (const Received& packet : packets) hear(packet.bytes, arrival_of(packet));
      if (packets.size() < buffer_.capacity()) break;
    }
  }
  drained_ = began;
  while (ports_.size() > 1 && began - ports_.front().last_sent > kLatestReply)
    ports_.erase(ports_.begin());
}

}  // namespace sc
