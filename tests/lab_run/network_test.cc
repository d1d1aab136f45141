// The relay and the socket filters, between real sockets that stand in for nodes.

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <map>

#include "run/relay.h"
#include "run/socket_rule.h"
#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr NodeId kEast1 = 0;
constexpr NodeId kEast2 = 1;
constexpr NodeId kEast3 = 2;
constexpr NodeId kWest = 3;
constexpr NodeId kEastHost1 = 4;
constexpr NodeId kEastHost2 = 5;
constexpr NodeId kWestHost = 6;
constexpr SiteIndex kEastSite = 0;
constexpr SiteIndex kWestSite = 1;
constexpr Duration kPatience = 10s;

// The faults only announce what the tests will do by hand.
constexpr const char* kScenario = R"(
name = "network"
duration_s = 1
site = [{name = "east", servers = 3, hosts = 2}, {name = "west", servers = 1, hosts = 1}]
link = [{between = ["east", "west"], delay_ms = [40, 5]}]
fault = [{at_s = 0, do = "isolate", target = "hosts:1"},
         {at_s = 0, do = "isolate", target = "servers:1", direction = "out"}]
)";

struct Arrival {
  Address from;
  Duration took{};
};

class Network : public testing::Test {
 protected:
  Network() {
    for (NodeId id = 0; id < situation.nodes.size(); ++id) {
      const Address address = situation.nodes[id].host ? Address::v4(Addresses::lan_ip(id), 0)
                                                       : relay->addresses().lan(id);
      sockets.push_back(UdpSocket::open(address, {.receive_bytes = 1 << 20}).value());
    }
    impose();
  }

  void impose() {
    relay->set(situation);
    const std::vector<SocketRule> wanted = socket_rules(scenario, situation);
    for (NodeId id = 0; id < wanted.size(); ++id) {
      ASSERT_TRUE(apply_rule(sockets[id].fd(), rules[id], wanted[id]));
    }
    rules = wanted;
  }

  void isolate(std::initializer_list<NodeId> nodes, Direction direction) {
    for (NodeSituation& node : situation.nodes) node.isolated = node.deaf = node.mute = 0;
    for (const NodeId id : nodes) {
      situation.nodes[id].isolated = 1;
      situation.nodes[id].deaf = direction == Direction::out ? 0 : 1;
      situation.nodes[id].mute = direction == Direction::in ? 0 : 1;
    }
    impose();
  }

  void obstruct(NodeId target, const Hindrance& hindrance,
                std::optional<std::vector<NodeId>> peers = {}) {
    situation.obstacles = {std::make_shared<Obstacle>(Fault{.hindrance = hindrance},
                                                      std::vector{target}, std::move(peers), 1)};
    impose();
  }

  Address address_of(NodeId to, NodeId from) const {
    const bool near = situation.nodes[to].site == situation.nodes[from].site;
    return near ? sockets[to].local() : relay->addresses().wan(to);
  }

  static std::vector<Arrival> exchange(UdpSocket& from, const Address& to, const UdpSocket& at,
                                       size_t sent, size_t certain, Duration linger) {
    const Duration began = true_now();
    for (size_t n = 0; n < sent; ++n) from.send(to, Bytes{1, 2, 3});
    ReceiveBuffer buffer(1);
    std::vector<Arrival> arrivals;
    while (wait_readable(at.fd(), arrivals.size() < certain ? kPatience : linger)) {
      for (const Received& packet : at.receive(buffer)) {
        EXPECT_EQ(Bytes(packet.bytes.begin(), packet.bytes.end()), (Bytes{1, 2, 3}));
        arrivals.push_back({packet.from, true_now() - began});
      }
    }
    return arrivals;
  }

  std::vector<Arrival> send(NodeId from, NodeId to, size_t sent, size_t certain) {
    const bool near = situation.nodes[to].site == situation.nodes[from].site;
    return exchange(sockets[from], address_of(to, from), sockets[to], sent, certain,
                    near ? 10ms : 150ms);
  }
  bool passes(NodeId from, NodeId to) { return send(from, to, 1, 1).size() == 1; }
  bool is_lost(NodeId from, NodeId to) { return send(from, to, 1, 0).empty(); }

  Scenario scenario = parse_scenario(kScenario, "network.toml").value();
  Situation situation = calm_situation(scenario, draw_nodes(scenario));
  Placement placement{0, 0};
  std::unique_ptr<Relay> relay = Relay::open(situation, 1, placement).value();
  std::vector<UdpSocket> sockets;
  std::vector<SocketRule> rules{situation.nodes.size()};
};

