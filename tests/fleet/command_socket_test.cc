#include "tools/fleet/command_socket.h"

#include <gtest/gtest.h>

#include "platform/os/fd.h"

namespace sc::test {
namespace {

// As behind a load balancer that gives each datagram to the next server.
TEST(CommandSocket, GetsARequestThroughWhereServersShareAnAddress) {
  const AdminKeys admin{7, {Key{1, {1}}}};
  const ServerKeys keys{.cluster = 7, .admin = admin.ring};
  const std::array issuers{PassIssuer{Secret{2}}, PassIssuer{Secret{3}}, PassIssuer{Secret{4}}};
  const UdpSocket servers = UdpSocket::open(Address::v4(0x7f000001, 0)).value();
  const auto command = CommandSocket::open().value();
  ReceiveBuffer buffer(1);
  size_t turn = 0;
  for (uint8_t repeat = 0; repeat < 20; ++repeat) {
    const Bytes body(9, repeat);
    command->send(servers.local(), seal(Channel::admin_request, 7, admin.ring[0], body), admin);
    while (wait_readable(servers.fd(), 20ms)) {
      const Received request = servers.receive(buffer).front();
      const auto offer = issuers.at(turn++ % 3).challenge(request.bytes, request.from, keys, 1s);
      if (!offer) return;
      servers.send(request.from, *offer);
      ASSERT_TRUE(wait_readable(command->fd(), 30s));
      command->take_pass(command->receive(buffer).front(), admin);
    }
  }
  FAIL() << "no request bore the pass of the server that got it";
}

}  // namespace
}  // namespace sc::test
