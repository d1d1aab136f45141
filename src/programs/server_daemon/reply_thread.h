#pragma once

// One of the threads that answer hosts. It shares no lock with any other thread.

#include <atomic>
#include <memory>
#include <thread>

#include "platform/clock/clock.h"
#include "platform/os/udp.h"
#include "platform/xdp/preparer.h"
#include "platform/xdp/queue.h"
#include "programs/server_daemon/fleet_thread.h"
#include "programs/server_daemon/handoff.h"
#include "protocol/responder/admission.h"
#include "protocol/responder/responder.h"

namespace sc {

// What the control thread tells reply threads.
struct Briefing {
  Service service;
  Baseline baseline;
  std::shared_ptr<const ServerKeys> keys;
  bool may_prepare = false;                       // see why_no_kernel_replies
  Duration pace{};                                // as in the sum of all threads' counts
  double declared_capacity = Capacity::kUnknown;  // of one thread
  double assumed_capacity = Capacity::kUnknown;   // likewise, by what its neighbours have found
};

struct ReplyCounts {
  ResponderCounts responder;
  uint64_t unsent = 0;     // replies that the kernel refused
  uint64_t unclocked = 0;  // requests dropped while the clocks were in doubt
  uint64_t dropped_cards = 0;
  uint64_t by_xdp = 0;     // datagrams
  uint64_t by_kernel = 0;  // replies
  Duration busy{};
  double requests_per_s = 0;  // answered, in the last load period
  Duration pace{};            // the longest that a thread needs
  // The least that a thread knows its network to carry.
  double capacity = Capacity::kUnknown;

  uint64_t replies() const { return responder.answered + responder.timeless + by_kernel; }

  ReplyCounts& operator+=(const ReplyCounts& other);
};

// One queue of the server's `xdp_interface`.
struct XdpSource {
  XdpQueue queue;
  std::optional<Preparer> preparer;  // absent: the kernel can't send replies there
};

class ReplyThread {
 public:
  static constexpr size_t kQueuedHandbacks = 64;
  static constexpr size_t kQueuedKeys = 64;

  // `control` is woken when the clocks leave the baseline. It, the sockets and `fleet` must outlive
  // this.
  ReplyThread(const UdpSocket& common, const UdpSocket& ticketed, std::vector<XdpSource> sources,
              ThreadClock clock, const Briefing& first, const Waker& control,
              FleetThread::Inlet& fleet);
  ReplyThread(const ReplyThread&) = delete;
  ReplyThread& operator=(const ReplyThread&) = delete;
  ~ReplyThread();

  // These five are for the control thread.
  void brief(const Briefing& briefing) { briefing_.put(briefing); }
  std::optional<Handback> next_handback() { return handbacks_.pop(); }
  std::optional<HostKeyName> next_used_key() { return used_keys_.pop(); }
  const ReplyCounts& counts() { return published_counts_.get(); }
  // Since it last looked at its sockets, which it does every load period even if they are empty.
  Duration absence() const { return std::chrono::steady_clock::now() - last_turn_.load(); }

 private:
  static constexpr size_t kBatch = kRequestsPerTurn;
  static_assert(kBatch == XdpQueue::kBatch);
  static constexpr size_t kLargestGroup = kBatch / 4;

  void run();
  // Takes a batch from each source. Returns whether any may have more.
  bool serve_sources();
  // Replies leave the way that the batch came: by `queue`, or if that is null, by `socket`.
  void serve(std::span<const Received> batch, XdpQueue* queue, const UdpSocket& socket);
  void answer(std::span<const Received> group, XdpQueue* queue, const UdpSocket& socket,
              const Briefing& briefing);
  void warn_of_old_agent(const Address& host);
  void pass_on(std::optional<Sighting>&& sighting, const Address& from);
  // Nothing, unless the kernel should answer for the next moment.
  std::optional<Prepared> prepare(const Preparer& preparer);
  void report_load(Duration busy, Duration over);

  Latest<Briefing> briefing_;
  BoundedQueue<Handback, kQueuedHandbacks> handbacks_;
  BoundedQueue<HostKeyName, kQueuedKeys> used_keys_;
  Latest<ReplyCounts> published_counts_;
  const Waker* control_;
  FleetThread::Inlet* fleet_;
  Waker stop_;
  std::atomic<bool> stopping_ = false;
  std::atomic<std::chrono::steady_clock::time_point> last_turn_ = std::chrono::steady_clock::now();

  // The thread's own.
  const UdpSocket* common_;
  const UdpSocket* ticketed_;
  std::vector<XdpSource> sources_;
  ThreadClock clock_;
  std::shared_ptr<const ServerKeys> keys_;
  Responder responder_;
  ReceiveBuffer requests_{kBatch};
  std::array<ReplyBuffer, kLargestGroup> replies_{};
  ReplyCounts counts_;
  std::optional<HostKeyName> last_key_;  // passed on in this load period
  std::chrono::steady_clock::time_point next_warning_;
  bool crowded_ = false;

  std::thread thread_;
};

}  // namespace sc
