// Runs the stream example's senders and merger over loopback, with a TCP connection for each
// writer, and checks every event. run.py starts a cluster for it.
//
// Events arrive at random times, and a tenth of the writers have half of them. An event's lag runs
// from when it was due, however late its writer was, until the merger has put it out in order.

#include <atomic>
#include <cstdio>
#include <list>

#include "stream/sender.h"
#include "stream/server.h"

namespace {

using namespace stream;
using spanclk::Duration;

constexpr Duration kWarmUp = 2s;
constexpr Duration kMeasured = 5s;
constexpr double kSeconds = std::chrono::duration<double>(kMeasured).count();
// A writer that leaves holds the stream up until it is fenced, so all go on a little longer.
constexpr Duration kEnd = kWarmUp + kMeasured + 500ms;
constexpr unsigned kMostWriters = 1 << 16;

struct Load {
  unsigned writers;
  double per_second;
  unsigned threads;
  Steady::time_point start;  // when all have joined
  std::atomic<uint64_t> sent = 0;
  std::atomic<uint64_t> stamped_again = 0;
  std::atomic<unsigned> finished = 0;
};

struct Source {
  Source(const spanclk::Clock& clock, sockaddr_in merger, unsigned own)
      : sender(clock, merger), index(own) {}
  Sender sender;
  unsigned index;
  Duration due{};
  Steady::time_point next_tick;
};

// One thread's share of the writers. A payload has the time that it was due, and its writer.
void write(const spanclk::Clock& clock, sockaddr_in merger, Load& load, unsigned thread) {
  std::list<Source> sources;
  for (unsigned i = thread; i < load.writers; i += load.threads)
    sources.emplace_back(clock, merger, i);
  const unsigned busy = load.writers / 10;
  const double per_ns = load.per_second / 1e9 / (load.writers + 8 * busy);
  std::mt19937_64 random(thread);
  uint64_t sent = 0;
  // As on machines of their own, writers tick out of step, and stamp events between their ticks.
  for (Source& source : sources)
    source.next_tick = Steady::now() + Duration(random() % Duration(Sender::kTickEvery).count());
  for (auto round = Steady::now(); !sources.empty(); std::this_thread::sleep_until(round)) {
    round = std::max(round + 50us, Steady::now());
    sources.remove_if([&](Source& source) {
      std::exponential_distribution<> gap(source.index < busy ? 9 * per_ns : per_ns);
      const Steady::time_point now = Steady::now();
      const Duration until = std::min(now - load.start, kEnd);
      for (; source.due < until; source.due += Duration(1 + std::llround(gap(random))), ++sent)
        source.sender.append(source.due.count() * kMostWriters + source.index);
      if (source.next_tick <= now) source.sender.tick();
      while (source.next_tick <= now) source.next_tick += Sender::kTickEvery;
      const bool done = until == kEnd && source.sender.unacked() == 0;
      if (done) load.stamped_again += source.sender.stamped_again();
      return done;
    });
  }
  load.sent += sent;
  ++load.finished;
}

double quantile_ms(std::vector<Duration>& all, double share) {
  const auto place = all.begin() + std::llround(share * static_cast<double>(all.size() - 1));
  std::ranges::nth_element(all, place);
  return std::chrono::duration<double, std::milli>(*place).count();
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: stream_bench WRITERS EVENTS_A_SECOND CORES");
  const auto cores = number<unsigned>(argv[3]);
  Load load{number<uint16_t>(argv[1]), number<double>(argv[2]), std::max(cores / 2, 1U)};
  std::vector<Duration> lags(std::llround(load.per_second * 1.1 * kSeconds));
  lags.clear();  // its pages stay
  const spanclk::Clock clock;
  Server server(clock, address("127.0.0.1", 0), 100ms, std::max(cores * 3 / 8, 1U));
  load.start = Steady::now() + 500ms;
  std::list<std::jthread> threads;
  for (unsigned i = 0; i < load.threads; ++i)
    threads.emplace_back([&, i] { write(clock, server.address(), load, i); });

  std::vector<Duration> waits;
  std::vector<Duration> last_due(load.writers, -1ns);
  spanclk::Id last;
  uint64_t got = 0;
  uint64_t wrong = 0;
  for (auto heard = Steady::now(); load.finished < load.threads || Steady::now() - heard < 1s;) {
    const std::vector<Event> events = server.next();
    if (events.empty()) continue;
    heard = Steady::now();
    for (const Event& event : events) {
      const Duration due(event.payload / kMostWriters);
      wrong += std::exchange(last, event.id) >= event.id ? 1 : 0;
      wrong += std::exchange(last_due.at(event.payload % kMostWriters), due) >= due ? 1 : 0;
      if (due >= kWarmUp && due < kWarmUp + kMeasured) lags.push_back(heard - load.start - due);
    }
    got += events.size();
    if (heard - load.start >= kWarmUp) waits.push_back(2 * clock.now().half_width());
  }
  if (wrong > 0 || got != load.sent) throw std::runtime_error("events were late, repeated or lost");
  if (lags.empty()) throw std::runtime_error("no event was due while it measured");
  std::printf("| %u | %.0f | %.2f | %.2f | %.2f | %.2f | %lu |\n", load.writers,
              static_cast<double>(lags.size()) / kSeconds, quantile_ms(waits, 0.5),
              quantile_ms(lags, 0.5), quantile_ms(lags, 0.99), quantile_ms(lags, 1),
              load.stamped_again.load());
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
