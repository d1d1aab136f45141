#include "sync/remote_read.h"

#include <set>

#include "fixture.h"

namespace sc::test {
namespace {

// Servers that answer in turn, 30 µs apart, and a caller that waits out each silence.
class Remote : public testing::Test {
 public:
  std::optional<RemoteSpan> read() {
    std::vector<Outgoing> out;
    const ClusterTime start = time;
    reader.start(++entropy, LocalTime{time - kNoon}, out);
    for (silences = 0; silences < 12; ++silences) {
      for (size_t n = 0; n < out.size() && !reader.result(); ++n) exchange(Outgoing{out[n]}, out);
      if (reader.result()) break;
      out.clear();
      reader.on_silence(out);
    }
    if (const auto& result = reader.result()) {
      EXPECT_FALSE(intersect(result->span, {start, time}).crossed());
    }
    return reader.result();
  }

  void exchange(const Outgoing& request, std::vector<Outgoing>& out) {
    ++requests;
    if (down.contains(request.to.port)) return;
    time += 30us;
    Service service = service_of(roster, request.to.port);
    const ClusterTime told = time + (request.to.port == 0 ? error : 0ns);
    service.times.cluster().estimate = Estimate{kNow.ticks, Span{told, told}.padded(5us)};
    ReplyBuffer buffer;
    const ByteView reply =
        responder.respond(request.bytes, kNow.ticks, kNow, service, buffer).reply;
    replies.emplace_back(reply.begin(), reply.end());
    for (int copy = 0; copy < 2; ++copy) reader.on_packet(reply, out);
  }

  Duration width() { return read().value_or(RemoteSpan{{kNoon, kNoon + 1h}}).span.half_width(); }

  std::shared_ptr<Roster> roster = roster_of({{"a", 3}, {"b", 1}});
  Responder responder{server_keys()};
  RemoteRead reader{host_keys(), id_of("a"), {Address::v4(1, 0), Address::v4(1, 1)}};
  ClusterTime time = kNoon;
  Duration error{};  // of the first server
  std::set<uint16_t> down;
  std::vector<Bytes> replies;
  uint64_t entropy = 0;
  int requests = 0;
  int silences = 0;
};

TEST_F(Remote, ALaterReadTakesTwoRequests) {
  EXPECT_LT(width(), 100us);
  requests = 0;
  EXPECT_LT(width(), 100us);
  EXPECT_EQ(requests, 2);
}

TEST_F(Remote, OneWrongServerIsOutvoted) {
  for (const Duration wrong : std::vector<Duration>{1h, -1h, 1ms, -1ms, 100us, -100us}) {
    error = wrong;
    for (int n = 0; n < 10; ++n) {
      reader = RemoteRead{host_keys(), id_of("a"), {Address::v4(1, 0)}};
      EXPECT_LT(width(), 150us);
      EXPECT_EQ(silences, 0);
    }
  }
}

TEST_F(Remote, ADeadServerDelaysOnlyOneRead) {
  for (uint16_t dead = 0; dead < 3; ++dead) {
    down = {dead};
    EXPECT_LT(width(), 100us);
    EXPECT_LT(width(), 100us);
    EXPECT_EQ(silences, 0);
  }
}

TEST_F(Remote, RepliesToAnEarlierReadDoNothing) {
  read();
  std::vector<Outgoing> out;
  reader.start(99, {}, out);
  for (const Bytes& reply : replies) reader.on_packet(reply, out);
  EXPECT_FALSE(reader.result());
}

TEST_F(Remote, ALoneServerIsUsedAndNamed) {
  reader = RemoteRead{host_keys(), id_of("b"), {Address::v4(1, 0)}};
  EXPECT_TRUE(read().value_or(RemoteSpan{}).unmasked);
  EXPECT_EQ(silences, 0);
}

TEST_F(Remote, AnotherSiteStandsIn) {
  reader = RemoteRead{host_keys(), id_of("nowhere"), {Address::v4(1, 0)}};
  EXPECT_LT(width(), 100us);
  reader = RemoteRead{host_keys(), id_of("b"), {Address::v4(1, 0)}};
  down = {3};
  EXPECT_LT(width(), 1ms);
  EXPECT_FALSE(read().value_or(RemoteSpan{.unmasked = true}).unmasked);
  EXPECT_EQ(silences, 0);
  down.clear();
  read();
  EXPECT_TRUE(read().value_or(RemoteSpan{}).unmasked)
      << "it is back with its own site's one server";
}

TEST_F(Remote, WithNoServersItSaysSo) {
  down = {0, 1, 2, 3};
  EXPECT_FALSE(read());
  EXPECT_TRUE(std::string_view{reader.obstacle()}.starts_with("no server answered"));
}

}  // namespace
}  // namespace sc::test
