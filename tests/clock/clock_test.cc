#include <gtest/gtest.h>
#include <sys/ioctl.h>

#include <thread>

#include "common/time/wall_steps.h"
#include "platform/clock/software_clocks.h"
#include "platform/os/resolve.h"
#include "platform/os/udp.h"
#include "reader/host.h"

namespace sc::test {
namespace {

TEST(Clock, TheMachinesClocksKeepStepOnBusyThreadsAndOverARestart) {
  Clock clock = must(Clock::open({}));
  const Instant first = clock.read().instant;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads)
    thread = std::jthread(
        [own = clock.for_thread(), baseline = clock.baseline()](const std::stop_token& stop) {
          while (!stop.stop_requested()) ASSERT_TRUE(own.now(baseline));
        });
  for (Instant last = first; last.ticks < first.ticks + 1200ms;) {
    const Instant now = clock.read().instant;
    ASSERT_EQ(now.oscillator, first.oscillator);
    ASSERT_GE(now.ticks, last.ticks);
    last = now;
  }
  EXPECT_EQ(must(Clock::open({}, clock.baseline())).read().instant.oscillator, first.oscillator);
  EXPECT_NE(must(Clock::open({})).read().instant.oscillator, first.oscillator);
}

class SoftwareNode : public testing::Test {
 protected:
  TempFolder folder;
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
  Clock clock = must(Clock::open({clocks.name(0)}));
};

TEST_F(SoftwareNode, AJumpStopsOtherThreadsUntilTheyHaveTheNewBaseline) {
  const ThreadClock other = clock.for_thread();
  const Baseline old = clock.baseline();
  clocks.jump(0, Hand::witness, 10us);
  EXPECT_FALSE(other.now(old));
  const Clock::Reading reading = clock.read();
  EXPECT_TRUE(reading.parting);
  EXPECT_NE(reading.instant.oscillator, old.oscillator);
  EXPECT_TRUE(other.now(clock.baseline()));
}

TEST_F(SoftwareNode, OnlyStepsBetweenTheSameTwoLooksAreMissed) {
  const auto missed_after = [&](std::initializer_list<Duration> steps) {
    for (const Duration step : steps) clocks.jump(0, Hand::wall, step);
    return clock.read().missed_steps;
  };
  EXPECT_EQ(missed_after({50ms}), 0);
  EXPECT_EQ(missed_after({-80ms}), 0);
  EXPECT_EQ(missed_after({50ms, -80ms}), 1);
  EXPECT_EQ(missed_after({50ms, -50ms}), 3);
  clocks.jump(0, Hand::counter, 1ms);  // changes the sum, and is never counted
  EXPECT_EQ(missed_after({}), 3);
  std::this_thread::sleep_for(kLongestAbsence + 50ms);
  EXPECT_EQ(missed_after({}), 3);
  EXPECT_EQ(missed_after({50ms}), 3);
  EXPECT_EQ(missed_after({50ms, -80ms}), 4);
}

// No test may step the machine's clock, so this one sets the timer's count as a restored process
// does.
TEST(WallStepAlarm, ReadsTheKernelsCount) {
  const WallStepAlarm alarm;
  EXPECT_EQ(alarm.count(), 0);
  const uint64_t ticks = 3;
  if (ioctl(alarm.fd(), _IOW('T', 0, uint64_t), &ticks) != 0)
    GTEST_SKIP() << "this kernel has no TFD_IOC_SET_TICKS";
  EXPECT_EQ(alarm.count(), ticks);
  EXPECT_EQ(alarm.count(), ticks);
}

TEST_F(SoftwareNode, AWallJumpMovesNothingElse) {
  const Clock::Reading before = clock.read();
  clocks.jump(0, Hand::wall, -1h);
  const Clock::Reading after = clock.read();
  EXPECT_EQ(after.instant.oscillator, before.instant.oscillator);
  EXPECT_GE(after.instant.ticks, before.instant.ticks);
  EXPECT_LT(after.wall, before.wall - 50min);
}

TEST_F(SoftwareNode, ARebootIsANewBootAndANewOscillator) {
  const uint64_t boot = clock.boot();
  clocks.reboot(0);
  Clock restarted = must(Clock::open({clocks.name(0)}, clock.baseline()));
  EXPECT_NE(restarted.boot(), boot);
  EXPECT_NE(restarted.read().instant.oscillator, clock.baseline().oscillator);
}

TEST_F(SoftwareNode, TimersFollowItsRate) {
  clocks.set_rate(0, 1e6);
  std::this_thread::sleep_for(3ms);
  const LocalTime now = clock.read().instant.ticks;
  EXPECT_LE(clock.until(now + 40min), 20min);
  EXPECT_GT(clock.until(now + 40min), 19min);
  EXPECT_EQ(clock.until(now), 0ns);
  EXPECT_LE(clock.until(kNever), 1h);
}

// Whether a packet that waited 20 ms was placed before half of that wait.
bool stamps_beat_the_queue(Clock& clock, const UdpSocket& socket) {
  ReceiveBuffer buffer(1);
  const LocalTime before = clock.read().instant.ticks;
  const auto sent = clock.glance();
  socket.send(socket.local(), Bytes{1});
  std::this_thread::sleep_for(20ms);
  const auto packets = socket.receive(buffer);
  const LocalTime after = clock.read().instant.ticks;
  const auto arrival = packets.empty() ? std::nullopt : packets[0].stamp;
  if (!sent || !arrival) return false;
  const LocalTime received = clock.received(arrival);
  EXPECT_TRUE(before <= sent->ticks && sent->ticks <= received && received <= after);
  return sent->ticks > before && received < after - 10ms;
}

TEST_F(SoftwareNode, KernelStampsTakeTheQueueOutOnBothKindsOfClock) {
  clocks.jump(0, Hand::all, 1h);
  Clock real = must(Clock::open({}));
  for (Clock* tested : {&clock, &real}) {
    Address loopback = must(resolve("127.0.0.1")).front();
    loopback.port = 0;
    const UdpSocket socket = must(UdpSocket::open(loopback, {.stamps = true}));
    int tries = 0;  // the kernel takes a moment to start stamping
    while (tries < 200 && !stamps_beat_the_queue(*tested, socket)) ++tries;
    EXPECT_LT(tries, 200);
  }
}

TEST_F(SoftwareNode, StampsAreReliedOnOnlyWhileTheLastOneWorked) {
  EXPECT_FALSE(clock.stamps_work());
  const Duration stamp = system_clock(CLOCK_REALTIME) - 1us;
  const LocalTime now = clock.read().instant.ticks;
  for (const auto useless : {std::optional<Duration>(), std::optional(stamp + 1h)}) {
    clock.received(stamp);
    EXPECT_TRUE(clock.stamps_work());
    EXPECT_LE(clock.received(useless), now);
    EXPECT_FALSE(clock.stamps_work());
  }
  EXPECT_EQ(clock.received(std::nullopt), now);
}

TEST_F(SoftwareNode, AStampFromBeforeAJumpIsNotPlacedBeforeIt) {
  const LocalTime before = clock.read().instant.ticks;
  const Duration stamp = system_clock(CLOCK_REALTIME);
  clocks.jump(0, Hand::counter, 1s);
  const LocalTime after = clock.read().instant.ticks;
  EXPECT_GT(after, before + 1s);
  EXPECT_EQ(clock.received(stamp), after);
}

}  // namespace
}  // namespace sc::test
