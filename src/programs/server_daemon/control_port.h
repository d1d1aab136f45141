#pragma once

// The control thread's sockets, and which of them to listen to now.

#include <array>
#include <chrono>
#include <optional>
#include <span>

#include "programs/server_daemon/lanes.h"

namespace sc {

class ControlPort {
 public:
  static Result<ControlPort> open(const Address& local, ClusterId cluster);

  // Gives the members, as `site` reaches them, a lane of their own, and so all who have a key.
  Result<> favour(const std::vector<Member>& members, SiteId site, const ServerKeys& keys = {});

  // Fills in what to poll for, and returns how long that holds, if not for ever.
  std::optional<Duration> watch(std::span<pollfd, kLanes> fds) const;

  // Hands `take` what has arrived, a batch at a time. It empties the members' lanes, within reason.
  // The others get one batch, and then rest for long enough that each has a tenth of the thread.
  template <class Take>
  void receive(std::span<const pollfd, kLanes> polled, const Take& take) {
    for (size_t lane = 1; lane < kLanes; ++lane) {
      if (polled[lane].revents == 0 || lane == kHallmarkedMembers) continue;
      const auto start = Stopwatch::now();
      take(lanes_[lane].receive(buffer_));
      const auto end = Stopwatch::now();
      rests_until_[lane] = end + std::clamp<Duration>(9 * (end - start), 500us, 10ms);
    }
    for (const size_t lane : {size_t{0}, kHallmarkedMembers}) {
      for (size_t round = 0; round < kMostRounds; ++round) {
        const auto batch = lanes_[lane].receive(buffer_);
        take(batch);
        if (batch.size() < buffer_.capacity()) break;
      }
    }
  }

  // `from` is as in Sending.
  bool send(const Outgoing& datagram, const Ip& from);

  // For another thread to send from. Its queue is not the one that heartbeats leave through.
  const UdpSocket& side_socket() const { return lanes_[static_cast<size_t>(Lane::strangers)]; }

 private:
  using Stopwatch = std::chrono::steady_clock;
  static constexpr auto kHallmarkedMembers = static_cast<size_t>(Lane::hallmarked_members);
  static constexpr size_t kBatch = 32;
  static constexpr size_t kMostRounds = 128;

  ControlPort(std::vector<UdpSocket> lanes, std::vector<UdpSocket> other_paths, ClusterId cluster)
      : lanes_(std::move(lanes)), other_paths_(std::move(other_paths)), cluster_(cluster) {}

  std::vector<UdpSocket> lanes_;        // the first also sends, on path 0
  std::vector<UdpSocket> other_paths_;  // from path 1 on, on ports that the kernel picked
  ClusterId cluster_;
  ReceiveBuffer buffer_{kBatch};
  std::array<Stopwatch::time_point, kLanes> rests_until_{};
};

}  // namespace sc
