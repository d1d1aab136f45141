#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <thread>

#include "platform/os/udp.h"
#include "rig/load.h"
#include "running_cluster.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

using Serving = RunningCluster;

TEST_F(Serving, ASuccessorSteersOnceTheSteererIsKilled) {
  bring_up({.software_clocks = false});
  const size_t first = steerer();
  const Epoch epoch = view().epoch();
  rig->kill(first);
  const size_t second = steerer();
  EXPECT_NE(second, first);
  EXPECT_GT(view().epoch(), epoch);
  EXPECT_TRUE(eventually([&] { return rig->serves(second); }));
  rig->start(first);
  expect_all_to_serve();

  const std::string events = read_file(rig->events(second)).value();
  EXPECT_THAT(events, HasSubstr(R"("kind":"elected")"));
  EXPECT_THAT(events, HasSubstr(R"("kind":"frame_proposed")"));
  EXPECT_THAT(rig->log(second), HasSubstr("steering in epoch"));
}

// An agent of 0.5.0 would move the reply's lower edges on to the kernel's transmit stamp.
TEST_F(Serving, NoFollowUpIsOfferedOrSent) {
  bring_up({.servers = 1});
  const HostKeys keys = load_host_keys(rig->layout().host_keys(Rig::kSite)).value();
  const UdpSocket socket = must(UdpSocket::open(kAnyAddress));
  ReceiveBuffer buffer(8);
  int replies = 0;
  EXPECT_TRUE(eventually([&] {
    socket.send(rig->member(0).address, seal_request({.wants_follow_up = true}, keys));
    std::this_thread::sleep_for(50ms);
    for (const Received& packet : socket.receive(buffer)) {
      const auto reply = open_reply(packet.bytes, keys);
      EXPECT_TRUE(reply && !reply->floor_disproved);
      ++replies;
    }
    return replies >= 30;
  }));
}

TEST_F(Serving, OverIpv6) {
  const Address loopback = Address::parse("[::1]:0").value_or(Address{});
  if (!UdpSocket::open(loopback)) GTEST_SKIP() << "no IPv6 here";
  bring_up({.ip = loopback});
}

TEST_F(Serving, OnAWildcardRepliesLeaveFromTheAddressThatWasAsked) {
  bring_up({.servers = 1, .ip = Address::v4(0x7f000009, 0), .adjust = [](ServerConfig& config) {
              config.listen = Address{kAnyAddress.ip, config.self.address.port};
            }});
  EXPECT_EQ(steerer(), 0);
}

TEST_F(Serving, AJoinerFindsTheClusterByHostName) {
  bring_up({.servers = 1, .adjust = [](ServerConfig& config) {
              for (std::string& seed : config.seeds) seed.replace(0, seed.find(':'), "localhost");
            }});
  const size_t joiner = rig->lay_out_joiner();
  rig->start(joiner);
  EXPECT_TRUE(rig->administer(AddMember{rig->member(joiner)}));
  expect_all_to_serve();
}

TEST_F(Serving, KeysRotateWithNoOutage) {
  bring_up();
  const HostKeys first = load_host_keys(rig->layout().host_keys(Rig::kSite)).value();
  for (const auto step : {RotationStep::add, RotationStep::use, RotationStep::retire}) {
    const HostKeys before = load_host_keys(rig->layout().host_keys(Rig::kSite)).value();
    ASSERT_TRUE(rotate_keys(rig->layout(), step));
    for (size_t server = 0; server < rig->size(); ++server) {
      const size_t known = rig->log(server).size();
      rig->process(server).signal(SIGHUP);
      EXPECT_TRUE(eventually(
          [&] { return rig->log(server).find("reloaded", known) != std::string::npos; }));
      for (size_t asked = 0; asked < rig->size(); ++asked) {
        EXPECT_EQ(rig->ask(asked, before, 30s).value_or(HostReply{}).offer, Offer::time);
      }
    }
  }
  EXPECT_TRUE(eventually([&] { return !rig->ask(0, first); }));
  expect_all_to_serve();
  EXPECT_TRUE(rig->administer(Transfer{}));
}

