#include <poll.h>

#include <future>

#include "fixture.h"

namespace sc::test {
namespace {

using Fake = PageTest;
using spanclk::FakeClock;
using spanclk::Time;

constexpr Time kStart{1000s};

int read_error(const spanclk::Clock& clock) {
  spanclock_span span{};
  return spanclock_now(clock.handle(), &span);
}

TEST_F(Fake, AnswersEveryCallWithWhatItWasGiven) {
  const FakeClock clock(kStart, 1ms);
  clock.advance(1s);
  clock.widen(3ms);
  EXPECT_EQ(clock.now().earliest, kStart + 997ms);
  EXPECT_EQ(clock.now_monotonic().latest, kStart + 1003ms);
  EXPECT_EQ(clock.next_id().time, kStart + 1003ms);
  EXPECT_EQ(clock.next_ids(2).back().time, kStart + 1003ms + 1ns);
  EXPECT_EQ(clock.now_utc().center().time_since_epoch(), 1001s);
  EXPECT_EQ(clock.read_all().size(), 1);
  EXPECT_EQ(clock.scope_name(spanclk::Scope::cluster), "cluster");
  EXPECT_FALSE(clock.doubtful());
  clock.widen(251ms);
  EXPECT_EQ(read_error(clock), SPANCLOCK_ERR_TOO_WIDE);
  clock.widen(250ms);
  EXPECT_EQ(read_error(clock), SPANCLOCK_OK);
  clock.set_limit(5ms);
  EXPECT_EQ(read_error(clock), SPANCLOCK_ERR_TOO_WIDE);
}

TEST_F(Fake, WaitsEndOnlyWhenItIsMovedPast) {
  const FakeClock clock(kStart, 1ms);
  const spanclk::Queue queue(clock);
  pollfd watched{.fd = queue.fd(), .events = POLLIN};
  const Time time = kStart + 1h;
  queue.push(time, 7);
  auto wait = std::async(std::launch::async, [&] { return clock.wait_past(time, 30s); });
  clock.advance(1h + 1ms);
  uint64_t tag = 0;
  EXPECT_EQ(queue.take(&tag, 1, 10ms), 0);
  clock.refuse(SPANCLOCK_ERR_CLOCK_BREAK);
  clock.advance(1ns);
  EXPECT_EQ(wait.wait_for(10ms), std::future_status::timeout);
  clock.refuse(SPANCLOCK_OK);
  EXPECT_TRUE(wait.get());
  EXPECT_EQ(poll(&watched, 1, 30'000), 1);
  EXPECT_EQ(queue.take(&tag, 1, 0ms), 1);
  clock.refuse(SPANCLOCK_ERR_BAD_PAGE);
  EXPECT_EQ(spanclock_wait_ready(clock.handle(), -1), SPANCLOCK_ERR_BAD_PAGE);
}

TEST_F(Fake, SharesATimescaleOnlyWithFakesOfItsEra) {
  Host host(page);
  host.sync();
  const FakeClock early(kStart, 1ms);
  const FakeClock late(kStart + 1s, 1ms);
  EXPECT_EQ(early.read().timescale.text(), "0000000000000000/1/fake");
  EXPECT_EQ(compare(early.read(), late.read()), spanclk::Order::before);
  late.begin_era();
  EXPECT_EQ(compare(early.read(), late.read()), spanclk::Order::unrelated);
  spanclk::Reading real = spanclk::Clock(page).read();
  real.timescale.cluster = 0;
  real.timescale.era = 1;
  EXPECT_EQ(compare(early.read(), real), spanclk::Order::unrelated);
}

TEST_F(Fake, ItsIdsRaiseNoOtherClocks) {
  Host host(page);
  host.sync();
  const spanclk::Clock real(page);
  const Time ahead = real.now().latest + 1000h;
  for (int i = 0; i < 20; ++i)
    EXPECT_EQ(FakeClock(ahead - i * 1h, 0ms).next_id().time, ahead - i * 1h);
  EXPECT_LT(real.next_id().time, real.now().latest + 1s);
}

TEST_F(Fake, RefusesBadArgumentsAndRealClocks) {
  const spanclk::Clock real(page);
  const FakeClock clock(kStart, 1ms);
  spanclock* fake = clock.handle();
  spanclock* none = nullptr;
  EXPECT_THAT(
      (std::array{spanclock_fake_set(real.handle(), 1), spanclock_fake_advance(real.handle(), 1),
                  spanclock_fake_widen(real.handle(), 1), spanclock_fake_refuse(real.handle(), 0),
                  spanclock_fake_begin_era(real.handle()), spanclock_fake_set(none, 1),
                  spanclock_open_fake(-1, 0, &none), spanclock_open_fake(1, -1, &none),
                  spanclock_fake_set(fake, INT64_MAX), spanclock_fake_advance(fake, -1),
                  spanclock_fake_advance(fake, INT64_MAX), spanclock_fake_widen(fake, -1),
                  spanclock_fake_refuse(fake, SPANCLOCK_ERR_CLOSED)}),
      testing::Each(SPANCLOCK_ERR_ARGUMENT));
  EXPECT_EQ(clock.now().latest, kStart + 1ms);
}

}  // namespace
}  // namespace sc::test
