#include <set>

#include "fixture.h"

namespace sc::test {
namespace {

using Watermark = PageTest;
using spanclk::FakeClock;
using spanclk::Id;
using spanclk::Time;

constexpr Time kStart{1000s};

int begin_error(const spanclk::Writer& writer) {
  spanclock_id id{};
  return spanclock_writer_begin(writer.handle(), 0, &id, nullptr);
}

int watermark_error(const spanclk::Writer& writer) {
  int64_t mark = 0;
  return spanclock_writer_watermark(writer.handle(), &mark);
}

TEST_F(Watermark, RisesWhileIdleAndIsPast) {
  const FakeClock clock(kStart, 1ms);
  const spanclk::Writer writer(clock);
  EXPECT_EQ(writer.watermark(), kStart - 1ms - 1ns);
  clock.advance(1s);
  EXPECT_EQ(writer.watermark(), kStart + 999ms - 1ns);
  EXPECT_EQ(clock.until_past(writer.watermark()), 0ns);
}

TEST_F(Watermark, StaysJustBelowTheLowestIdInFlightWhicheverThreadEndsIt) {
  const FakeClock clock(kStart, 0ms);
  const spanclk::Writer writer(clock);
  std::set<Id> flying;
  Random random(1);
  for (int round = 0; round < 200; ++round) {  // more threads than lanes
    std::jthread([&] {
      for (int i = 0; i < 20; ++i) flying.insert(writer.begin());
    }).join();
    clock.advance(1ms);
    while (flying.size() > (round % 100 == 99 ? 0 : 300)) {
      ASSERT_EQ(writer.watermark(), flying.begin()->time - 1ns);
      const Id id = flying
                        .extract(std::next(flying.begin(),
                                           static_cast<ptrdiff_t>(random.below(flying.size()))))
                        .value();
      writer.end(id);
      ASSERT_EQ(spanclock_writer_end(writer.handle(), id.to_c()), SPANCLOCK_ERR_ARGUMENT);
    }
  }
  EXPECT_EQ(writer.watermark(), clock.now().earliest - 1ns);
}

TEST_F(Watermark, HoldsThroughARefusalAndAnEraThatBeginsTooLow) {
  const FakeClock clock(kStart, 1ms);
  const spanclk::Writer writer(clock);
  const Time mark = writer.watermark();
  clock.refuse(SPANCLOCK_ERR_NOT_SYNCED);
  EXPECT_EQ(watermark_error(writer), SPANCLOCK_ERR_NOT_SYNCED);
  EXPECT_EQ(begin_error(writer), SPANCLOCK_ERR_NOT_SYNCED);
  clock.begin_era();
  clock.set(kStart - 10s);
  clock.refuse(SPANCLOCK_OK);
  EXPECT_EQ(writer.watermark(), mark);
  EXPECT_EQ(begin_error(writer), SPANCLOCK_ERR_TOO_WIDE);
  clock.set(kStart - 100ms);
  EXPECT_EQ(writer.begin().time, mark + 1ns);
}

// With no width and a clock that leaps, a watermark overtakes any id that is not yet in its lane.
TEST_F(Watermark, NeverReachesAnIdThatAnotherThreadIsBeginning) {
  const FakeClock clock(kStart, 0ms);
  const spanclk::Writer writer(clock);
  std::atomic<Time> published = Time::min();
  std::atomic<int> running = 3;
  std::atomic<int> late = 0;
  std::array<std::jthread, 3> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int i = 0; i < 100'000; ++i) {
        const Id id = writer.begin();
        if (id.time <= published.load()) ++late;
        writer.end(id);
      }
      --running;
    });
  }
  while (running > 0) {
    clock.advance(1ms);
    const Time mark = writer.watermark();
    ASSERT_GE(mark, published.exchange(mark));
  }
  EXPECT_EQ(late, 0);
}

TEST_F(Watermark, LiesBelowTheIdsOfARestartedWriterOnANarrowerSpan) {
  Host host(page);
  host.sync(200ms);
  const spanclk::Clock clock(page);
  const spanclk::Writer writer(clock);
  const Time mark = writer.watermark();
  host.sync(1ms);
  Child child([&] {
    EXPECT_EQ(begin_error(writer), SPANCLOCK_ERR_CLOSED);
    EXPECT_EQ(watermark_error(writer), SPANCLOCK_ERR_CLOSED);
    std::jthread([&] { EXPECT_GT(spanclk::Writer(clock).begin().time, mark); }).join();
    return 0;
  });
  EXPECT_EQ(child.wait(), 0);
  EXPECT_GT(writer.begin().time, mark);
}

TEST_F(Watermark, RefusesIdsThatAreNotItsOwnAndTooManyInFlight) {
  Host host(page);
  host.sync();
  const spanclk::Clock clock(page);
  const spanclk::Writer writer(clock);
  const Id first = writer.begin();
  EXPECT_EQ(spanclock_writer_end(writer.handle(), clock.next_id().to_c()), SPANCLOCK_ERR_ARGUMENT);
  for (int i = 1; i < SPANCLOCK_LARGEST_QUEUE; ++i) ASSERT_EQ(begin_error(writer), SPANCLOCK_OK);
  EXPECT_EQ(begin_error(writer), SPANCLOCK_ERR_FULL);
  writer.end(first);
  EXPECT_EQ(begin_error(writer), SPANCLOCK_OK);
}

}  // namespace
}  // namespace sc::test
