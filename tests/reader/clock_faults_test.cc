// Clocks that misbehave under a reader whose agent has not noticed.

#include <sched.h>
#include <sys/mount.h>

#include <csignal>
#include <fstream>

#include "fixture.h"
#include "platform/clock/mapping.h"
#include "platform/clock/software_clocks.h"
#include "support/late.h"

namespace sc::test {
namespace {

class ClockFaults : public PageTest {
 protected:
  SoftwareClocks clocks = must(SoftwareClocks::open_or_create(folder / "clock"));
};

TEST_F(ClockFaults, AJumpOfOneClockWidensOrRefusesAndHealsAtTheNextSync) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  for (const Hand hand : {Hand::counter, Hand::witness, Hand::wall})
    for (const Duration size : std::initializer_list<Duration>{10us, 50us, 1ms, 200ms, 1s, 1h})
      for (const int sign : {1, -1}) {
        SCOPED_TRACE(sign * size.count());
        host.sync();
        EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
        clocks.jump(0, hand, sign * size);
        const bool too_wide = hand != Hand::wall && size > 500ms;
        EXPECT_EQ(settled_read(clock), too_wide ? SPANCLOCK_ERR_TOO_WIDE : SPANCLOCK_OK);
      }
}

// The machine's clocks can't be bent, but to a reader it is the same if the slot is.
TEST_F(ClockFaults, SoDoesOneOfTheMachinesCounter) {
  Host host(page);
  const spanclk::Clock clock(page);
  for (const Duration by : std::initializer_list<Duration>{20us, -20us, 5ms, -5ms, 1h, -1h}) {
    Slot slot = host.sync();
    EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
    slot.baseline.reading.counter -= by;
    slot.estimate.as_of -= by;
    host.publish(slot);
    EXPECT_EQ(settled_read(clock),
              std::chrono::abs(by) > 1s ? SPANCLOCK_ERR_TOO_WIDE : SPANCLOCK_OK);
  }
}

// The machine is frozen with counter and witness, and then its wall clock is set right.
TEST_F(ClockFaults, AStepForwardOfTheWallClockIsCoveredFromTheFirstRead) {
  std::optional<Host> host(std::in_place, page, ClockOptions{clocks.name(0)});
  const spanclk::Clock clock(page);
  const auto sync = [&] {
    host->page().publish_wall_steps(host->clock().wall_steps());
    host->sync();
  };
  sync();
  clocks.jump(0, Hand::wall, -1h);
  EXPECT_LT(clock.now().half_width(), 10ms) << kLate;

  for (const bool dead : {false, true}) {
    sync();
    if (dead) host.reset();
    std::this_thread::sleep_for(60ms);
    clocks.jump(0, Hand::all, -50ms);
    clocks.jump(0, Hand::wall, 50ms);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
    EXPECT_GT(clock.now().half_width(), 25ms);
    clocks.jump(0, Hand::wall, 1s);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_TOO_WIDE);
  }
}

TEST_F(ClockFaults, NoStepBackThatAReaderHasSeenHidesOneForward) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  const auto after_step = [&](Duration step) {
    clocks.jump(0, Hand::wall, step);
    return clock.now().half_width();
  };
  host.page().publish_wall_steps(host.clock().wall_steps());
  const Slot slot = host.sync();
  EXPECT_LT(after_step(-1s), 25ms) << kLate;
  EXPECT_GT(after_step(100ms), 50ms);
  EXPECT_GT(after_step(-1s), 50ms);
  EXPECT_GT(after_step(100ms), 100ms);
  // A new agent finds only that the wall clock has gone back, and has yet to sync.
  host.publish(slot);
  host.page().publish_wall_steps(host.clock().wall_steps());
  EXPECT_GT(clock.now().half_width(), 100ms);
  host.sync();
  EXPECT_LT(clock.now().half_width(), 25ms) << kLate;
}

// The step back may be the sum of a longer one and of a step forward after a freeze.
TEST_F(ClockFaults, AnyStepThatNoAgentRecordsRefusesReads) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  for (const Duration step : {-800ms, 20ms}) {
    host.page().publish_wall_steps(host.clock().wall_steps());
    host.sync();
    std::this_thread::sleep_for(450ms);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
    clocks.jump(0, Hand::wall, step);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
    host.page().publish_wall_steps(host.clock().wall_steps());
    EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  }
}

