#pragma once

// The person at the command line, who changes the cluster through the product's own Operation.

#include <functional>
#include <map>
#include <utility>

#include "sim/world.h"
#include "tools/admin/operation.h"

namespace sc::lab {

// Each secret becomes one that follows from the cluster's id and the key's kind and generation, so
// that a run repeats to the last byte of its MACs.
ServerKeys with_repeatable_secrets(ServerKeys keys);

class Operator : public Actor, public Endpoint {
 public:
  // `distribute` gives keys to every other node, those with an odd or an even number.
  using Distribute = std::function<void(const ServerKeys& keys, bool odd)>;
  Operator(World& world, ServerKeys keys, Roster roster, Distribute distribute);

  // Asks until the cluster acknowledges, or until the next call for that server.
  void set_member(NodeId server, bool member);
  bool awaits_change() const;
  // Whether a `recover` has been done since the last call.
  bool take_recovered() { return std::exchange(recovered_, false); }
  // One try, as the command makes. Founding goes on until it is done. With `only_site`, no other
  // site's servers can be reached.
  void run(Goal goal, std::optional<SiteIndex> only_site = {});
  // Unless a rotation is under way.
  void rotate_keys();

 private:
  enum Reason : uint8_t { kOperation, kRetry, kRotate };
  struct Task {
    Goal goal;
    std::optional<NodeId> server;        // whose membership it changes
    std::optional<Operation> operation;  // absent between tries
    LocalTime planned = kNever;
    std::optional<SiteIndex> only_site;
  };

  void wake(uint32_t reason, uint32_t detail) override;
  void receive(Packet packet) override;
  LocalTime now() const { return LocalTime{world_.now()}; }
  void add(Task task);
  void attempt(uint16_t port);
  void follow_up(uint16_t port);
  void conclude(uint16_t port, const AdminResult& result);
  void rotate(uint32_t half_step);

  World& world_;
  ServerKeys keys_;
  Roster known_;
  Distribute distribute_;
  std::map<uint16_t, Task> tasks_;  // by the port that each asks from
  uint16_t next_port_ = 0;
  std::vector<Outgoing> outbox_;
  bool rotating_ = false;
  bool recovered_ = false;
};

}  // namespace sc::lab
