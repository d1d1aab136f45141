#include "programs/server_daemon/lanes.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <barrier>
#include <future>
#include <thread>

#include "common/wire/return_address.h"
#include "protocol/responder/admission.h"
#include "rig/rig.h"
#include "support/basics.h"

namespace sc::test {
namespace {

constexpr ClusterId kCluster = 0x0123456789abcdef;

Bytes packet_of(ClusterId cluster, Channel channel = Channel::server) {
  return seal(channel, cluster, Key{}, {});
}

// What the port is bound to, and where its datagrams come from.
class Lanes : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  void SetUp() override {
    const Address bound = Address::parse(GetParam().first).value_or(Address{});
    source = Address::parse(GetParam().second).value_or(Address{});
    if (!UdpSocket::open(source)) GTEST_SKIP() << "no such loopback address here";
    port = {source.ip, free_server_addresses(bound, 1).value().front().port};
    lanes = open_shared_port({bound.ip, port.port}, kLanes).value();
  }

  // Sends one datagram, and takes it from the lane that it lands in.
  Lane lane_of(UdpSocket& sender, ByteView packet) {
    sender.send(port, packet);
    std::vector<pollfd> fds;
    fds.reserve(kLanes);
    for (const UdpSocket& lane : lanes) fds.push_back({lane.fd(), POLLIN});
    wait_for(fds, 10s);
    size_t lane = 0;
    while (lane < kLanes && lanes[lane].receive(buffer).empty()) ++lane;
    return static_cast<Lane>(lane);
  }

