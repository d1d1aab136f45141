// Real servers under so much load that their kernels answer.

#include <map>

#include "by_xdp.h"
#include "platform/clock/machine.h"
#include "protocol/sync/kernel_form.h"
#include "rig/load.h"
#include "tools/fleet/census.h"

namespace sc::test {
namespace {

using testing::HasSubstr;
using testing::Not;

// Sends bursts to each server in turn, and checks every reply. The servers count on this machine's
// counter, so their readings can be checked exactly.
class Crowd {
 public:
  static constexpr uint64_t kBurst = 96;

  Crowd(std::vector<Address> servers, HostKeys keys)
      : servers_(std::move(servers)), keys_(std::move(keys)), by_kernel_(servers_.size()) {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (size_t n = 0; !stop.stop_requested(); ++n) ask(n % servers_.size());
    });
  }

  uint64_t by_kernel(size_t server) const { return by_kernel_[server]; }
  uint64_t answered() const { return answered_; }

 private:
  struct Burst {
    LocalTime sent;
    ClusterTime passed;
  };

  void ask(size_t server) {
    std::vector<Bytes> requests(kBurst);
    std::vector<Sending> sendings;
    for (Bytes& request : requests) {
      request = seal_request({.nonce = bursts_.size()}, keys_);
      sendings.push_back({servers_[server], request});
    }
    bursts_.push_back({LocalTime{machine_.counter()}, passed_});
    socket_.send(sendings);
    for (size_t got = 0; got < kBurst && wait_readable(socket_.fd(), 2ms);) {
      const auto batch = socket_.receive(buffer_);
      const LocalTime back{machine_.counter()};
      for (const Received& packet : batch) judge(packet, back);
      got += batch.size();
    }
  }

  void judge(const Received& packet, LocalTime back) {
    const auto reply = open_reply(packet.bytes, keys_);
    ASSERT_TRUE(reply);
    const Burst& burst = bursts_.at(reply->nonce);
    ASSERT_GE(reply->replied.ticks - Duration{reply->queued_ns}, burst.sent);
    ASSERT_LE(reply->replied.ticks, back);
    if (reply->offer != Offer::time) return;
    const Answer& answer = reply->times.cluster().answer;
    ASSERT_GE(answer.latest_at_receipt, burst.passed);
    passed_ = std::max(passed_, answer.earliest_at_reply);
    ++answered_;
    if (peek(packet.bytes)->channel == Channel::kernel_reply) {
      ++by_kernel_.at(std::ranges::find(servers_, packet.from) - servers_.begin());
    }
  }

  std::vector<Address> servers_;
  HostKeys keys_;
  Machine machine_ = must(Machine::identify());
  UdpSocket socket_ = must(UdpSocket::open(kAnyAddress, {.receive_bytes = 1 << 20}));
  ReceiveBuffer buffer_{kBurst};
  std::vector<Burst> bursts_;  // by nonce
  ClusterTime passed_;
  std::vector<std::atomic<uint64_t>> by_kernel_;
  std::atomic<uint64_t> answered_ = 0;
  std::jthread thread_;
};

class ByKernel : public ByXdp {
 protected:
  void SetUp() override {
    ByXdp::SetUp();
    if (!IsSkipped() && !counter_is_cycles()) GTEST_SKIP() << "the clock source isn't tsc";
  }
  void TearDown() override {
    crowd.reset();
    ByXdp::TearDown();
  }

  // A veth takes XDP frames only while it polls, as it does for GRO. It then checks their
  // checksums.
  RigOptions prepare(size_t servers, bool ipv6 = false, const std::string& vmclock = "none") {
    RigOptions options =
        connect(servers, [vmclock](ServerConfig& config) { config.vmclock = vmclock; }, ipv6);
    options.software_clocks = false;
    for (size_t server = 0; server < servers; ++server) {
      Network::shell(fmt::format("ethtool -K {} gro on", Network::peer(server)));
    }
    return options;
  }

  void start(RigOptions options) {
    bring_up(std::move(options));
    std::vector<Address> servers;
    while (servers.size() < rig->size()) servers.push_back(rig->member(servers.size()).address);
    crowd.emplace(servers, keys());
  }

  void expect_all_kernels_to_answer() {
    for (size_t server = 0; server < rig->size(); ++server) {
      const uint64_t before = crowd->by_kernel(server);
      EXPECT_TRUE(eventually([&] { return crowd->by_kernel(server) > before + 1000; })) << server;
    }
    expect_all_to_serve();
  }

