#include <future>
#include <map>

#include "fixture.h"
#include "platform/os/fd.h"

namespace sc::test {
namespace {

using spanclk::Time;
using Tags = std::vector<uint64_t>;
using testing::ElementsAre;

class Queue : public PageTest {
 protected:
  Queue() { host.sync(1ms); }

  Tags take(Duration timeout = 30s, size_t most = 1000) const {
    Tags tags(most);
    tags.resize(queue.take(tags.data(), most, timeout));
    return tags;
  }
  int take_error(Duration timeout = 0ns) const {
    uint64_t tag = 0;
    size_t count = 7;
    const int error = spanclock_queue_take(queue.handle(), &tag, 1, timeout.count(), &count);
    EXPECT_EQ(count, error == SPANCLOCK_OK ? 1 : 0);
    return error;
  }
  // As an event loop does it.
  Tags take_when_readable() const {
    while (wait_readable(queue.fd(), 30s)) {
      if (Tags tags = take(0ns); !tags.empty()) return tags;
    }
    return {};
  }

  Host host{page};
  const spanclk::Clock clock{page};
  const spanclk::Queue queue{clock};
};

TEST_F(Queue, GivesLowTimesFirstAndEqualOnesInTheOrderOfTheirPushes) {
  Random random(1);
  std::multimap<Time, uint64_t> expected;
  const auto push_some = [&] {
    for (int i = 0; i < 100; ++i) {
      // Runs of rising times, with stragglers and ties.
      const uint64_t tag = random();
      const Time time{Duration{random.below(4) == 0 ? random.below(300) : expected.size() + 100}};
      queue.push(time, tag);
      expected.emplace(time, tag);
    }
  };
  for (int round = 0; round < 300; ++round) {
    if (round < 200) std::jthread(push_some).join();
    for (const uint64_t tag : take(0ns, round < 200 ? 1 + random.below(150) : 1000))
      ASSERT_EQ(tag, expected.extract(expected.begin()).mapped());
  }
  EXPECT_TRUE(expected.empty());
}

TEST_F(Queue, ReleasesEachWaitOnceAndNeverEarlyWhileSpansChange) {
  constexpr size_t kThreads = 20;
  constexpr size_t kEach = 2000;
  std::vector<Time> times(kThreads * kEach);
  host.sync(0ns, 3ms);
  const std::jthread agent([&](const std::stop_token& stop) {
    for (Random random(1); !stop.stop_requested(); std::this_thread::sleep_for(200us))
      host.sync(0ns, Duration{random.below(3'000'000)});
  });
  std::vector<std::jthread> pushers(kThreads);
  for (size_t thread = 0; thread < kThreads; ++thread) {
    pushers[thread] = std::jthread([&, thread] {
      for (size_t tag = thread * kEach; tag < (thread + 1) * kEach; ++tag) {
        times[tag] = clock.next_id().time;
        queue.push(times[tag], tag);
        if (tag % 100 == 0) std::this_thread::sleep_for(2ms);
      }
    });
  }
  std::array<size_t, kThreads> taken{};
  for (size_t all = 0; all < times.size();) {
    const Tags tags = all < times.size() / 2 ? take() : take_when_readable();
    const Duration truth = true_time().time_since_epoch();
    ASSERT_FALSE(tags.empty());
    for (const uint64_t tag : tags) {
      ASSERT_LT(times.at(tag).time_since_epoch(), truth);
      ASSERT_EQ(tag % kEach, taken.at(tag / kEach)++);
    }
    all += tags.size();
  }
  EXPECT_EQ(take_error(), SPANCLOCK_ERR_TIMEOUT);
}

TEST_F(Queue, WaitsForTheLowerEdge) {
  host.sync(30ms, 0ns);
  const Time time = clock.now().latest;
  queue.push(time, 1);
  EXPECT_THAT(take(), ElementsAre(1));
  EXPECT_GT(clock.now().earliest, time);
}

// Each turn's push follows the last turn's on another thread, and so in another lane.
TEST_F(Queue, KeepsTheOrderOfThreadsThatTakeTurns) {
  constexpr uint64_t kTurns = 30'000;
  std::mutex mutex;
  uint64_t turn = 0;
  std::vector<std::jthread> pushers(4);
  for (std::jthread& pusher : pushers) {
    pusher = std::jthread([&] {
      for (uint64_t own = 0; own < kTurns;) {
        const std::scoped_lock lock(mutex);
        queue.push(Time{}, own = turn++);
      }
    });
  }
  for (uint64_t next = 0; next < kTurns;) {
    for (const uint64_t tag : take(0ns)) ASSERT_EQ(tag, next++);
  }
}

TEST_F(Queue, ALowerPushWakesATakeThatSleeps) {
  for (const bool empty : {true, false}) {
    if (!empty) queue.push(Time::max(), 1);
    auto taken = std::async(std::launch::async, [&] { return take(1h); });
    std::this_thread::sleep_for(10ms);
    queue.push(clock.next_id().time, 2);
    EXPECT_THAT(taken.get(), ElementsAre(2));
  }
}

TEST_F(Queue, ItsDescriptorIsReadableOnlyWhenThereMayBeWork) {
  const int fd = queue.fd();
  EXPECT_FALSE(wait_readable(fd, 5ms));
  queue.push(clock.now().latest + 1h, 9);
  EXPECT_FALSE(wait_readable(fd, 30ms));
  for (const uint64_t tag : {1, 2}) queue.push(Time{}, tag);
  for (const uint64_t tag : {1, 2}) {
    EXPECT_TRUE(wait_readable(fd, 30s));
    EXPECT_THAT(take(0ns, 1), ElementsAre(tag));
  }
  EXPECT_FALSE(wait_readable(fd, 5ms));
  queue.push(clock.next_id().time + 20ms, 3);
  EXPECT_THAT(take_when_readable(), ElementsAre(3));
}

TEST_F(Queue, KeepsItsWaitsWhileTheClockRefuses) {
  host.sync(1s);
  queue.push(Time{}, 1);
  EXPECT_EQ(take_error(5ms), SPANCLOCK_ERR_TIMEOUT);
  auto taken = std::async(std::launch::async, [&] { return take_when_readable(); });
  EXPECT_EQ(taken.wait_for(10ms), std::future_status::timeout);
  host.sync();
  EXPECT_THAT(taken.get(), ElementsAre(1));
}

TEST_F(Queue, GivesAnErrorThatWaitsDoNotRideOut) {
  queue.push(clock.now().earliest - 1s, 1);
  ++host.scopes.cluster;
  host.sync();
  EXPECT_TRUE(wait_readable(queue.fd(), 30s));
  EXPECT_EQ(take_error(30s), SPANCLOCK_ERR_OTHER_CLUSTER);
  --host.scopes.cluster;
  host.sync();
  EXPECT_THAT(take(), ElementsAre(1));
}

TEST_F(Queue, AWaitForTheEndOfTimeMeetsAnErrorToo) {
  clock.now();
  const int fd = queue.fd();
  ++host.scopes.cluster;
  host.sync();
  queue.push(Time::max(), 1);
  EXPECT_TRUE(wait_readable(fd, 5s));
  EXPECT_EQ(take_error(), SPANCLOCK_ERR_OTHER_CLUSTER);
}

TEST_F(Queue, ACancelWithdrawsOnlyEarlierPushesOfItsTag) {
  for (const uint64_t others : {0, 100}) {
    for (uint64_t i = 0; i < others; ++i) queue.push(Time::max(), 100 + i);
    for (const uint64_t tag : {1, 2, 3, 2}) queue.push(Time{}, tag);
    for (const uint64_t tag : {2, 4}) queue.cancel(tag);
    for (const uint64_t tag : {4, 2}) queue.push(Time{}, tag);
    EXPECT_THAT(take(), ElementsAre(1, 3, 4, 2));
  }
}

TEST_F(Queue, IsFullAtItsLimitUntilWaitsAreTakenOrCancelled) {
  const auto push = [&](uint64_t tag) { return spanclock_queue_push(queue.handle(), 0, tag); };
  for (int i = 0; i < SPANCLOCK_LARGEST_QUEUE; ++i) ASSERT_EQ(push(i), SPANCLOCK_OK);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(push(0), SPANCLOCK_ERR_FULL);
  host.sync();
  EXPECT_THAT(take(0ns, 1), ElementsAre(0));
  EXPECT_EQ(push(0), SPANCLOCK_OK);
  EXPECT_EQ(push(0), SPANCLOCK_ERR_FULL);
  for (int i = 0; i < SPANCLOCK_LARGEST_QUEUE / 2; ++i) queue.cancel(i);
  EXPECT_EQ(push(0), SPANCLOCK_OK);
  host.sync();
  EXPECT_THAT(take(0ns, 1), ElementsAre(SPANCLOCK_LARGEST_QUEUE / 2));
}

TEST_F(Queue, OneCancelOfManyWaitsMakesRoom) {
  const auto push = [&](uint64_t tag) { return spanclock_queue_push(queue.handle(), 0, tag); };
  for (int i = 0; i < SPANCLOCK_LARGEST_QUEUE; ++i) ASSERT_EQ(push(1), SPANCLOCK_OK);
  queue.cancel(1);
  EXPECT_EQ(push(2), SPANCLOCK_OK);
}

TEST_F(Queue, GivesNoErrorForWaitsThatAreAllCancelled) {
  host.sync();
  for (uint64_t tag = 0; tag < 10; ++tag) queue.push(tag == 0 ? Time::max() : Time{}, tag);
  queue.cancel(0);
  EXPECT_EQ(take(0ns, 9).size(), 9);
  ++host.scopes.cluster;
  host.sync();
  EXPECT_EQ(take_error(), SPANCLOCK_ERR_TIMEOUT);
}

TEST_F(Queue, AShutdownEndsATakeAndReleasesNothing) {
  queue.push(Time::max(), 1);
  auto error = std::async(std::launch::async, [&] { return take_error(-1ns); });
  std::this_thread::sleep_for(10ms);
  queue.shutdown();
  EXPECT_EQ(error.get(), SPANCLOCK_ERR_CLOSED);
  EXPECT_EQ(spanclock_queue_push(queue.handle(), 0, 2), SPANCLOCK_ERR_CLOSED);
  EXPECT_TRUE(wait_readable(queue.fd(), 30s));
  EXPECT_EQ(take_error(), SPANCLOCK_ERR_CLOSED);
}

TEST_F(Queue, AForkedChildLeavesTheParentsWaitsAloneAndOpensItsOwn) {
  const int fd = queue.fd();
  queue.push(Time{}, 1);
  Child child([&] {
    EXPECT_EQ(take_error(), SPANCLOCK_ERR_CLOSED);
    EXPECT_EQ(spanclock_queue_push(queue.handle(), 0, 2), SPANCLOCK_ERR_CLOSED);
    EXPECT_EQ(queue.fd(), -1);
    queue.shutdown();
    spanclock_queue_close(queue.handle());
    const spanclk::Queue own(clock);
    own.push(clock.next_id().time, 3);
    uint64_t tag = 0;
    return own.take(&tag, 1) == 1 && tag == 3 ? 0 : 1;
  });
  EXPECT_EQ(child.wait(), 0);
  EXPECT_TRUE(wait_readable(fd, 30s));
  EXPECT_THAT(take(), ElementsAre(1));
}

TEST_F(Queue, NullArgumentsAreErrors) {
  spanclock_queue* unopened = nullptr;
  uint64_t tag = 0;
  size_t count = 0;
  for (const int error :
       {spanclock_queue_open(nullptr, &unopened), spanclock_queue_open(clock.handle(), nullptr),
        spanclock_queue_push(nullptr, 0, 0), spanclock_queue_cancel(nullptr, 0),
        spanclock_queue_take(nullptr, &tag, 1, 0, &count),
        spanclock_queue_take(queue.handle(), nullptr, 1, 0, &count),
        spanclock_queue_take(queue.handle(), &tag, 0, 0, &count),
        spanclock_queue_take(queue.handle(), &tag, 1, 0, nullptr)})
    EXPECT_EQ(error, SPANCLOCK_ERR_ARGUMENT);
  spanclock_queue_shutdown(nullptr);
  spanclock_queue_close(nullptr);
}

}  // namespace
}  // namespace sc::test
