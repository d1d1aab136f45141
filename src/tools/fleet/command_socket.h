#pragma once

// A command's socket. It gets each server's pass for its address, and puts that on its requests.

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "common/wire/return_address.h"
#include "platform/os/udp.h"

namespace sc {

class CommandSocket {
 public:
  static Result<std::shared_ptr<CommandSocket>> open();
  explicit CommandSocket(UdpSocket socket) : socket_(std::move(socket)) {}

  int fd() const { return socket_.fd(); }
  // `request` is sealed with one of `keys`.
  void send(const Address& to, ByteView request, const AdminKeys& keys);
  std::span<const Received> receive(ReceiveBuffer& buffer) const { return socket_.receive(buffer); }
  // For each packet that is received. True if it offers a pass for a request, which has now been
  // sent again, and so takes one more round trip.
  bool take_pass(const Received& packet, const AdminKeys& keys);

 private:
  struct Held {
    Pass pass{};
    int replaced = 0;  // times since the address last answered a request
  };

  UdpSocket socket_;
  std::map<Address, Held> passes_;
  std::deque<Outgoing> recent_;  // the newest first
};

}  // namespace sc
