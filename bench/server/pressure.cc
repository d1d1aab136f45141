#include "pressure.h"

#include <sched.h>

#include "base/check.h"
#include "config/key_files.h"
#include "rig/network.h"
#include "sync/messages.h"

namespace sc {
namespace {

using Stopwatch = std::chrono::steady_clock;

constexpr size_t kPortsEach = 64;
constexpr size_t kLargestBurst = kPortsEach * 32;
// By AF_XDP, enough to keep a server's queue from running dry, and too few to fill it. Senders that
// spin on a full ring slow its reader down by fighting for cache lines, as no network card would.
constexpr size_t kMostWaiting = 1024;
constexpr Duration kLostAfter = 50ms;

double seconds_since(Stopwatch::time_point start) {
  return std::chrono::duration<double>(Stopwatch::now() - start).count();
}

}  // namespace

void on_cores(Cores cores, const std::function<void()>& work) {
  cpu_set_t all;
  cpu_set_t chosen;
  sched_getaffinity(0, sizeof(all), &all);
  CPU_ZERO(&chosen);
  for (unsigned core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &all)) continue;
    if (rank >= cores.first && rank < cores.first + cores.count) CPU_SET(core, &chosen);
    ++rank;
  }
  check(CPU_COUNT(&chosen) == static_cast<int>(cores.count), "the machine has enough cores");
  sched_setaffinity(0, sizeof(chosen), &chosen);
  work();
  sched_setaffinity(0, sizeof(all), &all);
}

void keep_doing(const std::function<void()>& step, Duration length) {
  for (const auto end = Stopwatch::now() + length; Stopwatch::now() < end;) {
    step();
    std::this_thread::sleep_for(1ms);
  }
}

Pressure::Pressure(const Address& target, Traffic traffic, Cores cores)
    : traffic_(std::move(traffic)) {
  start(cores, [this, target, cores](const std::stop_token& stop, unsigned thread) {
    // Hosts have addresses of their own, and the kernel keeps some state by address.
    const Address own =
        Address::v4((target.is_loopback() ? 0x7f010000 : test::Network::kHosts) + thread, 0);
    LoadSource source = LoadSource::open(own, kPortsEach, traffic_.datagrams).value();
    push(
        stop, cores.count, kLargestBurst, [&](size_t count) { return source.send(target, count); },
        [&](const Inspect& inspect) { source.drain(inspect); });
  });
}

Pressure::Pressure(std::span<XdpQueue> queues, const Flow& flow, Traffic traffic, Cores cores)
    : traffic_(std::move(traffic)) {
  start(cores, [this, queues, flow, cores](const std::stop_token& stop, unsigned thread) {
    XdpQueue& queue = queues[thread];
    const std::vector<Bytes>& datagrams = traffic_.datagrams;
    size_t next = 0;
    size_t waiting = 0;
    auto heard = Stopwatch::now();
    const auto send = [&](size_t count) {
      if (waiting >= kMostWaiting && Stopwatch::now() - heard < kLostAfter) return size_t{0};
      if (waiting >= kMostWaiting) waiting = 0;
      size_t taken = 0;
      while (taken < count && queue.stage(flow, datagrams[next++ % datagrams.size()])) ++taken;
      queue.flush();
      waiting += taken;
      return taken;
    };
    push(stop, cores.count, XdpQueue::kBatch, send, [&](const Inspect& inspect) {
      for (auto batch = queue.receive(); !batch.empty(); batch = queue.receive()) {
        heard = Stopwatch::now();
        waiting -= std::min(waiting, batch.size());
        for (const Received& reply : batch) inspect(reply.bytes);
      }
    });
  });
}

void Pressure::start(Cores cores,
                     const std::function<void(const std::stop_token&, unsigned)>& work) {
  for (unsigned n = 0; n < cores.count; ++n) {
    on_cores({cores.first + n}, [&] { threads_.emplace_back(work, n); });
  }
}

void Pressure::push(const std::stop_token& stop, unsigned threads, size_t largest_burst,
                    const std::function<size_t(size_t)>& send,
                    const std::function<void(const Inspect&)>& drain) {
  const auto start = Stopwatch::now();
  for (uint64_t sent = 0; !stop.stop_requested();) {
    const auto due = static_cast<uint64_t>(seconds_since(start) * traffic_.per_second / threads);
    const size_t burst =
        traffic_.per_second == 0 ? largest_burst : std::min(due - sent, largest_burst);
    sent += burst;
    offered_ += send(burst);
    uint64_t right = 0;
    uint64_t wrong = 0;
    drain([&](ByteView reply) { ++(traffic_.is_right(reply) ? right : wrong); });
    answered_ += right;
    wrong_ += wrong;
  }
}

Throughput Pressure::during(const std::function<void()>& work) const {
  const uint64_t offered = offered_;
  const uint64_t answered = answered_;
  const auto start = Stopwatch::now();
  work();
  const double seconds = seconds_since(start);
  return {static_cast<double>(offered_ - offered) / seconds,
          static_cast<double>(answered_ - answered) / seconds, wrong_, seconds};
}

Traffic host_traffic(const ServerKeys& keys, SiteId site, size_t count) {
  std::vector<HostKeys> hosts(count);
  for (size_t id = 0; id < count; ++id) hosts[id] = host_keys_of(keys, id);
  return {valid_requests(hosts, site, count), [hosts](ByteView packet) {
            const uint64_t id = peek(packet).value_or(Header{}).host_key;
            const auto reply = open_reply(packet, hosts[id % hosts.size()]);
            return reply && reply->offer == Offer::time && reply->nonce == id;
          }};
}

}  // namespace sc