TEST_F(Network, EachDirectionHasItsOwnDelay) {
  situation.path(kWestSite, kEastSite).delay = 90ms;
  impose();
  const auto there = send(kEast1, kWest, 1, 1);
  const auto back = send(kWest, kEast1, 1, 1);
  ASSERT_EQ(there.size(), 1);
  ASSERT_EQ(back.size(), 1);
  EXPECT_GE(there[0].took, 40ms);
  EXPECT_GE(back[0].took, 90ms);
  EXPECT_EQ(there[0].from, relay->addresses().wan(kEast1));
  EXPECT_EQ(back[0].from, relay->addresses().wan(kWest));
}

TEST_F(Network, ControlTrafficKeepsItsPort) {
  auto east = UdpSocket::open(relay->addresses().lan(kEast1).control()).value();
  const auto west = UdpSocket::open(relay->addresses().lan(kWest).control()).value();
  const auto arrivals = exchange(east, relay->addresses().wan(kWest).control(), west, 1, 1, 0ms);
  ASSERT_EQ(arrivals.size(), 1);
  EXPECT_GE(arrivals[0].took, 40ms);
  EXPECT_EQ(arrivals[0].from, relay->addresses().wan(kEast1).control());
}

TEST_F(Network, AReplyFindsItsWayBackToAHostOfAnotherSite) {
  const auto request = send(kWestHost, kEast2, 1, 1);
  ASSERT_EQ(request.size(), 1);
  const auto reply = exchange(sockets[kEast2], request[0].from, sockets[kWestHost], 1, 1, 0ms);
  ASSERT_EQ(reply.size(), 1);
  EXPECT_GE(reply[0].took, 40ms);
  EXPECT_EQ(reply[0].from, relay->addresses().wan(kEast2));
}

TEST_F(Network, AReplyFindsItsWayBackToAnAdministrator) {
  auto guest = UdpSocket::open(Address::v4(INADDR_LOOPBACK, 0)).value();
  const auto request = exchange(guest, relay->addresses().wan(kWest), sockets[kWest], 1, 1, 0ms);
  ASSERT_EQ(request.size(), 1);
  EXPECT_EQ(exchange(sockets[kWest], request[0].from, guest, 1, 1, 0ms).size(), 1);
}

TEST_F(Network, JitterOnlyAdds) {
  situation.path(kEastSite, kWestSite).jitter = 20ms;
  impose();
  const auto arrivals = send(kEast1, kWest, 100, 100);
  ASSERT_EQ(arrivals.size(), 100);
  EXPECT_GE(arrivals.front().took, 40ms);
  EXPECT_GE(arrivals.back().took, 80ms);  // 100 draws all under twice the mean: 5 in 10 million
}

TEST_F(Network, LosesAndDuplicatesTheGivenShare) {
  situation.path(kEastSite, kWestSite).loss = 0.5;
  situation.path(kWestSite, kEastSite).duplicate = 0.5;
  situation.path(kEastSite, kEastSite).loss = 0.5;
  impose();
  EXPECT_NEAR(send(kEast1, kWest, 200, 60).size(), 100, 40);
  EXPECT_NEAR(send(kWest, kEast1, 120, 150).size(), 180, 30);
  EXPECT_NEAR(send(kEastHost1, kEast1, 200, 60).size(), 100, 40);
  EXPECT_NEAR(send(kEast1, kEastHost1, 200, 60).size(), 100, 40);
  EXPECT_EQ(send(kWestHost, kWest, 200, 200).size(), 200);
}

TEST_F(Network, ACutDropsOneDirectionUntilItHeals) {
  situation.path(kEastSite, kWestSite).loss = 1;
  impose();
  EXPECT_TRUE(is_lost(kEast1, kWest));
  EXPECT_TRUE(passes(kWest, kEast1));
  situation.path(kEastSite, kWestSite).loss = 0;
  impose();
  EXPECT_TRUE(passes(kEast1, kWest));
}

TEST_F(Network, ASeverDropsOnlyWhatGoesBetweenItsNodes) {
  obstruct(kWest, {.dead = 1}, std::vector{kEast2});
  EXPECT_TRUE(is_lost(kEast2, kWest));
  EXPECT_TRUE(is_lost(kWest, kEast2));
  EXPECT_TRUE(passes(kEast1, kWest));
  EXPECT_TRUE(passes(kWestHost, kEast2));
}

TEST_F(Network, EachSourcePortKeepsToOnePath) {
  obstruct(kWest, {.paths = 2, .dead = 1, .longer = 1, .longer_by = 20ms});
  situation.path(kEastSite, kWestSite).delay = 0ms;
  impose();
  std::vector<UdpSocket> ports;
  for (uint8_t n = 0; n < 64; ++n)
    ports.push_back(UdpSocket::open(Address::v4(Addresses::lan_ip(kEast1), 0)).value());
  const Duration began = true_now();
  for (size_t n = 0; n < 3 * ports.size(); ++n)
    ports[n % 64].send(relay->addresses().wan(kWest), Bytes{static_cast<uint8_t>(n % 64)});
  std::map<uint8_t, int> arrived;
  ReceiveBuffer buffer(1);
  while (wait_readable(sockets[kWest].fd(), arrived.empty() ? kPatience : 500ms)) {
    EXPECT_GE(true_now() - began, 20ms);
    for (const Received& packet : sockets[kWest].receive(buffer)) ++arrived[packet.bytes[0]];
  }
  EXPECT_NEAR(arrived.size(), 32, 22);
  for (const auto& [port, count] : arrived) EXPECT_EQ(count, 3);
}

