#include "programs/server_daemon/control_port.h"

#include <gtest/gtest.h>

#include "rig/network.h"

namespace sc::test {
namespace {

constexpr int kFillsAnyBuffer = 10'000;  // datagrams of 1 kB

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
    for (int n = 0; n < kFillsAnyBuffer; ++n) port.send({dead.address.control(), Bytes(1000)}, {});

    ASSERT_TRUE(port.send({live.address.control(), Bytes{7}}, {}));
    ASSERT_TRUE(wait_readable(listener.fd(), 10s));
    ReceiveBuffer buffer(1);
    EXPECT_EQ(listener.receive(buffer).front().from, local);
  });
}

TEST(ControlPort, RepliesThatFillASlowLinksQueueCrowdOutNoHeartbeat) {
  if (const auto why = Network::forbidden()) GTEST_SKIP() << *why;
  const Network network(1);
  const Address member = Address::parse("10.0.0.1:7341").value();
  const UdpSocket listener = UdpSocket::open(member).value();
  ReceiveBuffer buffer(1);
  network.within(0, [&] {
    ControlPort port = ControlPort::open(Network::address(0).control(), 1).value();
    const auto arrives = [&](PathNumber path) {
      port.send({member, Bytes{7}, 0, path}, {});
      return wait_readable(listener.fd(), 10s) && listener.receive(buffer).size() == 1;
    };
    ASSERT_TRUE(arrives(0));
    Network::shell(
        "tc qdisc add dev eth0 root handle 1: tbf rate 100kbit burst 2k limit 1m && "
        "ip link set eth0 txqueuelen 1000 && tc qdisc add dev eth0 parent 1:1 pfifo_fast");
    const UdpSocket replier = UdpSocket::open(Network::address(0)).value();
    for (int n = 0; n < 2000; ++n) replier.send({member.ip, 9}, Bytes(1000));
    EXPECT_TRUE(arrives(0));
    EXPECT_TRUE(arrives(1));
  });
}

// As those of a command, an agent, its NTP port and a remote read.
TEST(FullSocket, StillSendsFromItsPortAndGetsTheReplies) {
  if (const auto why = Network::forbidden()) GTEST_SKIP() << *why;
  const Network network(1);
  const Address dead = Address::parse("10.0.0.3:7340").value();
  const UdpSocket peer = UdpSocket::open(Address::parse("10.0.0.1:7340").value()).value();
  ReceiveBuffer buffer(1);
  const auto converse = [&](const UdpSocket& socket) {
    const Bytes large(1000);
    const std::array<Sending, 3> batch{
        {{dead, large}, {{dead.ip, 0}, large}, {peer.local(), large}}};
    ASSERT_EQ(socket.send(batch), 2);
    ASSERT_TRUE(wait_readable(peer.fd(), 10s));
    const Address from = peer.receive(buffer).front().from;
    EXPECT_EQ(from.port, socket.local().port);
    peer.send(from, Bytes{7});
    ASSERT_TRUE(wait_readable(socket.fd(), 10s));
    EXPECT_EQ(socket.receive(buffer).size(), 1);
    EXPECT_FALSE(UdpSocket::open(socket.local(), {.sharing = Sharing::further}));
  };
  network.within(0, [&] {
    Network::shell("echo 100000000 >/proc/sys/net/ipv4/neigh/eth0/unres_qlen_bytes");
    for (const Address& local : {kAnyAddress, Network::address(0)}) {
      UdpSocket socket = UdpSocket::open(local).value();
      for (int n = 0; n < kFillsAnyBuffer; ++n) socket.send(dead, Bytes(1000));
      converse(socket);
      socket.change_port();
      converse(socket);
    }
  });
}

}  // namespace
}  // namespace sc::test