TEST_F(ClockFaults, AStepRefusesNoReadWhileAnAgentWatchesHoweverOldItsSync) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  host.page().publish_wall_steps(host.clock().wall_steps());
  host.sync();
  std::this_thread::sleep_for(450ms);
  const LocalTime now = host.clock().read().instant.ticks;
  host.page().publish_watch(now);
  clocks.jump(0, Hand::wall, -5ms);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  // The agent has stopped, or the page is from an earlier boot.
  for (const LocalTime watched : {now - 450ms, now + 1h}) {
    host.page().publish_watch(watched);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
  }
}

// A thread that reads all the time, and can be held up wherever it is, as by the scheduler.
class BusyReader {
 public:
  explicit BusyReader(const spanclk::Clock& clock)
      : handler_before_(std::signal(SIGUSR1, stand_still)),
        thread_([&](const std::stop_token& stop) {
          for (; !stop.stop_requested(); ++reads_) clock.try_now();
        }) {}
  BusyReader(const BusyReader&) = delete;
  BusyReader& operator=(const BusyReader&) = delete;
  ~BusyReader() { std::ignore = std::signal(SIGUSR1, handler_before_); }

  void hold() {
    finish_a_read();
    pthread_kill(thread_.native_handle(), SIGUSR1);
    while (!held_) std::this_thread::yield();
  }
  void release() {
    held_ = false;
    finish_a_read();
  }

 private:
  static void stand_still(int /*signal*/) {
    for (held_ = true; held_;) sched_yield();
  }
  void finish_a_read() const {
    for (const uint64_t done = reads_ + 2; reads_ < done;) std::this_thread::yield();
  }

  static inline std::atomic<bool> held_ = false;
  std::atomic<uint64_t> reads_ = 0;
  sighandler_t handler_before_;
  std::jthread thread_;
};

TEST_F(ClockFaults, NorDoesAThreadThatWasHeldUpAcrossASync) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  const auto sync = [&] {
    host.page().publish_wall_steps(host.clock().wall_steps());
    host.sync();
  };
  sync();
  BusyReader other(clock);
  for (int round = 0; round < 100; ++round) {
    other.hold();
    sync();
    for (const Duration step : {100ms, -200ms}) {
      clocks.jump(0, Hand::wall, step);
      clock.try_now();
    }
    other.release();
    ASSERT_GT(clock.now().half_width(), 50ms) << round;
    sync();
  }
}

TEST_F(ClockFaults, AStepThatTheAgentHasCoveredIsNotCoveredAgain) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  host.page().publish_wall_steps(host.clock().wall_steps());
  Slot slot = host.sync();
  for (const Duration step : {Duration{100ms}, Duration{-100ms}, Duration{100ms}}) {
    clocks.jump(0, Hand::wall, step);
    clock.now();
    slot.estimate.span.latest += std::max(step, 0ns);
    host.publish(slot);
    host.page().publish_wall_steps(host.clock().wall_steps());
    EXPECT_LT(clock.now().half_width(), slot.estimate.span.half_width() + 25ms) << kLate;
  }
}

TEST_F(ClockFaults, NorIsOneThatWasUndoneWhileTheHandleWasIdle) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  host.page().publish_wall_steps(host.clock().wall_steps());
  Slot slot = host.sync();
  const auto notice = [&](Duration step) {
    slot.estimate.span.latest += std::max(step, 0ns);
    host.publish(slot);
    host.page().publish_wall_steps(host.clock().wall_steps());
  };
  clocks.jump(0, Hand::wall, 100ms);
  clock.now();
  notice(100ms);
  for (int half = 0; half < 2; ++half) {
    clocks.jump(0, Hand::wall, -50ms);
    notice(-50ms);
  }
  EXPECT_LT(clock.now().half_width(), slot.estimate.span.half_width() + 25ms) << kLate;

  // A step that only the handle has seen stays covered, beside one that only the agent has.
  for (const Duration step : {100ms, -100ms}) {
    clocks.jump(0, Hand::wall, step);
    clock.now();
  }
  for (const Duration step : {100ms, -100ms}) {
    clocks.jump(0, Hand::wall, step);
    notice(step);
  }
  EXPECT_GT(clock.now().half_width(), slot.estimate.span.half_width() + 45ms);
}

