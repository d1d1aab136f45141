// What the hop from server to host adds to a half-width, on modelled networks. The three anchors
// are exact, so all of it is delay, jitter and drift.

#include <fmt/format.h>

#include <algorithm>

#include "agent/world.h"

namespace sc::test {
namespace {

struct Network {
  Duration delay;   // each way
  Duration jitter;  // the mean of an exponential delay on top
  double loss = 0;  // each way
};

void measure(const Network& network) {
  constexpr size_t kHosts = 500;
  constexpr int kSeconds = 30;
  World world;
  world.lan = network.delay;
  world.jitter = network.jitter;
  world.loss = network.loss;
  world.add_servers("a", 12);
  for (size_t n = 0; n < world.servers.size(); ++n) {
    world.servers[n].anchor = n < 3;
    world.servers[n].half_width = n < 3 ? 0ns : network.delay + network.jitter / 2 + 20us;
  }
  world.add_hosts("a", kHosts);
  world.run(5s);
  std::vector<Duration> widths;
  uint64_t requests = 0;
  for (int step = 0; step < kSeconds * 40; ++step) {
    requests += world.run(25ms).requests;
    for (const FakeHost& host : world.hosts) {
      const auto span = world.span(host);
      widths.push_back(span ? span->half_width() : 1s);
    }
  }
  std::ranges::sort(widths);
  fmt::print("| {} | {} | {} | {} | {} | {:.2f} |\n", network.delay / 1us, network.jitter / 1us,
             network.loss * 100, widths[widths.size() / 2] / 1us,
             widths[widths.size() - widths.size() / 1000] / 1us,
             static_cast<double>(requests) / (kHosts * kSeconds));
}

}  // namespace
}  // namespace sc::test

int main() {
  using namespace std::chrono_literals;
  fmt::print("| delay, µs | jitter, µs | loss, % | median, µs | p99.9, µs | requests a second |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- |\n");
  for (const sc::test::Network& network :
       std::initializer_list<sc::test::Network>{{20us, 5us},
                                                {20us, 20us},
                                                {50us, 60us},
                                                {150us, 150us},
                                                {250us, 250us},
                                                {550us, 500us},
                                                {100us, 2ms},
                                                {550us, 500us, 0.01},
                                                {2ms, 400us, 0.2}}) {
    sc::test::measure(network);
  }
}
