#pragma once

// A program on a host that makes the product's RemoteRead, one after another and in each of its
// scopes in turn. It drives it as the library does, on one port.

#include <memory>

#include "protocol/agent/agent.h"
#include "protocol/client/remote_read.h"
#include "sim/world.h"

namespace sc::lab {

class RemoteReader : public Actor {
 public:
  static constexpr uint16_t kPort = Network::kPort + 1;

  // `setup` is the host's, which may change, and must outlive it.
  RemoteReader(World& world, NodeId host, const std::shared_ptr<const AgentSetup>& setup);

  void receive(const Packet& packet);

 private:
  enum Reason : uint8_t { kStart, kSilence, kTimeout };

  void wake(uint32_t reason, uint32_t detail) override;
  LocalTime now() const { return LocalTime{world_.now()}; }
  void start();
  void follow_up();
  void end();

  World& world_;
  NodeId host_;
  const std::shared_ptr<const AgentSetup>& setup_;
  Random random_;
  std::vector<std::string> scopes_{"cluster"};
  RemoteRead read_;
  std::vector<Outgoing> outbox_;
  std::optional<RemoteOrder::Bounds> before_;  // while a read is under way
  uint32_t reads_ = 0;                         // timeouts of earlier ones are void,
  uint32_t waits_ = 0;                         // and so are the ends of earlier silences
};

}  // namespace sc::lab