  Address source;
  Address port;
  std::vector<UdpSocket> lanes;
  ReceiveBuffer buffer{1};
};

INSTANTIATE_TEST_SUITE_P(Families, Lanes,
                         testing::Values(std::pair{"127.0.0.1:0", "127.0.0.1:0"},
                                         std::pair{"[::1]:0", "[::1]:0"},
                                         std::pair{"[::]:0", "127.0.0.1:0"}));

TEST_P(Lanes, TheKernelFindsEachTicketAndKeepsAHostToOneThread) {
  std::vector<Ticket> tickets(Admission::kMostKeys * 3 * kScopes.size());
  for (size_t n = 0; n < tickets.size(); ++n) tickets[n] = (n + 1) * 1'000'003;
  ASSERT_EQ(error_of(sort_by_ticket(lanes, tickets)), "(no error)");
  UdpSocket host = UdpSocket::open(source).value();
  const auto socket_for = [&](Ticket ticket, size_t size) {
    Bytes request(size - kMacSize);
    put_ticket(request, ticket);
    request.resize(size);
    return static_cast<int>(lane_of(host, request));
  };
  const int common = static_cast<int>(lane_of(host, Bytes{}));
  EXPECT_EQ(common % 2, 0);
  for (const size_t size : {kTimePacket, kDirectoryPacket, kDirectoryPacketOf040}) {
    for (const Ticket ticket : tickets) {
      ASSERT_EQ(socket_for(ticket, size), common + 1);
      ASSERT_EQ(socket_for(ticket + 1, size), common);
    }
  }
}

TEST_P(Lanes, TheKernelSortsByClusterAndSource) {
  UdpSocket member = UdpSocket::open(source).value();
  UdpSocket stranger = UdpSocket::open(source).value();
  std::vector<Address> members(kMostServers - 1, Address::v4(0xc0000201, 1));
  members.push_back(member.local());
  ASSERT_EQ(error_of(sort_into_lanes(lanes, kCluster, members)), "(no error)");

  EXPECT_EQ(lane_of(member, packet_of(kCluster)), Lane::members);
  EXPECT_EQ(lane_of(stranger, packet_of(kCluster)), Lane::other_paths);
  EXPECT_EQ(lane_of(stranger, packet_of(kCluster, Channel::admin_request)), Lane::strangers);
  EXPECT_EQ(lane_of(member, packet_of(kCluster ^ 1)), Lane::garbage);
  EXPECT_EQ(lane_of(member, packet_of(kCluster ^ (1ULL << 63))), Lane::garbage);
  EXPECT_EQ(lane_of(member, Bytes{}), Lane::garbage);

  ASSERT_TRUE(sort_into_lanes(lanes, kCluster, {stranger.local()}));
  EXPECT_EQ(lane_of(member, packet_of(kCluster)), Lane::other_paths);
  EXPECT_EQ(lane_of(stranger, packet_of(kCluster)), Lane::members);

  ASSERT_TRUE(sort_into_lanes(lanes, kCluster, {members.front()}));
  EXPECT_EQ(lane_of(member, packet_of(kCluster)), Lane::strangers);
}

TEST_P(Lanes, OverflowingQueuesCostAMemberNothing) {
  const UdpSocket member = UdpSocket::open(source).value();
  const UdpSocket stranger = UdpSocket::open(source).value();
  ASSERT_TRUE(sort_into_lanes(lanes, kCluster, {member.local()}));
  for (int n = 0; n < 5000; ++n) stranger.send(port, packet_of(kCluster + n % 2));
  member.send(port, packet_of(kCluster));
  ASSERT_TRUE(wait_readable(lanes.front().fd(), 10s));
  EXPECT_EQ(lanes.front().receive(buffer).front().from, member.local());
}

TEST_P(Lanes, AFloodThatKnowsOnlyTheClusterSharesNoLaneWithThoseWhoHaveAKey) {
  const AdminKeys keys{kCluster, {Key{1, {1}}, Key{2, {2}}}};
  UdpSocket member = UdpSocket::open(source).value();
  UdpSocket other = UdpSocket::open(source).value();
  ASSERT_TRUE(sort_into_lanes(lanes, kCluster, {member.local()}, keys.ring));
  for (const Key& key : keys.ring) {
    const auto under_key = [&](Channel channel) {
      return marked(seal(channel, kCluster, key, {}), {}, keys);
    };
    EXPECT_EQ(lane_of(member, under_key(Channel::server)), Lane::hallmarked_members);
    EXPECT_EQ(lane_of(other, under_key(Channel::server)), Lane::hallmarked_other_paths);
    EXPECT_EQ(lane_of(other, under_key(Channel::admin_request)), Lane::hallmarked_strangers);
  }
  EXPECT_EQ(lane_of(member, packet_of(kCluster)), Lane::members);
  EXPECT_EQ(lane_of(other, packet_of(kCluster, Channel::admin_request)), Lane::strangers);
}

TEST_P(Lanes, ASecondServerCannotShareThePort) {
  EXPECT_THAT(error_of(open_shared_port(lanes.front().local(), 1)), testing::HasSubstr("in use"));
}

// A child between fork and exec has such copies, and so has a process that inspects this one.
TEST(SharedPort, OpensThoughEachNewSocketIsCopied) {
  const auto ports = free_server_addresses(own_loopback(), 50).value();
  for (const Address& port : ports) {
    const int next = Fd(dup(STDERR_FILENO)).get();
    std::vector<Fd> copies;
    std::atomic<bool> watching = false;
    const std::jthread copier([&](const std::stop_token& stop) {
      while (!stop.stop_requested() && copies.empty()) {
        watching = true;
        if (Fd copy(fcntl(next, F_DUPFD_CLOEXEC, next + 100)); copy)
          copies.push_back(std::move(copy));
      }
    });
    while (!watching) std::this_thread::yield();
    ASSERT_EQ(error_of(open_shared_port(port, kLanes)), "(no error)");
  }
}

TEST(SharedPort, GoesToOneOfTwoServersThatStartTogether) {
  const auto ports = free_server_addresses(own_loopback(), 500).value();
  for (const Address& port : ports) {
    std::barrier start(2);
    const auto open = [&] {
      start.arrive_and_wait();
      return open_shared_port(port, kLanes);
    };
    auto rival = std::async(std::launch::async, open);
    const auto own = open();
    ASSERT_FALSE(rival.get().has_value() && own.has_value());
  }
}

}  // namespace
}  // namespace sc::test
