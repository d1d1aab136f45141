// Real servers that answer by AF_XDP, each in a network namespace.

#include <netinet/in.h>

#include "by_xdp.h"
#include "platform/clock/machine.h"
#include "rig/load.h"

namespace sc::test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST_F(ByXdp, EveryRequestOnEveryQueueGetsItsOwnReply) {
  bring_up(connect(1));
  const HostKeys host = keys();
  constexpr size_t kRequests = 10'000;  // more than all queues have frames
  for (uint64_t nonce = 0; nonce < kRequests; ++nonce) {
    const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
    const Listing listing = nonce % 7 == 0 ? Listing::hosts_site : Listing::none;
    std::optional<HostReply> reply;
    do {
      socket.send(
          rig->member(0).address,
          seal_request({.nonce = nonce, .site = id_of(Rig::kSite), .listing = listing}, host));
      reply = open_reply(next(socket, 1s), host);
    } while (!reply && count(0, "expired_requests") > 0);  // on a starved machine
    ASSERT_TRUE(reply);
    ASSERT_EQ(reply->nonce, nonce);
    ASSERT_EQ(reply->directory.has_value(), listing != Listing::none);
  }
  EXPECT_TRUE(eventually([&] { return count(0, "xdp_requests") >= kRequests; }));
}

TEST_F(ByXdp, TheSocketsAnswerForAQueueThatCannotSend) {
  const RigOptions options = connect(1);
  shell_in(0, "ethtool -L eth0 tx 2");
  bring_up(options);
  shell_in(0, "! ethtool -L eth0 tx 1");  // the kernel keeps the queues that are in use
  constexpr size_t kPorts = 200;          // which spread over the queues
  for (size_t n = 0; n < kPorts; ++n) {
    const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
    socket.send(rig->member(0).address, request());
    ASSERT_TRUE(open_reply(next(socket), keys())) << n;
  }
  EXPECT_TRUE(eventually([&] { return count(0, "xdp_requests") >= kPorts / 4; }));
}

TEST_F(ByXdp, OverIpv6) {
  bring_up(connect(3, {}, true));
  expect_all_to_serve_by_xdp();
}

TEST_F(ByXdp, AWildcardCoversTheInterfacesAddresses) {
  bring_up(connect(
      1, [](ServerConfig& config) { config.listen = Address{.port = config.self.address.port}; }));
  expect_all_to_serve_by_xdp();
}

TEST_F(ByXdp, IsOffUnlessAnInterfaceIsNamed) {
  bring_up(connect(1, [](ServerConfig& config) { config.xdp_interface.clear(); }));
  EXPECT_THAT(shell_in(0, "ip link show eth0"), Not(HasSubstr("xdp")));
}

TEST_F(ByXdp, OtherTrafficIsUntouchedEvenWhileAPausedServersQueuesAreFull) {
  bring_up(connect(1));
  shell_in(0, "ip address add 10.0.0.3/24 dev eth0");
  const Address& address = rig->member(0).address;
  pause(0);
  auto source = must(LoadSource::open(kAnyAddress, 64, {request()}));
  source.send(address, 30'000);
  EXPECT_TRUE(reaches_a_socket({address.ip, 9000}));
  EXPECT_TRUE(reaches_a_socket(Address::v4(0x0a000003, address.port)));
  EXPECT_TRUE(reaches_a_socket(Network::address(0, true)));
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(source.drain(), 0);

  rig->process(0).signal(SIGCONT);
  expect_all_to_serve_by_xdp();
  EXPECT_EQ(source.drain(), 0) << "what queued during the pause has expired";
}

TEST_F(ByXdp, ARequestWithIpOptionsIsAnsweredByTheSockets) {
  bring_up(connect(1));
  const UdpSocket socket = must(UdpSocket::open(Address::v4(INADDR_ANY, 0)));
  const std::array<uint8_t, 4> padding{1, 1, 1, 1};
  ASSERT_EQ(setsockopt(socket.fd(), IPPROTO_IP, IP_OPTIONS, padding.data(), padding.size()), 0);
  socket.send(rig->member(0).address, request());
  EXPECT_TRUE(open_reply(next(socket), keys()));
}

TEST_F(ByXdp, AKilledServerLeavesNothingBehind) {
  bring_up(connect(1));
  EXPECT_THAT(shell_in(0, "ip link show eth0"), HasSubstr("xdp"));
  rig->kill(0);
  EXPECT_THAT(shell_in(0, "ip link show eth0"), Not(HasSubstr("xdp")));
  EXPECT_TRUE(reaches_a_socket(rig->member(0).address));
  for (int round = 0; round < 3; ++round) {
    rig->kill(0);
    rig->start(0);
    expect_all_to_serve_by_xdp();
  }
}

TEST_F(ByXdp, TheSteererIsKilledPausedAndCutOffUnderLoad) {
  bring_up(connect(3));
  const std::jthread load(
      [&, requests = std::vector<Bytes>{request()}](const std::stop_token& stop) {
        auto source = must(LoadSource::open(kAnyAddress, 8, requests));
        for (size_t n = 0; !stop.stop_requested(); ++n) {
          source.send(Network::address(n % 3), 32);
          source.drain();
          std::this_thread::sleep_for(1ms);
        }
      });
  kill_pause_and_cut_off_the_steerer([this] { expect_all_to_serve_by_xdp(); });
}

TEST_F(ByXdp, ItsInterfaceGoesDownAndUp) {
  bring_up(connect(1));
  shell_in(0, "ip link set eth0 down; sleep 0.2; ip link set eth0 up");
  expect_all_to_serve_by_xdp();
}

TEST_F(ByXdp, TheSocketsAnswerOnceItsInterfaceChangesOrIsDeleted) {
  bring_up(connect(
      1, [](ServerConfig& config) { config.listen = Address{.port = config.self.address.port}; }));
  shell_in(0, "ip link set eth0 address 02:00:00:00:00:01");
  Network::shell(fmt::format("ip neighbour flush dev {}", Network::peer(0)));
  expect_all_to_serve();
  shell_in(0, "ip link delete eth0; ip address add 10.0.0.2 dev lo");
  network->within(0, [&] { expect_all_to_serve(); });
}

TEST_F(ByXdp, AJumpOfTheCounterGivesNoWrongAnswer) {
  bring_up(connect(3));
  for (size_t server = 0; server < rig->size(); ++server) {
    for (const Duration by : {Duration{1h}, Duration{-2h}}) {
      rig->clocks().jump(server, Hand::counter, by);
      expect_all_to_serve_by_xdp();
    }
  }
}

TEST_F(ByXdp, GarbageGetsNoReplyAndStopsNothing) {
  bring_up(connect(1));
  auto source = must(LoadSource::open(kAnyAddress, 16, garbage(rig->keys().cluster, 1000)));
  for (int round = 0; round < 50; ++round) {
    source.send(rig->member(0).address, 400);
    std::this_thread::sleep_for(2ms);
  }
  expect_all_to_serve_by_xdp();
  EXPECT_GT(count(0, "rejected_requests"), 0);
  EXPECT_EQ(source.drain(), 0);
}

// The parameter is the offset of the server's time namespace, in seconds.
class QueuedByXdp : public ByXdp, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Offsets, QueuedByXdp, testing::Values(0, 1000, -5));

