#include "pressure.h"

#include <sched.h>

#include "base/check.h"
#include "config/key_files.h"
#include "sync/messages.h"

namespace sc {
namespace {

using Stopwatch = std::chrono::steady_clock;

constexpr size_t kPortsEach = 64;
constexpr size_t kLargestBurst = kPortsEach * 32;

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
    : target_(target), traffic_(std::move(traffic)) {
  for (unsigned n = 0; n < cores.count; ++n) {
    on_cores({cores.first + n}, [&] {
      threads_.emplace_back(
          [this, cores](const std::stop_token& stop) { push(stop, cores.count); });
    });
  }
}

void Pressure::push(const std::stop_token& stop, unsigned threads) {
  // Hosts have addresses of their own, and the kernel keeps some state by address.
  const Address own = Address::v4(0x7f010000 + sched_getcpu(), 0);
  LoadSource source = LoadSource::open(own, kPortsEach, traffic_.datagrams).value();
  const auto start = Stopwatch::now();
  for (uint64_t sent = 0; !stop.stop_requested();) {
    const auto due = static_cast<uint64_t>(seconds_since(start) * traffic_.per_second / threads);
    const size_t burst =
        traffic_.per_second == 0 ? kLargestBurst : std::min(due - sent, kLargestBurst);
    sent += burst;
    offered_ += source.send(target_, burst);
    uint64_t wrong = 0;
    const size_t replies =
        source.drain([&](ByteView reply) { wrong += traffic_.is_right(reply) ? 0 : 1; });
    answered_ += replies - wrong;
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
          static_cast<double>(answered_ - answered) / seconds, wrong_};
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