TEST_F(ClockFaults, ClocksThatWentBackPastTheSyncAreRefusedUntilTheNext) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  const Slot slot = host.sync();
  clocks.jump(0, Hand::all, -1h);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
  clocks.jump(0, Hand::all, 1h);  // as waiting would
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
  host.publish(slot);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
  Slot carried = slot;  // to a new oscillator, as after a small jump
  carried.baseline.oscillator += 2;
  carried.estimate.as_of += 1ns;
  host.publish(carried);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
  host.sync();
  clock.try_now();  // this host's syncs all have one basis, so only the second shows
  host.sync();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
}

// The machine's wall clock can't be stepped, but to a reader it is the same if the page's mark is.
TEST_F(ClockFaults, SoDoesOneOfTheMachinesWallClock) {
  Host host(page);
  host.page().publish_wall_steps(host.clock().wall_steps() - 100ms);
  host.sync();
  const spanclk::Clock clock(page);
  for (int i = 0; i < 5; ++i) EXPECT_GT(clock.now().half_width(), 50ms);
  host.page().publish_wall_steps(host.clock().wall_steps());
  host.sync();
  EXPECT_LT(clock.now().half_width(), 10ms) << kLate;
}

TEST_F(ClockFaults, ASuspendOrARebootDropsTheSpan) {
  Host host(page, {clocks.name(0)});
  const spanclk::Clock clock(page);
  host.sync();
  std::this_thread::sleep_for(5ms);
  clocks.suspend(0, 5ms);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
  host.sync();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  clocks.reboot(0);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_NOT_SYNCED);
  host.sync();
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
}

TEST_F(ClockFaults, ASlotFromBeforeASuspendOfTheMachineIsDropped) {
  Host host(page);
  Slot slot = host.sync();
  const spanclk::Clock clock(page);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
  slot.baseline.oscillator += 2;
  slot.baseline.reading.markers.suspended -= 1ms;
  host.publish(slot);
  EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
}

TEST_F(ClockFaults, AHypervisorsWarningDropsTheSpanAtOnce) {
  const std::string device = folder / "vmclock";
  std::array<uint64_t, 512> words{0x4b4c4356 | uint64_t{4096} << 32, 1};
  std::ofstream mock(device);
  const auto write = [&] {
    mock.seekp(0).write(reinterpret_cast<const char*>(words.data()), sizeof words).flush();
  };
  write();
  for (const std::string& software : {std::string(), clocks.name(0)}) {
    Host host(page, {software, device});
    const spanclk::Clock clock(page);
    for (const size_t counter : {16 / 8, 104 / 8}) {  // of disruptions, and of restores
      const OscillatorId before = host.sync().baseline.oscillator;
      EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
      ++words.at(counter);
      write();
      EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
      Clock copy = host.clock();  // as another restore of the same snapshot would be
      const OscillatorId after = host.sync().baseline.oscillator;
      EXPECT_NE(after, before);
      EXPECT_NE(after, copy.read().instant.oscillator);
    }
  }
  std::filesystem::remove(device);
  EXPECT_EQ(open_error(page), SPANCLOCK_ERR_NO_CLOCK);
}

constexpr int kNotPermitted = 77;

// Runs `body` in a child whose clocks are offset. The machine's own are not touched.
int in_time_namespace(const std::string& offsets, const std::function<int()>& body) {
  return Child([&] {
           if (unshare(CLONE_NEWTIME) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0)
             return kNotPermitted;
           if (!(std::ofstream("/proc/self/timens_offsets") << offsets << std::flush))
             return kNotPermitted;
           return Child(body).wait();
         })
      .wait();
}

