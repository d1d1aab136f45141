#pragma once

#include "common/base/bytes.h"
#include "common/wire/address.h"
#include "scenario/nodes.h"

namespace sc::lab {

// Real time, since the simulation began.
using RealTime = Duration;

struct Packet {
  Address from;
  NodeId to = 0;
  uint16_t port = 0;
  Bytes bytes;
  RealTime sent{};
};

class Endpoint {
 public:
  virtual ~Endpoint() = default;
  virtual void receive(Packet packet) = 0;
};

}  // namespace sc::lab