TEST_F(Serving, ABadKeyFileChangesNothing) {
  bring_up({.servers = 1});
  const Path file = rig->layout().server_keys("s0");
  ASSERT_TRUE(write_keys(file, generate_keys()));
  rig->process(0).signal(SIGHUP);
  expect_in_log(0, "is of another cluster");
  resize_file(file, 100);
  rig->process(0).signal(SIGHUP);
  expect_in_log(0, "server.keys:");
  expect_all_to_serve();
}

TEST_F(Serving, GarbageOnEitherPortGetsNoReplyAndStopsNothing) {
  bring_up({.servers = 1});
  const ServerKeys keys = rig->keys();
  const Address& address = rig->member(0).address;
  auto source = LoadSource::open(address, 4, garbage(keys.cluster, 1000)).value();
  for (int round = 0; round < 50; ++round) {
    source.send(address, 200);
    source.send(address.control(), 200);
    std::this_thread::sleep_for(2ms);
  }
  expect_all_to_serve();
  EXPECT_GT(view().statuses.at(rig->member(0).id()).rejected_packets, 0);
  EXPECT_EQ(source.drain(), 0);
}

TEST_F(Serving, AJumpOfTheCounterGivesNoWrongAnswer) {
  bring_up();
  for (size_t server = 0; server < rig->size(); ++server) {
    for (const Duration by : {Duration{1h}, Duration{-2h}}) {
      rig->clocks().jump(server, Hand::counter, by);
      expect_all_to_serve();
    }
  }
}

TEST_F(Serving, ALogThatNobodyReadsHoldsNothingUp) {
  rig = std::make_unique<Rig>(RigOptions{.servers = 1});
  const Path log = rig->config_file(0).replace_filename("log");
  ASSERT_EQ(mkfifo(log.c_str(), 0600), 0);
  const Fd pipe(open(log.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  rig->start(0);
  remove(log);
  std::array<char, 4096> block{};
  ASSERT_TRUE(eventually([&] { return read(pipe.get(), block.data(), block.size()) > 0; }));
  while (write(pipe.get(), block.data(), 1) > 0) continue;
  rig->process(0).signal(SIGHUP);  // one more line, which can't be written

  rig->found();
  expect_all_to_serve();
  const size_t joiner = rig->lay_out_joiner();
  rig->start(joiner);
  EXPECT_TRUE(rig->administer(AddMember{rig->member(joiner)}));
  expect_all_to_serve();
  rig->kill(0);
}

TEST_F(Serving, SystemdHearsWhenTheServerIsReady) {
  rig = std::make_unique<Rig>(RigOptions{.servers = 1});
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string path = rig->memory() / "notify";
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  const Fd systemd(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(systemd.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  rig->process(0) = must(Child::spawn({SPANCLOCK_SERVER, "--config", rig->config_file(0)},
                                      {.environment = {"NOTIFY_SOCKET=" + path}}));
  ASSERT_TRUE(wait_readable(systemd.get(), kPatience));
  std::array<char, 64> message{};
  EXPECT_GT(read(systemd.get(), message.data(), message.size() - 1), 0);
  EXPECT_STREQ(message.data(), "READY=1");
  rig->found();
  expect_all_to_serve();
}

class SecondServer : public RunningCluster {
 protected:
  std::string complaint(const std::vector<std::string>& flags) {
    std::vector<std::string> argv{SPANCLOCK_SERVER, "--config", rig->config_file(0)};
    argv.insert(argv.end(), flags.begin(), flags.end());
    const Path output = other.write("output", "");
    EXPECT_EQ(Child::spawn(argv, {.output = output})->wait_for(30s).value_or(Exit{}).code, 1);
    return read_file(output).value();
  }

  TempFolder other{"/dev/shm"};
};

TEST_F(SecondServer, IsRefusedTheDataTheNoteAndThePorts) {
  bring_up({.servers = 1});
  EXPECT_THAT(complaint({}), HasSubstr("each server needs a data_dir of its own"));
  EXPECT_THAT(complaint({"--data-dir", other / "data"}), HasSubstr("running already"));
  EXPECT_THAT(complaint({"--data-dir", other / "data", "--note-dir", other / "notes"}),
              HasSubstr("Address already in use"));
  expect_all_to_serve();
}

}  // namespace
}  // namespace sc::test