// The server's counter is this machine's, so its reading of the arrival can be checked exactly.
TEST_P(QueuedByXdp, TheWaitStaysOutOfTheWidthAndNoArrivalIsEarly) {
  if (GetParam() != 0 && !exists(Path("/proc/self/ns/time"))) GTEST_SKIP() << "no time namespaces";
  constexpr Duration kWait = 30ms;
  RigOptions options = connect(1);
  options.software_clocks = false;
  Words& launcher = options.places[0].launcher;
  if (GetParam() != 0)
    launcher.insert(launcher.end(),
                    {"unshare", fmt::format("--monotonic={}", GetParam()), "--time"});
  bring_up(options);
  const Machine machine = must(Machine::identify());
  size_t narrow = 0;
  EXPECT_TRUE(eventually([&] {
    const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
    const Bytes asking = request();
    pause(0);
    const LocalTime sent{machine.counter()};
    socket.send(rig->member(0).address, asking);
    std::this_thread::sleep_for(kWait);
    rig->process(0).signal(SIGCONT);
    const auto reply = open_reply(next(socket, 1s), keys());
    const LocalTime back{machine.counter()};
    if (!reply) return false;
    EXPECT_GE(reply->replied.ticks - Duration{reply->queued_ns}, sent);
    EXPECT_LE(reply->replied.ticks, back);
    const Answer& answer = reply->times.cluster().answer;
    if (answer.earliest_at_reply - answer.latest_at_receipt > kWait * 9 / 10) ++narrow;
    return narrow == 10;
  }));
  expect_all_to_serve_by_xdp();
}

class Attaching : public ByXdp {
 protected:
  // What a second server in the first one's namespace says as it gives up.
  std::string complaint(const std::string& interface, const Words& launcher = {}) {
    RigOptions options =
        network->host({.adjust = [&](ServerConfig& config) { config.xdp_interface = interface; }});
    Place& place = options.places[0];
    place.address.port += 10;
    place.launcher.insert(place.launcher.end(), launcher.begin(), launcher.end());
    Rig other(options);
    other.start(0);
    EXPECT_EQ(other.process(0).wait_for(kPatience).value_or(Exit{}).code, 1);
    return other.log(0);
  }
};

TEST_F(Attaching, AServerThatCannotSaysWhy) {
  bring_up(connect(1));
  shell_in(0, "ip link add eth1 type veth peer name eth2");
  EXPECT_THAT(complaint("eth1"), HasSubstr("it has no address that 10.0.0.2:7350 covers"));
  shell_in(0, "ip address add 10.0.0.2/32 dev eth1 label eth1:alias");
  EXPECT_THAT(complaint("eth9"), HasSubstr("xdp_interface eth9: there is no such interface"));
  EXPECT_THAT(complaint("lo"), HasSubstr("not an Ethernet interface"));
  EXPECT_THAT(complaint("eth0"), HasSubstr("another program's AF_XDP socket has queue 0"));
  EXPECT_THAT(complaint("eth1", {"setpriv", "--bounding-set=-all"}), HasSubstr("CAP_NET_RAW"));
  EXPECT_THAT(complaint("eth1", {"setpriv", "--bounding-set=-all,+net_raw,+ipc_lock"}),
              HasSubstr("CAP_BPF"));
  expect_all_to_serve_by_xdp();
}

TEST_F(Attaching, NotToAnInterfaceWhoseEthernetAddressAnotherHas) {
  connect(1);
  shell_in(0,
           "ip link set eth0 address 02:00:00:00:00:01\n"
           "ip link add eth1 address 02:00:00:00:00:01 type veth peer name eth2");
  EXPECT_THAT(complaint("eth0"), HasSubstr("it shares its Ethernet address with eth1"));
}

TEST_F(Attaching, TheCapabilitiesThatTheDocsNameAreEnough) {
  RigOptions options = connect(1);
  Words& launcher = options.places[0].launcher;
  launcher.insert(launcher.end(),
                  {"setpriv", "--bounding-set=-all,+net_raw,+ipc_lock,+bpf,+perfmon,+net_admin"});
  bring_up(options);
  expect_all_to_serve_by_xdp();
}

}  // namespace
}  // namespace sc::test
