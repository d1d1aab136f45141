#include "programs/server_daemon/control_port.h"

#include <gtest/gtest.h>

#include "rig/network.h"

namespace sc::test {
namespace {

Member member_at(const Address& address) {
  Member member{address.text(), "site"};
  member.address = address;
  return member;
}

TEST(ControlPort, ANeighbourThatAnswersNoArpHoldsUpNothingForAnother) {
  if (const auto why = Network::forbidden()) GTEST_SKIP() << *why;
  const Network network(1);
  const Member dead = member_at(Address::parse("10.0.0.3:7340").value());
  const Member live = member_at(Address::parse("10.0.0.1:7340").value());
  const UdpSocket listener = UdpSocket::open(live.address.control()).value();
  const Address local = Network::address(0).control();

  network.within(0, [&] {
    // With this, the kernel keeps more for a neighbour than a socket's buffer holds.
    Network::shell("echo 100000000 >/proc/sys/net/ipv4/neigh/eth0/unres_qlen_bytes");
    ControlPort port = ControlPort::open(local, 1).value();
    ASSERT_TRUE(port.favour({dead, live}, live.site_id()));
    size_t taken = 0;
    while (port.send({dead.address.control(), Bytes(1000)}, {})) ASSERT_LT(++taken, 50'000);

    ASSERT_TRUE(port.send({live.address.control(), Bytes{7}}, {}));
    ASSERT_TRUE(wait_readable(listener.fd(), 10s));
    ReceiveBuffer buffer(1);
    EXPECT_EQ(listener.receive(buffer).front().from, local);
  });
}

}  // namespace
}  // namespace sc::test
