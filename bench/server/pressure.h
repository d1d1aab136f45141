#pragma once

// Threads that send to one address and judge every reply, until they are destroyed.

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "cable.h"
#include "common/base/check.h"
#include "cores.h"
#include "rig/load.h"

namespace sc {

// Calls `step` about every millisecond.
void keep_doing(const std::function<void()>& step, Duration length);

struct Traffic {
  std::vector<Bytes> datagrams;
  std::function<bool(ByteView)> is_right;  // judges every reply
  double per_second = 0;                   // 0: as many as the threads can send
  // Requests that may be unanswered at once, for each of the server's threads; 0: any number.
  // Senders that overrun a queue slow its reader down, by fighting for its cache lines.
  size_t window = 0;
};

struct Throughput {
  double offered = 0;  // these two per second
  double answered = 0;
  uint64_t wrong = 0;
  double seconds = 0;
  double by_kernel = 0;  // the share of replies that the server's kernel made
};

class Pressure {
 public:
  // By sockets, with a thread on each of the cores.
  Pressure(const Address& target, Traffic traffic, Cores cores, unsigned server_threads = 1);
  // With a judge for each queue. It needs a window, or else a rate, which the cable's senders keep.
  Pressure(test::Cable& cable, Traffic traffic, const Seating& seats);

  // Counts for as long as `work` takes.
  Throughput during(const std::function<void()>& work) const;

 private:
  struct alignas(64) Count : std::atomic<uint64_t> {};
  // The counts of those who share a window.
  struct Lane {
    Count offered{};
    Count lost{};
    Count answered{};
    Count by_kernel{};
    Count wrong{};
    std::atomic<int64_t> period = 0;  // in which losses were last counted
  };
  class Throttle;

  void start(Cores cores, const std::function<void(const std::stop_token&)>& work);
  // For a cable.
  ByteView burst(size_t first, size_t count) const;
  void send_paced(const test::Cable& cable, unsigned sender, const std::stop_token& stop);
  void judge(test::Cable& cable, unsigned queue, const std::stop_token& stop);
  uint64_t total(Count Lane::* count) const;

  Traffic traffic_;
  Bytes end_to_end_;  // the datagrams, and then one burst of them again
  std::deque<Lane> lanes_;
  std::vector<std::jthread> threads_;
};

// Requests under `count` different host keys. A reply is right if it is authentic, names its
// request, and has the time in `scopes` scopes or more. One request in `per_card` carries a card.
Traffic host_traffic(const ServerKeys& keys, SiteId site, size_t count, int scopes = 1,
                     size_t per_card = 0);

}  // namespace sc
