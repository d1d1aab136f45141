// Clocks that misbehave under a reader whose agent has not noticed.

#include <sched.h>

#include <fstream>

#include "clock/software_clocks.h"
#include "fixture.h"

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
      EXPECT_NE(host.sync().baseline.oscillator, before);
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

}  // namespace
}  // namespace sc::test
