#pragma once

// Keeps the table of hosts, and answers administrators from it. Other threads only drop things into
// its queues, so however much it has to do, no reply and no frame waits for it.

#include <atomic>
#include <deque>
#include <memory>
#include <thread>

#include "platform/os/udp.h"
#include "programs/server_daemon/handoff.h"
#include "tools/fleet/table.h"

namespace sc {

class FleetThread {
 public:
  // One reply thread's way in.
  class Inlet {
   public:
    explicit Inlet(const Waker& waker) : waker_(&waker) {}
    // False if the card had to be dropped. Its host sends another.
    bool put(Sighting sighting);

   private:
    friend class FleetThread;
    static constexpr size_t kCapacity = 1024;

    const Waker* waker_;
    BoundedQueue<std::pair<Sighting, Duration>, kCapacity> queue_;
    size_t count_ = 0;
  };

  // Replies leave through `socket`, which must outlive this. Hosts can't tell that a process has
  // `restarted` within one boot, and send it their cards only when those are due.
  FleetThread(ServerId self, const std::shared_ptr<const ServerKeys>& keys, const UdpSocket& socket,
              size_t inlets, bool restarted, Duration host_expiry);
  FleetThread(const FleetThread&) = delete;
  FleetThread& operator=(const FleetThread&) = delete;
  ~FleetThread();

  Inlet& inlet(size_t index) { return inlets_[index]; }

  // These four are for the control thread.
  // False if the packet doesn't claim to be for this thread.
  bool take(const Received& packet);
  void set_keys(const std::shared_ptr<const ServerKeys>& keys) { keys_.put(keys); }
  Duration slowest_poll() const { return slowest_poll_; }
  const std::optional<SilentReader>& silent_reader() { return silent_reader_.get(); }

 private:
  struct Request {
    Address from;
    Ip to{};
    Bytes bytes;
  };

  void run();
  void take_cards();
  // Tells the table of any pause before `now`, and returns that.
  Duration reach(Duration now);

  Waker waker_;
  std::deque<Inlet> inlets_;
  BoundedQueue<Request, 256> requests_;
  Latest<std::shared_ptr<const ServerKeys>> keys_;
  std::atomic<Duration> slowest_poll_;
  Latest<std::optional<SilentReader>> silent_reader_;
  std::atomic<bool> stopping_ = false;

  // The thread's own.
  const UdpSocket* socket_;
  HostTable table_;
  Duration reached_;

  std::thread thread_;
};

}  // namespace sc
