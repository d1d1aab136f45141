#pragma once

// An AF_XDP socket on one queue of an interface. For one thread; no call but `open` blocks.

#include <memory>

#include "platform/clock/machine.h"
#include "platform/xdp/frames.h"

namespace sc {

class XdpQueue {
 public:
  static constexpr size_t kBatch = 64;

  static Result<XdpQueue> open(const Interface& interface, unsigned queue);
  XdpQueue(XdpQueue&&) noexcept;
  XdpQueue& operator=(XdpQueue&&) noexcept;
  ~XdpQueue();

  int fd() const;  // poll it for POLLIN

  // Up to kBatch datagrams, valid until the next call. Their stamps are on CLOCK_REALTIME as it is
  // during this call, so they convert like a socket's.
  std::span<const Received> receive();
  // The way back to the sender of one of those.
  Flow way_back(const Received& datagram) const;

  // Puts a datagram in line for `flush`. False if too many have yet to leave.
  bool stage(const Flow& flow, ByteView payload);
  // What the interface can't take now is lost, or leaves with a later call.
  void flush();

 private:
  struct Rings;
  XdpQueue(std::unique_ptr<Rings> rings, const LinkAddress& own, const Machine& machine);

  std::unique_ptr<Rings> rings_;
  LinkAddress own_;
  Machine machine_;
  std::vector<Received> received_;
  std::vector<Flow> flows_;      // of `received_`
  std::vector<uint64_t> lent_;   // the frames that `received_` points into
  std::vector<uint64_t> spare_;  // frames to send from
};

}  // namespace sc
