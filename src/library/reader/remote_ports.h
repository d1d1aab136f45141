#pragma once

// The sockets of a handle for remote reads. Each new one leaves entries in every NAT on the way, so
// they are kept from read to read.

#include <functional>
#include <memory>
#include <vector>

#include "platform/clock/mapping.h"
#include "platform/os/udp.h"

namespace sc {

// Remote reads time their requests by this. It runs on through a suspend.
LocalTime remote_now();

class KeptSocket {
 public:
  // Null if none can be opened.
  static std::unique_ptr<KeptSocket> open(const Address& local);
  explicit KeptSocket(UdpSocket socket);
  KeptSocket(const KeptSocket&) = delete;
  KeptSocket& operator=(const KeptSocket&) = delete;
  ~KeptSocket();

  const UdpSocket& socket() const { return socket_; }
  // A program may close all its descriptors, as one does to become a daemon, and reuse the numbers.
  bool still_open() const;

 private:
  UdpSocket socket_;
  std::optional<FileId> id_;
};

// One port sends. While no server is heard, another takes its place now and then: that takes
// another path, a new entry in a NAT, and maybe another server behind a load balancer. Replies are
// still heard on the earlier ones.
class RemotePorts {
 public:
  using Hear = std::function<void(ByteView packet, LocalTime arrived)>;
  static constexpr size_t kMost = 12;

  explicit RemotePorts(const Address& local) : local_(local) {}

  // Drops those that the program has closed. True if there were any.
  bool drop_closed();
  // False if there is none, and none can be opened.
  bool open_first();
  void change_if_due(LocalTime unheard_since, LocalTime now);
  void send(std::span<const Outgoing> packets);
  void wait(Duration timeout) const;
  // Passes on what has come, and closes the ports that no reply can still be on its way to.
  void drain(const Hear& hear);

 private:
  struct Port {
    std::unique_ptr<KeptSocket> kept;
    LocalTime last_sent;
  };

  bool add(LocalTime now);

  Address local_;
  std::vector<Port> ports_;  // the last one sends
  ReceiveBuffer buffer_{4};
  LocalTime added_;
  LocalTime drained_;
};

}  // namespace sc