TEST_F(ClockFaults, AReaderInAnotherTimeNamespaceReadsTheSameTime) {
  Host host(page);
  const spanclk::Clock inherited(page);
  for (const char* offsets : {"monotonic 0 3000000\n", "monotonic -2 500\nboottime 86400 0\n"}) {
    host.sync(1ms);
    const spanclk::Span before = inherited.now();
    const int code = in_time_namespace(offsets, [&] {
      const spanclk::Clock opened(page);
      const Machine machine = must(Machine::identify());
      for (const spanclk::Clock* clock : {&inherited, &opened, &inherited, &opened}) {
        const spanclk::Span span = clock->now();
        EXPECT_GE(span.earliest, before.earliest);
        EXPECT_LE(span.earliest.time_since_epoch(), kEpoch + machine.counter());
        EXPECT_LT(span.half_width() - before.half_width(),
                  (span.center() - before.center()) / 2000 + 10ns);
      }
      return 0;
    });
    if (code == kNotPermitted) GTEST_SKIP() << "this user may not make a time namespace";
    EXPECT_EQ(code, 0) << offsets;
  }
}

TEST_F(ClockFaults, SoDoesOneThatMadeATimeNamespaceForItsChildren) {
  Host(page).sync(1ms);
  const spanclk::Span before = spanclk::Clock(page).now();
  const auto make_one_and_read = [&] {
    if (unshare(CLONE_NEWTIME) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0)
      return kNotPermitted;
    if (!(std::ofstream("/proc/self/timens_offsets") << "monotonic 900 0\n" << std::flush))
      return kNotPermitted;
    const spanclk::Span span = spanclk::Clock(page).now();
    EXPECT_THAT(span.center() - before.center(), testing::AllOf(testing::Gt(0s), testing::Lt(60s)));
    return 0;
  };
  const int code = Child(make_one_and_read).wait();
  if (code == kNotPermitted) GTEST_SKIP() << "this user may not make a time namespace";
  EXPECT_EQ(code, 0);
  EXPECT_EQ(in_time_namespace("monotonic 300 0\n", make_one_and_read), 0);
}

// Runs `body` in a child with mounts of its own, and an empty tmpfs on `folder`.
int with_own_tmpfs(const std::string& folder, const std::function<int()>& body) {
  return Child([&] {
           if (unshare(CLONE_NEWNS) != 0 ||
               mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
               mount("none", folder.c_str(), "tmpfs", 0, nullptr) != 0)
             return kNotPermitted;
           return body();
         })
      .wait();
}

TEST_F(ClockFaults, AContainerWithABootIdOfItsOwnReadsAPageInMemory) {
  const std::string id = folder / "id";
  const std::string memory = folder / "memory";
  std::ofstream(id) << "01234567-89ab-4def-8123-456789abcdef\n";
  std::filesystem::create_directory(memory);
  Host(page).sync();
  const int code = with_own_tmpfs(memory, [&] {
    Host(memory + "/page").sync();
    EXPECT_EQ(mount(id.c_str(), "/proc/sys/kernel/random/boot_id", nullptr, MS_BIND, nullptr), 0);
    EXPECT_EQ(settled_read(spanclk::Clock(memory + "/page")), SPANCLOCK_OK);
    // One on a disk could be from any boot.
    if (!Mapping::read_only(page).value()->in_memory()) {
      EXPECT_EQ(settled_read(spanclk::Clock(page)), SPANCLOCK_ERR_NOT_SYNCED);
    }
    return 0;
  });
  if (code == kNotPermitted) GTEST_SKIP() << "this user may not make a mount namespace";
  EXPECT_EQ(code, 0);
}

