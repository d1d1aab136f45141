#include "scenario/obstacle.h"

#include <algorithm>

namespace sc::lab {
namespace {

constexpr size_t kIpv4AndUdpHeaders = 28;

}  // namespace

Obstacle::Obstacle(const Fault& fault, std::vector<NodeId> targets,
                   std::optional<std::vector<NodeId>> peers, uint64_t salt)
    : hindrance_(fault.hindrance),
      direction_(fault.direction),
      targets_(std::move(targets)),
      peers_(std::move(peers)),
      salt_(salt),
      refilled_at_(hindrance_.cap ? 2 * targets_.size() : 0) {}

bool Obstacle::lies_between(NodeId from, NodeId to) const {
  const auto faces = [this](NodeId target, NodeId peer) {
    return std::ranges::binary_search(targets_, target) &&
           (peers_ ? std::ranges::binary_search(*peers_, peer)
                   : !std::ranges::binary_search(targets_, peer));
  };
  return (direction_ != Direction::in && faces(from, to)) ||
         (direction_ != Direction::out && faces(to, from));
}

bool Obstacle::severs(NodeId from, NodeId to) const {
  return hindrance_.dead == hindrance_.paths && lies_between(from, to);
}

// The way back is a flow of its own, as it is to real routers.
uint64_t Obstacle::path_of(const Crossing& packet) const {
  const uint64_t ends = uint64_t{packet.from} << 32U | packet.to;
  const uint64_t ports = uint64_t{packet.from_port} << 16U | packet.to_port;
  return Random(Random(salt_ ^ ends)() ^ ports).below(hindrance_.paths);
}

// A token bucket, kept as one time so that threads need no lock.
bool Obstacle::within_cap(NodeId node, Direction way, Duration now) {
  const auto found = std::ranges::lower_bound(targets_, node);
  if (!hindrance_.cap || found == targets_.end() || *found != node) return true;
  if (direction_ != Direction::both && direction_ != way) return true;
  const Duration gap = scaled(1s, 1 / hindrance_.cap->packets_per_s);
  auto& refilled_at = refilled_at_[2 * (found - targets_.begin()) + (way == Direction::in ? 0 : 1)];
  Duration seen = refilled_at;
  while (seen + gap <= now + hindrance_.cap->burst * gap) {
    if (refilled_at.compare_exchange_weak(seen, std::max(seen, now) + gap)) return true;
  }
  return false;
}

std::optional<Duration> Obstacle::cross(const Crossing& packet, Duration now) {
  if (!within_cap(packet.from, Direction::out, now) || !within_cap(packet.to, Direction::in, now))
    return std::nullopt;
  if (!lies_between(packet.from, packet.to)) return 0ns;
  if (hindrance_.mtu && packet.payload + kIpv4AndUdpHeaders > *hindrance_.mtu) return std::nullopt;
  // The dead paths come first, and then the longer ones.
  const uint64_t path = path_of(packet);
  if (path < hindrance_.dead) return std::nullopt;
  const auto nth = static_cast<int64_t>(path - hindrance_.dead + 1);
  return nth <= hindrance_.longer ? hindrance_.longer_by * nth / hindrance_.longer : 0ns;
}

}  // namespace sc::lab
