#pragma once

// Veth pairs, arranged so that a server's cores pay what they would with a network card.
//
// On a plain pair, the core that sends a packet also does the receiver's work in the kernel, and
// copies the packet once more if the receiver uses XDP. Here each end receives in kernel threads,
// which can be pinned and timed. And requests go through a second pair first, whose far end
// forwards them. That puts the extra copy on the askers' cores, and the server finds bare frames in
// a ring, as a card would leave them.
//
//   askers -> ask0 = ask0-on -> to0 = eth0 -> server
//   askers <------------------- to0 = eth0 <- server
//
// A Reflector takes the replies from to0, and the requests that it makes go straight back.

#include "reflector.h"
#include "rig/network.h"

namespace sc::test {

class Cable {
 public:
  // Why this process can't make one.
  static std::optional<std::string> forbidden();

  // To the first server of `network`, before that starts.
  Cable(const Network& network, unsigned senders);
  // Once it runs.
  void plug_in(bool server_uses_xdp);

  unsigned senders() const { return outlets_.size(); }
  // Up to 64 datagrams of kTimePacket bytes, end to end.
  bool send(unsigned sender, ByteView datagrams) const;
  // The server's queue that gets what the calling thread sends. It goes by the thread's core.
  unsigned queue_of_this_core() const;
  // A reply comes back by the queue that its request went to.
  Reflector& reflector() { return *reflector_; }
  unsigned queues() const { return askers_threads_.size(); }

  // The kernel's threads that receive at each end, by queue.
  const std::vector<pid_t>& servers_threads() const { return servers_threads_; }
  const std::vector<pid_t>& askers_threads() const { return askers_threads_; }

 private:
  const Network* network_;
  std::optional<Reflector> reflector_;
  std::vector<Fd> outlets_;
  std::vector<Fd> programs_;
  std::vector<pid_t> servers_threads_;
  std::vector<pid_t> askers_threads_;
};

}  // namespace sc::test