TEST_F(ClockFaults, AnUnreadableVmClockIsNamedAndWatchedOnceItIsReadable) {
  const int code = with_own_tmpfs("/dev", [&] {
    Host host(page);
    EXPECT_FALSE(unused_vmclock(host.clock().options()));
    std::array<uint64_t, 512> words{0x4b4c4356 | uint64_t{4096} << 32, 1, 5};
    std::ofstream mock("/dev/vmclock0");
    const auto write = [&] {
      mock.seekp(0).write(reinterpret_cast<const char*>(words.data()), sizeof words).flush();
    };
    write();
    chmod("/dev/vmclock0", 0600);
    EXPECT_FALSE(host.clock().adopt_vmclock());
    EXPECT_THAT(unused_vmclock(host.clock().options()),
                testing::Optional(testing::HasSubstr("0444")));
    const OscillatorId oscillator = host.sync().baseline.oscillator;
    const spanclk::Clock clock(page);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);

    chmod("/dev/vmclock0", 0444);
    EXPECT_FALSE(must(Clock::open({"", "none"})).adopt_vmclock());
    const ThreadClock other_thread = host.clock().for_thread();
    EXPECT_TRUE(host.clock().adopt_vmclock());
    EXPECT_FALSE(unused_vmclock(host.clock().options()));
    EXPECT_TRUE(other_thread.now(host.clock().baseline()));
    must(host.page().name_clock(host.clock().options()));
    EXPECT_EQ(host.sync().baseline.oscillator, oscillator);
    EXPECT_EQ(settled_read(clock), SPANCLOCK_OK);
    ++words[2];
    write();
    EXPECT_EQ(settled_read(clock), SPANCLOCK_ERR_CLOCK_BREAK);
    return 0;
  });
  if (code == kNotPermitted) GTEST_SKIP() << "this user may not make a mount namespace";
  EXPECT_EQ(code, 0);
}

TEST_F(ClockFaults, NoHandleOpensWithoutTheVmClockThatItsPageBeganWith) {
  const int code = with_own_tmpfs("/dev", [&] {
    std::array<uint64_t, 512> words{0x4b4c4356 | uint64_t{4096} << 32, 1, 5};
    std::ofstream mock("/dev/vmclock0");
    const auto write = [&] {
      mock.seekp(0).write(reinterpret_cast<const char*>(words.data()), sizeof words).flush();
    };
    write();
    chmod("/dev/vmclock0", 0444);
    Host host(page);
    host.sync();
    const spanclk::Clock watching(page);
    EXPECT_FALSE(unused_vmclock(host.clock().options()));

    unlink("/dev/vmclock0");
    EXPECT_THAT(unused_vmclock(host.clock().options()),
                testing::Optional(testing::HasSubstr("pass the device in")));
    spanclock* lacking = nullptr;
    EXPECT_EQ(spanclock_open(page.c_str(), &lacking), SPANCLOCK_ERR_NO_CLOCK);
    ++words[2];
    write();
    EXPECT_EQ(settled_read(watching), SPANCLOCK_ERR_CLOCK_BREAK);
    host.sync();
    EXPECT_EQ(settled_read(watching), SPANCLOCK_OK);
    return 0;
  });
  if (code == kNotPermitted) GTEST_SKIP() << "this user may not make a mount namespace";
  EXPECT_EQ(code, 0);
}

// Where the clock source is the TSC, most reads work the counter out for themselves. A scale that
// is 20 ppm off makes the baseline's idea of it err by up to the tolerance, and they must not
// follow.
TEST_F(ClockFaults, EveryWayOfReadingKeepsToTheCounter) {
  Host host(page);
  const spanclk::Clock clock(page);
  Slot slot = host.sync();
  slot.baseline.scale.per_cycle += slot.baseline.scale.per_cycle / 50'000;
  slot.baseline.scale.error += slot.baseline.scale.per_cycle / 50'000;
  host.publish(slot);
  const DelayedSlot written = must(read_page(page)).slots.cluster();
  const Machine machine = must(Machine::identify());
  const auto exactly_at = [&](Duration counter) {
    return written.at(LocalTime{counter}).padded(kReadMargin);
  };
  // The two spans of the slot cross at 70 ms, and one of them bends at 140.
  for (const Duration end = machine.counter() + 160ms; machine.counter() < end;) {
    const Span before = exactly_at(machine.counter());
    const spanclk::Span span = clock.now();
    const Span after = exactly_at(machine.counter());
    ASSERT_LE(span.earliest.time_since_epoch(), after.earliest.time_since_epoch() + 500ns);
    ASSERT_GE(span.latest.time_since_epoch(), before.latest.time_since_epoch() - 500ns);
    ASSERT_GE(span.earliest.time_since_epoch(), before.earliest.time_since_epoch() - 1us);
    ASSERT_LE(span.latest.time_since_epoch(), after.latest.time_since_epoch() + 1us);
  }
}

}  // namespace
}  // namespace sc::test
