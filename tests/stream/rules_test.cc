// The rules of examples/stream that a run with well-behaved programs doesn't reach.

#include "examples/stream/merger.h"
#include "examples/stream/sender.h"
#include "reader/fixture.h"

namespace stream {
namespace {

using spanclk::Time;

constexpr Time kStart{1000s};
constexpr Message kHello{Kind::hello, {}, 7};

Message at(Kind kind, Time time, uint64_t unique = 0) {
  return {kind, spanclk::Id(spanclock_id{time.time_since_epoch().count(), unique})};
}

class MergerRules : public testing::Test {
 protected:
  bool refuses(const Message& message) {
    const auto reply = merger.hear(session, message, now);
    return reply && reply->kind == Kind::fenced;
  }
  // Gives the count of events that the merger has accepted.
  uint64_t join() { return merger.hear(session, kHello, now).value_or(kHello).value; }

  Merger merger{0, 100ms};
  Merger::Session session;
  Steady::time_point now;
};

TEST_F(MergerRules, AWriterThatOnlyJoinsAgainAndAgainDoesNotStopTheStream) {
  join();
  ASSERT_FALSE(refuses(at(Kind::event, kStart)));
  size_t released = 0;
  for (int i = 0; i < 15; ++i) {
    join();
    released += merger.release(kStart, now += 10ms).size();
  }
  EXPECT_EQ(released, 1);
}

TEST_F(MergerRules, WritersThatJoinInTurnHoldTheStreamForNoLongerThanThePatience) {
  join();
  ASSERT_FALSE(refuses(at(Kind::event, kStart)));
  size_t released = 0;
  for (uint64_t writer = 0; writer < 12; ++writer) {
    Merger::Session other;
    merger.hear(other, {Kind::hello, {}, 100 + writer}, now);
    released += merger.release(kStart + writer * 10ms, now += 10ms).size();
  }
  EXPECT_EQ(released, 1);
}

TEST_F(MergerRules, AWatermarkThatCreepsDoesNotStopTheStream) {
  join();
  ASSERT_FALSE(refuses(at(Kind::event, kStart)));
  for (int step = 1; step <= 60; ++step) {
    ASSERT_FALSE(refuses(at(Kind::mark, kStart - 1s + step * 1ns)));
    EXPECT_EQ(merger.release(kStart + step * 10ms, now += 10ms).size(), step / 60);
  }
}

TEST_F(MergerRules, OnlyWhatWasReleasedMakesAnEventLate) {
  EXPECT_TRUE(merger.release(kStart + 60s, now).empty());
  join();
  ASSERT_FALSE(refuses(at(Kind::event, kStart)));
  EXPECT_TRUE(merger.release(kStart - 1ms, now).empty());
  EXPECT_TRUE(merger.release(kStart + 1ms, now).empty());
  ASSERT_FALSE(refuses(at(Kind::mark, kStart)));
  EXPECT_EQ(merger.release(kStart + 1ms, now).size(), 1);
  EXPECT_TRUE(refuses(at(Kind::event, kStart)));
}

TEST_F(MergerRules, GarbageIsNeitherAnEventNorAWatermark) {
  join();
  ASSERT_FALSE(refuses(at(Kind::event, kStart)));
  EXPECT_TRUE(refuses(at(Kind::event, kStart + 1ns, uint64_t{1} << 54)));
  EXPECT_EQ(join(), 1);
  EXPECT_TRUE(refuses(at(Kind::ack, Time::max())));
  EXPECT_TRUE(merger.release(kStart, now).empty());
}

TEST_F(MergerRules, AStalledReaderOfTheStreamHoldsWritersBack) {
  constexpr uint64_t kMost = 1 << 22;
  join();
  Time time = kStart;
  for (uint64_t i = 0; i < kMost; ++i) ASSERT_FALSE(refuses(at(Kind::event, time += 1ns)));
  EXPECT_TRUE(refuses(at(Kind::event, time + 1ns)));
  EXPECT_EQ(merger.release(time, now += 101ms).size(), kMost);
  EXPECT_EQ(join(), kMost);
  EXPECT_FALSE(refuses(at(Kind::event, time + 2ns)));
}

// The test plays the merger.
class SenderRules : public sc::test::PageTest {
 protected:
  SenderRules() { say({Kind::welcome}); }

  spanclk::Clock wide_clock() {
    host.sync(200ms);
    return spanclk::Clock(page);
  }

  sockaddr_in listen_on_loopback() const {
    sockaddr_in where = address("127.0.0.1", 0);
    auto* name = reinterpret_cast<sockaddr*>(&where);
    socklen_t size = sizeof where;
    checked(bind(port_fd, name, size), "bind");
    checked(listen(port_fd, 1), "listen");
    checked(getsockname(port_fd, name, &size), "getsockname");
    return where;
  }

  void say(const Message& message) {
    link.put(message);
    link.flush();
  }

  Message await(Kind kind) {
    for (int tries = 0; tries < 500; ++tries, std::this_thread::sleep_for(1ms)) {
      sender.tick();
      link.receive();
      for (Message message; link.take(message);)
        if (message.kind == kind) return message;
    }
    return {};
  }

  sc::test::Host host{page};
  spanclk::Clock clock = wide_clock();
  int port_fd = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  Link port{port_fd};
  Sender sender{clock, listen_on_loopback()};
  Link link{checked(accept4(port_fd, nullptr, nullptr, SOCK_NONBLOCK), "accept")};
};

TEST_F(SenderRules, EventsKeepTheirOrderFromThreadToThreadWhileTheSpanNarrows) {
  ASSERT_EQ(await(Kind::mark).kind, Kind::mark);
  std::jthread([&] { sender.append(1); }).join();
  host.sync(1ms);
  std::jthread([&] { sender.append(2); }).join();
  const Message first = await(Kind::event);
  const Message second = await(Kind::event);
  EXPECT_EQ(second.value, 2);
  EXPECT_GT((second.id.time - first.id.time).count(), 0);
}

TEST_F(SenderRules, GarbageIsNoAcknowledgement) {
  sender.append(1);
  ASSERT_EQ(await(Kind::event).value, 1);
  say({Kind::event, {}, 1});
  EXPECT_THROW(await(Kind::hello), std::runtime_error);
  EXPECT_EQ(sender.unacked(), 1);
}

}  // namespace
}  // namespace stream
