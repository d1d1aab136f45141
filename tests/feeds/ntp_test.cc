#include "library/feeds/ntp.h"

#include <pwd.h>
#include <unistd.h>

#include "fixture.h"
#include "platform/clock/machine.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

NtpPacket request() {
  NtpPacket packet{0x23, 0, 6};
  for (uint8_t i = 40; i < 48; ++i) packet.at(i) = i;
  return packet;
}

uint64_t number(ByteView packet, size_t at, size_t size) {
  uint64_t value = 0;
  for (const uint8_t byte : packet.subspan(at, size)) value = value << 8 | byte;
  return value;
}

// What the reply says of cluster time, or nothing if none comes.
std::optional<Span> ask(const Address& server) {
  const UdpSocket socket = must(UdpSocket::open(*Address::parse("127.0.0.1:0")));
  socket.send(server, request());
  if (!wait_readable(socket.fd(), 500ms)) return std::nullopt;
  ReceiveBuffer buffer(1);
  const ByteView reply = socket.receive(buffer).front().bytes;
  const auto seconds = static_cast<uint32_t>(number(reply, 40, 4) - 2'208'988'800);
  const ClusterTime time{seconds * 1s + Duration((number(reply, 44, 4) * 1'000'000'000) >> 32)};
  return Span{time, time}.padded(Duration((number(reply, 8, 4) * 1'000'000'000) >> 16));
}

TEST(Ntp, AReplyHasTheCentreAndTheHalfWidth) {
  const ClusterTime centre{2'085'978'497s + 500ms};  // 1.5 s into NTP's second era
  const NtpPacket reply = ntp_reply(request(), Span{centre, centre}.padded(3ms)).value();
  EXPECT_EQ(number(reply, 0, 3), 0x24'0f'06);
  EXPECT_EQ(number(reply, 4, 4), 0);
  EXPECT_EQ(number(reply, 8, 4), 197);  // 196.6 units of 2^-16 s
  EXPECT_EQ(number(reply, 24, 8), number(request(), 40, 8));
  for (const size_t at : {16, 32, 40}) EXPECT_EQ(number(reply, at, 8), 0x1'80000000);
}

TEST(Ntp, OnlyClientsAreAnswered) {
  NtpPacket packet = request();
  EXPECT_FALSE(ntp_reply(ByteView(packet).first(47), {}));
  for (int first = 0; first < 64; ++first) {
    packet[0] = first;
    EXPECT_EQ(ntp_reply(packet, {}).has_value(), first == 0x1b || first == 0x23);
  }
}

TEST(Ntp, ServesClusterTimeAndIsSilentWithoutIt) {
  FedHost host(100);
  ASSERT_TRUE(eventually([&] { return ask(host.ntp).has_value(); }));
  for (int i = 0; i < 200; ++i) {
    const Span before = read_now(host.other);
    const std::optional<Span> span = ask(host.ntp);
    ASSERT_TRUE(span);
    ASSERT_LE(before.earliest, span->latest);
    ASSERT_LE(span->earliest, read_now(host.other).latest);
  }

  host.agent.reset();
  host.cluster.kill("s1");
  std::filesystem::remove(host.cluster.page("h1"));
  host.agent.emplace(host.argv);
  ASSERT_TRUE(eventually([&] { return exists(Path(host.cluster.page("h1"))); }));
  for (int i = 0; i < 2; ++i) EXPECT_FALSE(ask(host.ntp));
  EXPECT_TRUE(alive(host.agent->child().pid()));
}

// CI's stage `chrony` runs this, with $CHRONYD set. With -x -Q it measures once, and sets no clock.
TEST(Ntp, DISABLED_ChronyFollowsTheFeed) {
  const char* chronyd = secure_getenv("CHRONYD");
  ASSERT_NE(chronyd, nullptr);
  FedHost host(100);
  ASSERT_TRUE(eventually([&] { return ask(host.ntp).has_value(); }));
  const Ran ran =
      run({chronyd, "-x", "-Q", "-4", "-U", "-t", "30", "-u", getpwuid(geteuid())->pw_name,
           fmt::format("server 127.0.0.1 port {} iburst", host.ntp.port)});
  const std::string_view verdict = "System clock wrong by ";
  ASSERT_THAT(ran.err, HasSubstr(verdict));
  const double wrong_by = std::stod(ran.err.substr(ran.err.find(verdict) + verdict.size()));
  const Duration actual =
      read_now(host.other).center().time_since_epoch() - system_clock(CLOCK_REALTIME);
  EXPECT_NEAR(wrong_by, actual / 1.0s, 0.005);
}

TEST(Ntp, IsNotServedBesideAServer) {
  FedHost host(std::nullopt);
  EXPECT_TRUE(eventually([&] {
    EXPECT_FALSE(ask(host.ntp));
    return host.agent->err().find("not serving NTP") != std::string::npos;
  }));
}

TEST(Ntp, IsServedOnlyOnLoopback) {
  const TempFolder folder;
  const Path file = folder.write(
      "agent.toml", "site = 'a'\nseeds = '127.0.0.1:1'\nkeys = 'k'\nntp = '0.0.0.0:7345'\n");
  EXPECT_THAT(error_of(load_agent_config(file)), HasSubstr("loopback"));
}

TEST(WallOffset, HealthChecksItOnRequest) {
  const TestCluster cluster({.servers = 1});
  const auto health = [&](const std::string& limit_ms) {
    return spanclock({"health", "--page", cluster.page(), "--limit-ms", "250", "--json",
                      "--wall-offset-ms", limit_ms});
  };
  const Ran near = health("250");
  EXPECT_EQ(near.code, 0) << near;
  EXPECT_GE(near.json()["wall_offset_ns"], kReadMargin.count());
  const Ran far = health("0.001");
  EXPECT_EQ(far.code, 4);
  EXPECT_THAT(far.out, HasSubstr("the system clock may be"));
}

}  // namespace
}  // namespace sc::test
