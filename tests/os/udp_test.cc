#include "platform/os/udp.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "support/basics.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

Address at(std::string_view text) { return Address::parse(text).value_or(Address{}); }
Duration wall() { return std::chrono::system_clock::now().time_since_epoch(); }

struct Arrival {
  Address from;
  Ip to;
  std::string text;
  Duration stamp;  // 0: none
};

std::vector<Arrival> receive(const UdpSocket& socket, size_t count) {
  ReceiveBuffer buffer(4);
  std::vector<Arrival> all;
  while (all.size() < count && wait_readable(socket.fd(), 10s)) {
    for (const Received& one : socket.receive(buffer)) {
      all.push_back({one.from, one.to, std::string{as_text(one.bytes)}, one.stamp.value_or(0ns)});
    }
  }
  return all;
}

class Udp : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (!UdpSocket::open(at(GetParam()))) GTEST_SKIP() << "no such loopback address here";
  }
  static UdpSocket open() { return UdpSocket::open(at(GetParam()), {.stamps = true}).value(); }
};

INSTANTIATE_TEST_SUITE_P(Families, Udp, testing::Values("127.0.0.1:0", "[::1]:0"));

TEST_P(Udp, ABatchArrivesInOrderDespiteADatagramThatIsRefused) {
  const UdpSocket sender = open();
  const UdpSocket receiver = open();
  std::vector<std::string> texts(70);
  std::vector<Sending> batch;
  for (size_t n = 0; n < texts.size(); ++n) {
    texts[n] = std::to_string(n);
    batch.push_back({receiver.local(), as_bytes(texts[n])});
    if (n % 9 == 0) batch.push_back({{receiver.local().ip, 0}, as_bytes("no port")});
  }
  EXPECT_EQ(sender.send(batch), texts.size());
  const auto arrived = receive(receiver, texts.size());
  ASSERT_EQ(arrived.size(), texts.size());
  for (size_t n = 0; n < texts.size(); ++n) {
    EXPECT_EQ(arrived[n].text, texts[n]);
    EXPECT_EQ(arrived[n].from, sender.local());
  }
}

TEST_P(Udp, AnOverlongDatagramIsNeverHandedOnInPart) {
  const UdpSocket socket = open();
  socket.send(socket.local(), Bytes(kLargestReceived + 1, 1));
  socket.send(socket.local(), Bytes(kLargestReceived, 1));
  const auto arrived = receive(socket, 2);
  ASSERT_EQ(arrived.size(), 2);
  EXPECT_EQ(arrived[0].text.size(), 0);
  EXPECT_EQ(arrived[1].text.size(), kLargestReceived);
}

TEST_P(Udp, AReceiveStampLeavesOutTheTimeInTheQueue) {
  const UdpSocket socket = open();
  // The kernel switches stamping on with a delay.
  for (int attempt = 0; attempt < 500; ++attempt) {
    const Duration before = wall();
    socket.send(socket.local(), as_bytes("x"));
    ASSERT_TRUE(wait_readable(socket.fd(), 10s));
    const Duration queued = wall();
    std::this_thread::sleep_for(10ms);
    const Duration stamp = receive(socket, 1).at(0).stamp;
    if (stamp == 0ns) continue;
    EXPECT_GE(stamp, before);
    EXPECT_LE(stamp, queued);
    return;
  }
  FAIL() << "no datagram was stamped";
}

TEST_P(Udp, ATakenPortIsNamed) {
  const UdpSocket first = open();
  EXPECT_THAT(error_of(UdpSocket::open(first.local())), HasSubstr(first.local().text()));
}

TEST(Udp, ChangesOnlyAPortThatTheKernelPicked) {
  UdpSocket server = must(UdpSocket::open(must(free_server_addresses(at("127.0.0.1:0"), 1)).at(0)));
  const Address fixed = server.local();
  for (const Address& local : {kAnyAddress, at("127.0.0.9:0")}) {
    UdpSocket client = must(UdpSocket::open(local));
    std::set<uint16_t> ports;
    for (int n = 0; n < 5; ++n) {
      client.change_port();
      server.change_port();
      client.send(fixed, as_bytes("ping"));
      const Address from = receive(server, 1).at(0).from;
      EXPECT_EQ(from, (Address{local == kAnyAddress ? fixed.ip : local.ip, client.local().port}));
      server.send(from, as_bytes("pong"));
      EXPECT_EQ(receive(client, 1).at(0).text, "pong");
      ports.insert(from.port);
    }
    EXPECT_GT(ports.size(), 2);
  }
}

TEST(UdpWildcard, AReplyLeavesFromTheAddressThatWasAsked) {
  for (const Address& wildcard : {at("0.0.0.0:0"), kAnyAddress}) {
    const UdpSocket server = UdpSocket::open(wildcard).value();
    const UdpSocket client = UdpSocket::open(at("127.0.0.1:0")).value();
    const Address asked{at("127.0.0.77:0").ip, server.local().port};
    client.send(asked, as_bytes("ping"));
    const Arrival request = receive(server, 1).at(0);
    EXPECT_EQ(request.from, client.local());
    server.send(request.from, as_bytes("pong"), request.to);
    EXPECT_EQ(receive(client, 1).at(0).from, asked);
  }
}

TEST(UdpWildcard, AnIpv4SocketRefusesAnIpv6Destination) {
  EXPECT_FALSE(UdpSocket::open(at("127.0.0.1:0"))->send(at("[::1]:9"), as_bytes("x")));
}

TEST(FreeAddresses, LeaveThreePortsForEachServer) {
  const auto addresses = free_server_addresses(at("127.0.0.1:0"), 300).value();
  std::set<uint16_t> ports;
  for (const Address& address : addresses) {
    ports.insert({address.port, address.control().port, address.control().control().port});
  }
  EXPECT_EQ(ports.size(), 900);
  EXPECT_LT(*ports.rbegin(), 32768);
}

}  // namespace
}  // namespace sc::test
