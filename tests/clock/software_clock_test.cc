#include <gmock/gmock.h>
#include <poll.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "platform/clock/software_clocks.h"
#include "platform/clock/source.h"
#include "reader/host.h"

namespace sc::test {
namespace {

using testing::HasSubstr;

TEST(BentClock, NeverStepsOrPassesItsRateHoweverOftenItChanges) {
  Random random(1);
  Duration real = 1000h;
  BentClock clock(real, 100, 1);
  __int128_t exact = 0;  // in millionths of a nanosecond
  int64_t ppm = 100;
  for (int i = 0; i < 100'000; ++i) {
    const Duration step{random.below(uint64_t{1} << random.below(30))};
    const LocalTime halfway = clock.counter(real + step / 2);
    exact += __int128_t{step.count()} * (1'000'000 + ppm);
    ppm = random.below(2) == 0 ? 100 : -100;
    clock.set_rate(real + step, static_cast<double>(ppm));
    ASSERT_EQ(clock.counter(real + step / 2), halfway);
    real += step;
    const auto error =
        static_cast<int64_t>(clock.counter(real).time_since_epoch().count() - exact / 1'000'000);
    ASSERT_LE(std::abs(error), 1);
  }
  EXPECT_LE(BentClock(0s, 100, 1).counter(100'000h), LocalTime{100'010h});
  EXPECT_GE(BentClock(0s, -100, 1).counter(100'000h), LocalTime{99'990h});
}

TEST(BentClock, EachHandJumpsAlone) {
  const auto moved = [](Hand hand) {
    BentClock clock(0s, 0, 1);
    clock.jump(hand, 7ns);
    const RawReading now = clock.read(0s);
    return std::tuple(clock.wall_error().count(), now.counter.time_since_epoch().count(),
                      now.witness);
  };
  EXPECT_EQ(moved(Hand::wall), std::tuple(7, 0, 0U));
  EXPECT_EQ(moved(Hand::counter), std::tuple(0, 7, 0U));
  EXPECT_EQ(moved(Hand::witness), std::tuple(0, 0, 7U));
  EXPECT_EQ(moved(Hand::all), std::tuple(7, 7, 7U));
}

TEST(BentClock, ARebootStartsFromZero) {
  BentClock clock(0s, 0, 1);
  clock.jump(Hand::witness, 1h);
  clock.suspend(1s);
  clock.reboot(9s, 2);
  EXPECT_EQ(clock.read(9s + 5ns), (RawReading{LocalTime{5ns}, 5, 0ns, {.boot = 2}}));
}

TEST(BentClock, ASleepIsJustLongEnough) {
  for (const double ppm : {-500'000., -100., 0., 100., 2e6}) {
    const BentClock clock(0s, ppm, 1);
    EXPECT_GE(clock.counter(clock.real_duration(1s)), LocalTime{1s});
    EXPECT_LT(clock.counter(clock.real_duration(1s) - 1ns), LocalTime{1s});
  }
}

TEST(SoftwareClocks, AReaderSeesNoStepWhileTheRateFlips) {
  const TempFolder folder;
  auto clocks = must(SoftwareClocks::open_or_create(folder / "clocks", 3));
  const ClockSource source = must(ClockSource::open({clocks.name(2)}));
  std::atomic<bool> done = false;
  const std::jthread bender([&] {
    for (int i = 0; i < 100; ++i) clocks.set_rate(2, i % 2 == 0 ? 100'000 : -100'000);
    done = true;
  });
  bool fast = false;
  for (ClusterTime before = true_time(); !done; before = true_time()) {
    const LocalTime first = source.read().counter;
    const ClusterTime inner = true_time();
    while (true_time() < inner + 20us) {
    }
    const LocalTime second = source.read().counter;
    const Duration at_most = true_time() - before;
    ASSERT_GE(second - first, 18us - 2ns);
    ASSERT_LE(second - first, at_most * 11 / 10 + 2ns);
    fast = fast || second - first > at_most;
  }
  EXPECT_TRUE(fast);
}

// There are so many clocks that the bender never rests, and is mostly stopped within a change.
TEST(SoftwareClocks, NorWhenTheBenderIsHeldUp) {
  constexpr size_t kClocks = 20'000;
  const TempFolder folder;
  auto clocks = must(SoftwareClocks::open_or_create(folder / "clocks", kClocks));
  const Machine machine = must(Machine::identify());
  std::vector<SoftwareClock> readers;
  while (readers.size() < kClocks)
    readers.push_back(must(SoftwareClock::open(clocks.name(readers.size()), machine.boot)));
  std::signal(SIGUSR1, [](int) { poll(nullptr, 0, 15); });
  std::atomic<bool> done = false;
  std::jthread bender([&] {
    for (size_t n = 0; !done; ++n) clocks.set_rate(n % kClocks, n / kClocks % 2 == 0 ? 1e8 : 0);
  });
  const std::jthread scheduler([&] {
    for (int turn = 0; turn < 60; ++turn) {
      pthread_kill(bender.native_handle(), SIGUSR1);
      std::this_thread::sleep_for(17ms);
    }
    done = true;
  });
  std::vector<LocalTime> last(kClocks);
  for (size_t n = 0; !done; n = (n + 1) % kClocks) {
    const LocalTime now = readers[n].read(machine).counter;
    ASSERT_GE(now, std::exchange(last[n], now));
  }
}

TEST(SoftwareClocks, ReopeningKeepsTheClocksAndMayAddMore) {
  const TempFolder folder;
  auto first = must(SoftwareClocks::open_or_create(folder / "clocks", 2));
  first.jump(1, Hand::wall, 3s);
  const ClockSource old = must(ClockSource::open({first.name(1)}));
  const auto second = must(SoftwareClocks::open_or_create(folder / "clocks", 20'000));
  EXPECT_EQ(second.state(1).read(1s), first.state(1).read(1s));
  EXPECT_EQ(old.wall_error(), 3s);
  EXPECT_EQ(must(ClockSource::open({folder / "clocks"})).wall_error(), 0s);
  EXPECT_NE(must(ClockSource::open({second.name(19'999)})).read().markers.boot,
            old.read().markers.boot);
}

TEST(SoftwareClocks, BadNamesAndFilesAreExplained) {
  const TempFolder folder;
  must(SoftwareClocks::open_or_create(folder / "clocks", 2));
  std::ofstream(folder / "text") << "someone's data";
  EXPECT_THAT(error_of(ClockSource::open({folder / "clocks#2"})),
              HasSubstr("no software clock number 2"));
  EXPECT_THAT(error_of(ClockSource::open({folder / "none"})), HasSubstr("No such file"));
  EXPECT_THAT(error_of(ClockSource::open({folder / "text"})), HasSubstr("not a software clock"));
  EXPECT_THAT(error_of(ClockSource::open({"", folder / "text"})), HasSubstr("not a VMClock"));
  EXPECT_THAT(error_of(SoftwareClock::open(folder / "clocks", 1)),
              HasSubstr("before the last reboot"));
  EXPECT_THAT(error_of(SoftwareClocks::open_or_create(folder / "text")), HasSubstr("move it away"));
  EXPECT_EQ(std::filesystem::file_size(folder / "text"), 14);
}

}  // namespace
}  // namespace sc::test
