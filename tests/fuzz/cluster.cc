// Three servers and a host run in memory while the input tampers with their packets, disks and
// notes. Signatures and checksums are put right, so the changes reach all that lies behind them.

#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "platform/config/key_files.h"
#include "protocol/agent/agent.h"
#include "protocol/quorum/store.h"
#include "protocol/responder/responder.h"
#include "protocol/server/server.h"
#include "tampering.h"
#include "tools/admin/operation.h"

namespace sc {
namespace {

constexpr size_t kServers = 3;
constexpr size_t kHost = kServers;
constexpr size_t kAdmin = kHost + 1;

Address address_of(size_t node) { return Address::v4(0x7f000001 + node, 7340); }

struct Packet {
  Address from;
  Address to;
  Bytes bytes;
};

class World {
 public:
  World() {
    for (size_t i = 0; i < kServers; ++i)
      roster_.members.push_back(
          {"s" + std::to_string(i), i < 2 ? "a" : "b", address_of(i), address_of(i)});
    for (size_t i = 0; i < kServers; ++i) {
      nodes_[i].setup = {
          roster_.members[i],
          keys_,
          {address_of(0), address_of(1)},
          founding_record(keys_.cluster, roster_, std::nullopt, now_of(nodes_[i]).wall)};
      restart(i, false);
    }
  }

  void restart(size_t i, bool reboot) {
    Node& node = nodes_[i];
    if (reboot) {
      node.setup.note.reset();
      ++node.oscillator;
    }
    node.setup.random_seed = ++starts_;
    node.server.emplace(node.setup, now_of(node));
  }

  std::optional<Bytes>& stored(size_t i, bool disk) {
    return disk ? nodes_[i].setup.disk : nodes_[i].setup.note;
  }

  // Delivers one packet, or else runs the timers that are next.
  void step() {
    if (flying_.empty()) {
      run_timers();
      return;
    }
    const Packet packet = std::move(flying_.front());
    flying_.pop_front();
    time_ += 10us;
    deliver(packet);
  }

  Packet& next_packet() {
    for (int i = 0; i < 100 && flying_.empty(); ++i) run_timers();
    if (flying_.empty()) flying_.push_back({address_of(kHost), address_of(0), {}});
    return flying_.front();
  }

  Bytes signed_as(Channel channel, ByteView body) const {
    if (channel <= Channel::host_reply)
      return seal(channel, keys_.cluster, host_keys_.ring[0], body, host_keys_.id);
    if (channel != Channel::server) return seal(channel, keys_.cluster, keys_.admin[0], body);
    const quorum::PathMark mark{.hallmark = hallmark_of(keys_.server[0])};
    return seal(channel, keys_.cluster, keys_.server[0], body, std::bit_cast<uint64_t>(mark));
  }

 private:
  struct Node {
    ServerSetup setup;
    OscillatorId oscillator = 1;
    std::optional<Server> server;
  };

