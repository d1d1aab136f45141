#include "programs/server_daemon/ticket_thread.h"

#include "platform/os/log.h"
#include "platform/os/threads.h"
#include "programs/server_daemon/lanes.h"

namespace sc {

TicketThread::TicketThread(const std::vector<UdpSocket>& port)
    : thread_([this, &port] { run(port); }) {}

TicketThread::~TicketThread() {
  stopping_ = true;
  waker_.wake();
  thread_.join();
}

void TicketThread::admit(const std::vector<Ticket>& tickets) {
  tickets_.put(tickets);
  waker_.wake();
}

void TicketThread::run(const std::vector<UdpSocket>& port) {
  name_this_thread("tickets");
  bool warned = false;
  while (!stopping_) {
    const auto sorted = sort_by_ticket(port, tickets_.get());
    if (!sorted && !std::exchange(warned, true)) write_log(Level::warning, sorted.error());
    wait_readable(waker_.fd(), std::nullopt);
    waker_.clear();
  }
}

}  // namespace sc
