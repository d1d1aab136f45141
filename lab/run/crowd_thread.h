#pragma once

// One thread's share of a crowd: some hosts of one site, their socket and their applications.

#include <atomic>
#include <thread>

#include "run/crowd_host.h"
#include "run/crowd_port.h"
#include "run/stamper.h"
#include "run/testbed.h"
#include "run/timer_wheel.h"

namespace sc::lab {

class CrowdThread {
 public:
  struct Counts {
    Stamper::Counts stamper;
    Duration agents_cpu{};  // in the measured time
    Duration hop{};         // the mean of what the exchange adds to a half-width
  };

  // It starts at once. `testbed` must outlive it.
  CrowdThread(const Testbed& testbed, CrowdSite site, NodeId first, NodeId hosts, CrowdPort port);

  size_t unready() const { return size_ - ready_; }
  // Once none is unready.
  void begin(Judge& judge, Duration origin, Stamper stamper);
  void request_stop() { thread_.request_stop(); }
  Counts join();

 private:
  struct Measurement {
    Judge* judge;
    Duration origin;
    Stamper stamper;
  };

  void run(const std::stop_token& stop);
  Counts measure(Measurement& measurement, const std::stop_token& stop);
  void serve_agents();
  void start_hosts();
  void take_replies();
  void prefetch_batch() const;
  bool ring_timers();
  void after_event(NodeId index, Duration now);

  const Testbed& testbed_;
  CrowdSite site_;
  NodeId first_;
  NodeId size_;
  std::atomic<size_t> ready_ = 0;
  std::optional<Measurement> measurement_;
  std::atomic<bool> begun_ = false;  // hands that over

  // The thread's own.
  CrowdPort port_;
  std::vector<CrowdHost> hosts_;
  TimerWheel timers_;
  std::vector<bool> has_read_;
  std::vector<NodeId> batch_;  // the hosts of the next events
  Duration next_turn_{};
  Outbox outbox_;          // empty between events
  uint64_t requests_ = 0;  // that the judge has yet to hear of
  Counts counts_;

  std::jthread thread_;
};

}  // namespace sc::lab