  Now now_of(const Node& node) const {
    return {{node.oscillator + (id_of(node.setup.self.name) << 8), time_},
            1'800'000'000s + time_.time_since_epoch()};
  }

  void carry_out(Node& node, Actions work) {
    for (;;) {
      if (work.note) node.setup.note = work.note;
      for (Outgoing& send : work.sends) {
        check(send.bytes.size() <= kLargestDatagram, "a datagram fits the MTU");
        flying_.push_back({node.setup.self.address.control(), send.to, std::move(send.bytes)});
      }
      if (!work.save) return;
      const Save save = *std::exchange(work, {}).save;
      node.setup.disk = save.record;
      node.server->on_saved(save.serial, true, now_of(node), work);
    }
  }

  void send_from(size_t node, auto sends) {
    for (Outgoing& send : sends)
      flying_.push_back({address_of(node), send.to, std::move(send.bytes)});
  }

  void run_timers() {
    LocalTime due = std::min(agent_.next_timer(), time_ + 1s);
    for (const Node& node : nodes_) due = std::min(due, node.server->next_timer());
    time_ = std::max(due, time_ + 1us);
    for (Node& node : nodes_) {
      if (node.server->next_timer() > time_) continue;
      Actions work;
      node.server->on_timer(now_of(node), work);
      carry_out(node, std::move(work));
    }
    Outbox sends;
    agent_.on_timer({1, time_}, sends);
    send_from(kHost, std::move(sends));
    std::vector<Outgoing> asks;
    founding_.on_timer(time_, asks);
    send_from(kAdmin, std::move(asks));
  }

  void answer_host(Node& node, const Packet& request) {
    ReplyBuffer buffer;
    const Now now = now_of(node);
    const Response response =
        responder_.respond(request.bytes, time_, now.instant, node.server->service(), buffer);
    check(response.reply.size() <= request.bytes.size(), "no reply is larger than its request");
    if (response.handback) node.server->on_handback(*response.handback, now);
    if (!response.reply.empty())
      flying_.push_back({request.to, request.from, {response.reply.begin(), response.reply.end()}});
  }

  void deliver(const Packet& packet) {
    const Incoming incoming{packet.from, packet.bytes, time_};
    if (packet.to == address_of(kHost)) {
      Outbox sends;
      agent_.on_packet(incoming, {1, time_}, sends);
      send_from(kHost, std::move(sends));
      agent_.report();
    }
    if (packet.to == address_of(kAdmin)) {
      std::vector<Outgoing> asks;
      founding_.on_packet(packet.bytes, time_, asks);
      send_from(kAdmin, std::move(asks));
    }
    for (Node& node : nodes_) {
      if (packet.to == node.setup.self.address) answer_host(node, packet);
      if (packet.to != node.setup.self.address.control()) continue;
      Actions work;
      node.server->on_packet(incoming, now_of(node), work);
      carry_out(node, std::move(work));
    }
  }

  ServerKeys keys_{7, {{1, {1}}}, {{1, {2}}}, {{1, {3}}}};
  HostKeys host_keys_ = host_keys_of(keys_, 1);
  Roster roster_{.version = 1, .settings = {.unmasked_sites = {"b"}}};
  LocalTime time_{1h};
  uint64_t starts_ = 0;
  std::array<Node, kServers> nodes_;
  Responder responder_{keys_};
  Agent agent_{std::make_shared<AgentSetup>(AgentSetup{host_keys_, id_of("a"), {address_of(0)}}), 1,
               Instant{1, time_}};
  Operation founding_{{admin_keys_of(keys_), {address_of(0)}}, Found{}, 1, time_, 1min};
  std::deque<Packet> flying_;
};

void alter_record(std::optional<Bytes>& record, FuzzedDataProvider& input) {
  if (!record || record->size() < sizeof(Digest) || input.ConsumeBool()) {
    record = some_bytes(input, 200);
    return;
  }
  overwrite_behind_checksum(*record, input);
}

void alter_packet(World& world, FuzzedDataProvider& input) {
  Bytes& packet = world.next_packet().bytes;
  const auto header = peek(packet);
  if (!header || packet.size() <= kHeaderSize + kMacSize) return;
  Bytes body(packet.begin() + kHeaderSize, packet.end() - kMacSize);
  overwrite_part(body, input);
  packet = world.signed_as(header->channel, body);
}

void act(World& world, FuzzedDataProvider& input) {
  switch (input.ConsumeIntegralInRange(0, 9)) {
    case 0:
      world.next_packet().bytes = some_bytes(input, kLargestReceived);
      break;
    case 1: {
      const auto channel = static_cast<Channel>(input.ConsumeIntegralInRange(1, 5));
      world.next_packet().bytes = world.signed_as(channel, some_bytes(input, 1100));
      break;
    }
    case 2: {
      const auto server = input.ConsumeIntegralInRange<size_t>(0, kServers - 1);
      for (const bool disk : {false, true})
        if (input.ConsumeBool()) alter_record(world.stored(server, disk), input);
      world.restart(server, input.ConsumeBool());
      break;
    }
    case 3:
    case 4:
      for (int steps = input.ConsumeIntegral<uint8_t>(); steps > 0; --steps) world.step();
      break;
    default:
      alter_packet(world, input);
  }
  world.step();
}

}  // namespace
}  // namespace sc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  sc::World world;
  for (int acts = 0; acts < 40 && input.remaining_bytes() > 0; ++acts) sc::act(world, input);
  for (int steps = 0; steps < 100; ++steps) world.step();
  return 0;
}
