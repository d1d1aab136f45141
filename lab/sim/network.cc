#include "sim/network.h"

#include <algorithm>

namespace sc::lab {
namespace {

constexpr uint32_t kLocalNet = 10;
constexpr uint32_t kWideNet = 100;
// Long enough to cross retries, restarts and elections.
constexpr Duration kMeanReplayDelay = 2s;
constexpr int kInterfacePackets = 1000;  // Linux's default for a device's queue
enum Reason : uint8_t { kAtInterface, kPastInterface };

}  // namespace

Address Network::local_address(NodeId node) { return Address::v4(kLocalNet << 24U | node, kPort); }
Address Network::wide_address(NodeId node) { return Address::v4(kWideNet << 24U | node, kPort); }

Network::Network(Agenda& agenda, const Situation& situation, Random random, Duration packet_cost)
    : agenda_(agenda),
      random_(random),
      endpoints_(situation.nodes.size() + 1),
      packet_cost_(packet_cost) {
  if (packet_cost > 0ns)
    free_at_.resize(std::ranges::count(situation.nodes, false, &NodeSituation::host));
  set_situation(situation);
}

void Network::set_situation(const Situation& situation) {
  situation_ = situation;
  situation_.nodes.emplace_back();
}

void Network::send(NodeId from, uint16_t port, const Address& to, Bytes bytes, Duration wait) {
  const auto target = static_cast<NodeId>(to.ip[13] * 0x10000 + to.ip[14] * 0x100 + to.ip[15]);
  if (target >= endpoints_.size() || situation_.blocked(from, target)) return;
  const SiteIndex here = situation_.nodes[from == operator_id() ? target : from].site;
  const SiteIndex there = target == operator_id() ? here : situation_.nodes[target].site;
  const bool wide = to.ip[12] == kWideNet;
  const Path& path = situation_.path(here, there);
  if ((!wide && (to.ip[12] != kLocalNet || here != there)) || happens(path.loss)) return;

  const auto queued = pass_interface(from);
  if (!queued) return;
  wait += *queued;

  Packet packet{wide ? wide_address(from) : local_address(from), target, to.port, std::move(bytes)};
  packet.from.port = port;
  if (happens(path.duplicate)) launch(packet, path, wait);
  if (happens(path.replay)) launch(packet, path, wait + exponential(random_, kMeanReplayDelay));
  launch(std::move(packet), path, wait);
}

void Network::launch(Packet packet, const Path& path, Duration wait) {
  agenda_.after(wait + path.delay + exponential(random_, path.jitter), *this, kAtInterface,
                flying_.leave(std::move(packet)));
}

std::optional<Duration> Network::pass_interface(NodeId node) {
  if (node >= free_at_.size()) return 0ns;
  const Duration backlog = std::max(free_at_[node] - agenda_.now(), 0ns);
  if (backlog > kInterfacePackets * packet_cost_) return std::nullopt;
  free_at_[node] = agenda_.now() + backlog + exponential(random_, packet_cost_);
  return free_at_[node] - agenda_.now();
}

void Network::wake(uint32_t reason, uint32_t ticket) {
  Packet packet = flying_.collect(ticket);
  const auto queued = reason == kAtInterface ? pass_interface(packet.to) : 0ns;
  if (queued > 0ns) {
    agenda_.after(*queued, *this, kPastInterface, flying_.leave(std::move(packet)));
  } else if (queued) {
    Endpoint& endpoint = *endpoints_[packet.to];
    endpoint.receive(std::move(packet));
  }
}

}  // namespace sc::lab
