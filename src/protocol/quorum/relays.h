#pragma once

// How a steerer, of the cluster or of a narrower scope, finds a way to a server that doesn't answer
// it directly. It sends its next messages through other members too. An answer comes back the way
// that its question took, and so names a relay that works in both directions.

#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/quorum/context.h"

namespace sc::quorum {

// The members to try as relays, as of one event.
class RelaySearch {
 public:
  // `in_reach` tells whether a member answers directly.
  RelaySearch(Context& context, const std::function<bool(ServerId)>& in_reach);

  // To a server that has not answered by any way for `silence`.
  void send(ServerId to, const Packed& message, Duration silence);

 private:
  Context* context_;
  std::vector<ServerId> relays_;  // one of each site
  size_t sent_ = 0;
};

// The questions of the layer above, which it repeats until they are answered.
class Questions {
 public:
  explicit Questions(Context& context) : context_(&context) {}

  void ask(ServerId to, const Packed& message);
  void on_answer(ServerId from, ServerId via);

 private:
  // When a server was first asked since its last answer, and since its last direct one.
  struct Open {
    std::optional<AwakeTime> by_any_way;
    AwakeTime directly;
  };

  bool overdue(AwakeTime asked) const {
    return context_->now - asked >= context_->timing().relay_after();
  }

  Context* context_;
  std::unordered_map<ServerId, Open> open_;
};

}  // namespace sc::quorum
