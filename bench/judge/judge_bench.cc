// How many reads a second the judge takes, from threads that do nothing else. They read 20,000
// hosts at random, each of which has a lower bound of its own.

#include <thread>

#include "judge/judge.h"

namespace sc::lab {
namespace {

constexpr uint32_t kHosts = 20'000;
constexpr int64_t kReads = 30'000'000;
constexpr Duration kBetweenReads = 333ns;  // of the run's time: 3 million a second

void feed_reads(std::unique_ptr<Feed> feed, uint32_t thread, uint32_t threads) {
  Random random(thread);
  for (int64_t read = thread; read < kReads; read += threads) {
    const auto host = static_cast<NodeId>(1 + random.below(kHosts / threads) * threads + thread);
    const RunTime now = read * kBetweenReads;
    const Span span = Span{ClusterTime{now}, ClusterTime{now}}.padded(4ms + host * 5ns);
    feed->record({host, now, now + 40ns, span});
  }
}

bool measure(uint32_t threads) {
  const Scenario scenario{.duration = 10s, .sites = {{"a", 1, kHosts / 2}, {"b", 0, kHosts / 2}}};
  const std::vector<Node> nodes = draw_nodes(scenario);
  Judge judge(scenario, nodes);
  std::vector<std::unique_ptr<Feed>> feeds(threads);
  for (auto& feed : feeds) feed = judge.open_feed();
  const auto began = std::chrono::steady_clock::now();
  std::vector<std::jthread> feeders(threads);
  for (uint32_t i = 0; i < threads; ++i)
    feeders[i] = std::jthread(feed_reads, std::move(feeds[i]), i, threads);
  feeders.clear();
  const double seconds = to_seconds(std::chrono::steady_clock::now() - began);
  const Report report = judge.finish({});
  fmt::print("{} threads: {:.1f} million reads a second\n", threads,
             static_cast<double>(report.reads_checked) / seconds / 1e6);
  return report.passed();
}

}  // namespace
}  // namespace sc::lab

int main() { return sc::lab::measure(1) && sc::lab::measure(4) && sc::lab::measure(8) ? 0 : 1; }