TEST_F(Network, AnMtuCountsTheHeadersToo) {
  obstruct(kWest, {.mtu = 31});
  EXPECT_TRUE(passes(kEast1, kWest));
  obstruct(kWest, {.mtu = 30});
  EXPECT_TRUE(is_lost(kEast1, kWest));
}

TEST_F(Network, ACapCountsHostsAndControlTrafficTogether) {
  obstruct(kWest, {.cap = Hindrance::Cap{.packets_per_s = 0.001, .burst = 10}});
  auto east = UdpSocket::open(relay->addresses().lan(kEast1).control()).value();
  const auto west = UdpSocket::open(relay->addresses().lan(kWest).control()).value();
  EXPECT_EQ(exchange(east, relay->addresses().wan(kWest).control(), west, 4, 4, 0ms).size(), 4);
  EXPECT_EQ(send(kEastHost1, kWest, 20, 6).size(), 6);
  EXPECT_EQ(send(kWest, kEast1, 20, 10).size(), 10);
}

TEST_F(Network, IsolatedServersReachOnlyEachOther) {
  isolate({kEast1, kEast2}, Direction::both);
  EXPECT_TRUE(passes(kEast1, kEast2));
  EXPECT_TRUE(is_lost(kEast1, kEast3));
  EXPECT_TRUE(is_lost(kEast3, kEast1));
  EXPECT_TRUE(is_lost(kEastHost1, kEast1));
  EXPECT_TRUE(is_lost(kEast1, kWest));
  EXPECT_TRUE(is_lost(kWest, kEast1));
  EXPECT_TRUE(passes(kEastHost1, kEast3));
  isolate({}, Direction::both);
  EXPECT_TRUE(passes(kEast3, kEast1));
  EXPECT_TRUE(passes(kEast1, kEast3));
}

TEST_F(Network, AMuteServerStillHears) {
  const SocketRule host_before = rules[kEastHost1];
  isolate({kEast1, kEast2}, Direction::out);
  EXPECT_EQ(rules[kEastHost1], host_before) << "thousands of hosts would take too long to change";
  EXPECT_TRUE(is_lost(kEast1, kEastHost1));
  EXPECT_TRUE(is_lost(kEast1, kEast3));
  EXPECT_TRUE(passes(kEast1, kEast2));
  EXPECT_TRUE(passes(kEastHost1, kEast1));
  EXPECT_TRUE(passes(kEast3, kEast1));
  EXPECT_TRUE(passes(kEast3, kEastHost1));
  isolate({}, Direction::out);
  EXPECT_TRUE(passes(kEast1, kEastHost1));
}

TEST_F(Network, ADeafServerStillTalks) {
  isolate({kEast1}, Direction::in);
  EXPECT_TRUE(is_lost(kEastHost1, kEast1));
  EXPECT_TRUE(is_lost(kEast2, kEast1));
  EXPECT_TRUE(passes(kEast1, kEast2));
  EXPECT_TRUE(passes(kEast1, kWest));
}

TEST_F(Network, AHostIsIsolatedByItself) {
  isolate({kEastHost1}, Direction::out);
  EXPECT_TRUE(is_lost(kEastHost1, kEast1));
  EXPECT_TRUE(is_lost(kEastHost1, kWest));
  EXPECT_TRUE(passes(kEast1, kEastHost1));
  EXPECT_TRUE(passes(kEastHost2, kEast1));
  isolate({kEastHost1}, Direction::in);
  EXPECT_TRUE(passes(kEastHost1, kEast1));
  EXPECT_TRUE(is_lost(kEast1, kEastHost1));
  EXPECT_TRUE(passes(kEast1, kEastHost2));
}

TEST_F(Network, AnIsolatedSiteGoesOnInside) {
  isolate({kEast1, kEast2, kEast3, kEastHost1, kEastHost2}, Direction::both);
  EXPECT_TRUE(passes(kEastHost1, kEast1));
  EXPECT_TRUE(passes(kEast1, kEastHost1));
  EXPECT_TRUE(passes(kEast1, kEast2));
  EXPECT_TRUE(is_lost(kEastHost1, kWest));
  EXPECT_TRUE(is_lost(kWest, kEast1));
}

TEST_F(Network, TwoRunsKeepApart) {
  const auto other = Relay::open(situation, 1, placement).value();
  EXPECT_GE(std::abs(other->addresses().wan_port() - relay->addresses().wan_port()),
            Addresses::kPorts);
}

}  // namespace
}  // namespace sc::lab
