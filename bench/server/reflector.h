#pragma once

// Takes the replies that an interface receives, and can turn each into a new request. That costs
// the askers a fraction of what sending does, so they can keep eight of the server's cores busy.

#include <functional>
#include <memory>

#include "platform/xdp/frames.h"
#include "platform/xdp/interface.h"
#include "reflect.h"

namespace sc::test {

class Reflector {
 public:
  // `flow` is that of requests.
  Reflector(const Interface& interface, const Flow& flow);

  // From now on, each reply of kTimePacket bytes is followed by the next of these, as long.
  void reflect(std::span<const Bytes> requests);

  // Shows each reply that is waiting, and returns how many there were. One thread for each queue.
  size_t take(unsigned queue, const std::function<void(ByteView)>& inspect);
  // Replies that were followed by a request, and that were not.
  uint64_t reflected(unsigned queue) const;
  uint64_t retired(unsigned queue) const;

 private:
  Flow flow_;
  std::shared_ptr<Reflection> reflection_;
  std::shared_ptr<Copies> copies_;  // by queue
  Fd link_;
};

}  // namespace sc::test
