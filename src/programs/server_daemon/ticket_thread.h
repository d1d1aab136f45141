#pragma once

// Tells the kernel which tickets are good. It compiles each new filter under locks of the whole
// machine, for which the control thread must not wait.

#include <atomic>
#include <thread>

#include "platform/os/udp.h"
#include "programs/server_daemon/handoff.h"
#include "protocol/sync/ticket.h"

namespace sc {

class TicketThread {
 public:
  // `port` is as for `sort_by_ticket`, and must outlive this.
  explicit TicketThread(const std::vector<UdpSocket>& port);
  TicketThread(const TicketThread&) = delete;
  TicketThread& operator=(const TicketThread&) = delete;
  ~TicketThread();

  void admit(const std::vector<Ticket>& tickets);

 private:
  void run(const std::vector<UdpSocket>& port);

  Latest<std::vector<Ticket>> tickets_;
  Waker waker_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace sc
