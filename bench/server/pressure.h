#pragma once

// Threads that send to one address until they are destroyed, each on a core of its own.

#include <atomic>
#include <functional>
#include <thread>

#include "base/check.h"
#include "rig/load.h"
#include "xdp/queue.h"

namespace sc {

// Counted among the cores that this program may use.
struct Cores {
  unsigned first = 0;
  unsigned count = 1;
};

// Runs `work` on those cores alone. Threads and processes that it starts stay there.
void on_cores(Cores cores, const std::function<void()>& work);

// Calls `step` about every millisecond.
void keep_doing(const std::function<void()>& step, Duration length);

struct Traffic {
  std::vector<Bytes> datagrams;
  std::function<bool(ByteView)> is_right;  // judges every reply
  double per_second = 0;                   // 0: as many as the threads can send
};

struct Throughput {
  double offered = 0;  // these two per second
  double answered = 0;
  uint64_t wrong = 0;
  double seconds = 0;
};

class Pressure {
 public:
  Pressure(const Address& target, Traffic traffic, Cores cores);
  // By AF_XDP, with a queue for each of the cores.
  Pressure(std::span<XdpQueue> queues, const Flow& flow, Traffic traffic, Cores cores);

  // Counts for as long as `work` takes.
  Throughput during(const std::function<void()>& work) const;

 private:
  using Inspect = std::function<void(ByteView)>;

  void start(Cores cores, const std::function<void(const std::stop_token&, unsigned)>& work);
  void push(const std::stop_token& stop, unsigned threads, size_t largest_burst,
            const std::function<size_t(size_t)>& send,
            const std::function<void(const Inspect&)>& drain);

  Traffic traffic_;
  std::atomic<uint64_t> offered_ = 0;
  std::atomic<uint64_t> answered_ = 0;
  std::atomic<uint64_t> wrong_ = 0;
  std::vector<std::jthread> threads_;
};

// Requests under `count` different host keys. A reply is right if it is authentic and has the time.
Traffic host_traffic(const ServerKeys& keys, SiteId site, size_t count);

}  // namespace sc