  void expect_only_threads_to_answer(std::string_view because) {
    expect_in_log(0, fmt::format("the kernel won't answer hosts itself: {}", because));
    EXPECT_TRUE(eventually([&] { return crowd->answered() > 50'000; }));
    EXPECT_EQ(count(0, "kernel_replies"), 0);
  }

  std::optional<Crowd> crowd;
};

TEST_F(ByKernel, AnswersUnderLoadAndThenStops) {
  start(prepare(1));
  expect_in_log(0, "under load, the kernel will answer");
  expect_all_kernels_to_answer();
  EXPECT_TRUE(eventually([&] { return count(0, "kernel_replies") > 1000; }));
  crowd.reset();
  const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
  const Bytes asking = request();
  const Sending sending{rig->member(0).address, asking};
  EXPECT_TRUE(eventually([&] {
    socket.send({&sending, 1});
    const Bytes first = next(socket);
    socket.send({&sending, 1});
    return std::ranges::all_of(std::array{first, next(socket)}, [](const Bytes& reply) {
      return peek(reply).value_or(Header{}).channel == Channel::host_reply;
    });
  }));
}

TEST_F(ByKernel, OverIpv6) {
  start(prepare(1, true));
  expect_all_kernels_to_answer();
}

TEST_F(ByKernel, TheSteererIsKilledPausedAndCutOff) {
  start(prepare(3));
  expect_all_kernels_to_answer();
  kill_pause_and_cut_off_the_steerer([this] { expect_all_kernels_to_answer(); });
}

TEST_F(ByKernel, APausedServersKernelIsSilentAfterAMillisecond) {
  start(prepare(1));
  for (int round = 0; round < 5; ++round) {
    expect_all_kernels_to_answer();
    pause(0);
    const auto runs_out = std::chrono::steady_clock::now() + 1ms;
    auto source = must(LoadSource::open(kAnyAddress, 16, {request()}));
    std::this_thread::sleep_until(runs_out);
    source.send(rig->member(0).address, 512);
    EXPECT_TRUE(reaches_a_socket({rig->member(0).address.ip, 9000}));
    EXPECT_EQ(source.drain(), 0);
    rig->process(0).signal(SIGCONT);
  }
}

TEST_F(ByKernel, AKilledServerLeavesNothingBehind) {
  start(prepare(1));
  expect_all_kernels_to_answer();
  rig->kill(0);
  crowd.reset();
  EXPECT_THAT(shell_in(0, "ip link show eth0"), Not(HasSubstr("xdp")));
  EXPECT_TRUE(reaches_a_socket(rig->member(0).address));
  rig->start(0);
  expect_all_to_serve();
}

TEST_F(ByKernel, DirectoriesGarbageAndOtherPortsAreAsWithoutIt) {
  start(prepare(1));
  const Address& address = rig->member(0).address;
  auto noise = must(LoadSource::open(kAnyAddress, 16, garbage(rig->keys().cluster, 1000)));
  for (int round = 0; round < 10; ++round) {
    expect_all_kernels_to_answer();
    noise.send(address, 100);
    EXPECT_TRUE(reaches_a_socket({address.ip, 9000}));
    const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
    std::optional<HostReply> reply;
    ASSERT_TRUE(eventually([&] {
      socket.send(address, seal_request({.listing = Listing::servers_site}, keys()));
      return (reply = open_reply(next(socket, 200ms), keys())).has_value();
    }));
    EXPECT_TRUE(reply->directory);
  }
  EXPECT_EQ(noise.drain(), 0);
}

// The parameter is whether it is over IPv6.
class CardsByKernel : public ByKernel, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, CardsByKernel, testing::Bool());

TEST_P(CardsByKernel, TheServerListsEveryHostWhoseCardItsKernelAnswered) {
  start(prepare(1, GetParam()));
  const HostKeys host = keys();
  std::map<std::string, uint16_t> by_kernel;  // each host's port, by its name
  uint64_t id = 0;
  ASSERT_TRUE(eventually([&] {
    for (int n = 0; n < 50 && by_kernel.size() < 100; ++n) {
      // The port chooses the queue, and only the crowd's queue has a prepared reply.
      const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
      const HostCard card{
          .id = ++id, .name = fmt::format("h{}", id), .site = Rig::kSite, .run = 1, .serial = 1};
      socket.send(rig->member(0).address, seal_request({.nonce = id, .card = card}, host));
      const Bytes reply = next(socket, 200ms);
      if (peek(reply).value_or(Header{}).channel == Channel::kernel_reply &&
          open_reply(reply, host).value().nonce == id) {
        by_kernel[card.name] = socket.local().port;
      }
    }
    return by_kernel.size() == 100;
  }));
  crowd.reset();
  const ServerKeys all = rig->keys();
  const AdminKeys admin{all.cluster, all.admin};
  const CensusTarget target{admin, {rig->member(0)}, 1s};
  const Address own = Address::parse(GetParam() ? "[fd00::1]:1" : "10.0.0.1:1").value();
  EXPECT_TRUE(eventually([&] {
    for (const HostRecord& record : take_census(target, true).value_or(Census{}).hosts) {
      const auto listed = by_kernel.extract(record.last.card.name);
      if (!listed) continue;
      EXPECT_EQ(record.last.from, (Address{own.ip, listed.mapped()}));
    }
    return by_kernel.empty();
  }));
}

TEST_F(ByKernel, NotWhereAVmClockIsWatched) {
  const TempFolder folder;
  start(prepare(1, false, Rig::fake_vmclock(folder)));
  expect_only_threads_to_answer("it can't watch the VMClock");
}

TEST_F(ByKernel, NotOnASoftwareClock) {
  RigOptions options = prepare(1);
  options.software_clocks = true;
  bring_up(options);
  expect_in_log(0, "the kernel won't answer hosts itself: the clock is a software clock");
}

TEST_F(ByKernel, NotWhereItsRepliesWouldBeLost) {
  const RigOptions options = prepare(1);
  Network::shell(fmt::format("ethtool -K {} gro off", Network::peer(0)));
  start(options);
  expect_only_threads_to_answer("the interface can't send XDP frames");
}

// The parameter is the offset of the server's time namespace, in seconds.
class ByKernelAtAnOffset : public ByKernel, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Offsets, ByKernelAtAnOffset, testing::Values(1000, -5));

TEST_P(ByKernelAtAnOffset, ItStillAnswersRightly) {
  if (!exists(Path("/proc/self/ns/time"))) GTEST_SKIP() << "no time namespaces";
  RigOptions options = prepare(1);
  Words& launcher = options.places[0].launcher;
  launcher.insert(launcher.end(), {"unshare", fmt::format("--boottime={}", GetParam()), "--time"});
  start(options);
  expect_all_kernels_to_answer();
}

}  // namespace
}  // namespace sc::test
