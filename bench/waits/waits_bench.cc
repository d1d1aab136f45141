// The C and C++ side of run.py, which describes the loads and the output.
// `waits_bench publish PAGE` keeps a page fresh until its input ends. Each batch that `take` gives
// is checked against one read.

#include <iostream>
#include <spanclock/spanclock.hpp>
#include <vector>

#include "common/base/check.h"
#include "read/publisher.h"

namespace sc::test {
namespace {

constexpr Duration kHalfWidth = 4ms;
constexpr Duration kWarmUp = 500ms;

Duration steady() { return system_clock(CLOCK_MONOTONIC); }

// How many events are due by then: each 20 ms has 5 at twice the rate, and 15 at two thirds.
int64_t due_by(Duration elapsed, int64_t a_second) {
  const Duration part = elapsed % 20ms;
  const Duration even = elapsed - part + (part < 5ms ? 2 * part : 10ms + (part - 5ms) * 2 / 3);
  return even / 1us * a_second / 1'000'000;
}

void push_next(const spanclk::Clock& clock, const spanclk::Queue& queue) {
  const spanclk::Time time = clock.next_id().time;
  queue.push(time, time.time_since_epoch().count());
}

void arrive(const spanclk::Clock& clock, const spanclk::Queue& queue, int64_t a_second,
            Duration start, const std::stop_token& stop) {
  for (int64_t made = 0; !stop.stop_requested(); std::this_thread::sleep_for(1us)) {
    for (const int64_t due = due_by(steady() - start, a_second); made < due; ++made)
      push_next(clock, queue);
  }
}

void measure(bool one_waiter, int64_t a_second, int threads, Duration length) {
  const spanclk::Clock clock;
  const spanclk::Queue queue(clock);
  std::vector<int64_t> late_us(1'000'000);
  std::vector<int64_t> warm_up(1);
  const Duration start = steady();
  std::vector<std::jthread> pushers(one_waiter ? 0 : threads);
  for (std::jthread& pusher : pushers) {
    pusher = std::jthread([&](const std::stop_token& stop) {
      arrive(clock, queue, a_second / threads, start, stop);
    });
  }
  const auto take_until = [&](Duration end, std::vector<int64_t>& counts) {
    for (std::array<uint64_t, 1024> tags{}; steady() < end;) {
      if (one_waiter) push_next(clock, queue);
      const size_t count = queue.take(tags.data(), tags.size());
      const Duration earliest = clock.now().earliest.time_since_epoch();
      for (const uint64_t tag : std::span(tags).first(count)) {
        const Duration late = earliest - Duration{tag};
        check(late > 0ns, "no wait ends early");
        ++counts[std::min<size_t>(late / 1us, counts.size() - 1)];
      }
    }
  };
  take_until(start + kWarmUp, warm_up);
  std::cout << "start\n" << std::flush;
  const Duration cpu_before = system_clock(CLOCK_THREAD_CPUTIME_ID);
  take_until(start + kWarmUp + length, late_us);
  const Duration cpu = system_clock(CLOCK_THREAD_CPUTIME_ID) - cpu_before;
  std::cout << "end\ntaker_cpu_ns " << cpu.count() << '\n' << std::flush;
  for (size_t us = 0; us < late_us.size(); ++us)
    if (late_us[us] > 0) std::cout << us << ' ' << late_us[us] << '\n';
}

}  // namespace
}  // namespace sc::test

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.at(0) == "publish") {
    const sc::test::Publisher publisher(words.at(1), sc::test::kHalfWidth);
    std::cout << "ready\n" << std::flush;
    std::cin.get();
  } else {
    sc::test::measure(words.at(0) == "waiters", std::stoll(words.at(1)), std::stoi(words.at(2)),
                      std::chrono::seconds{std::stoi(words.at(3))});
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
