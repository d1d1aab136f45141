#pragma once

// Drives the pure Server: hands it packets, timers and finished saves, each with a fresh
// reading of the clocks. It stores the note before any datagram leaves, so that a restarted process
// never knows less than it has told others, and it reports a save only after the fsync.

#include <atomic>
#include <deque>
#include <memory>

#include "common/wire/return_address.h"
#include "programs/server_daemon/disk_thread.h"
#include "programs/server_daemon/holdings.h"
#include "programs/server_daemon/reply_thread.h"
#include "programs/server_daemon/reporter.h"
#include "programs/server_daemon/ticket_thread.h"
#include "programs/server_daemon/utc_log_thread.h"
#include "protocol/server/server.h"
#include "tools/monitor/monitor.h"

namespace sc {

class ControlLoop {
 public:
  // Starts the disk, fleet and reply threads. `reporter` must outlive this.
  ControlLoop(Holdings holdings, Reporter& reporter);

  // First before `run`. If that fails, the same thread may try again at any time.
  Result<> serve_http(const Address& listen);
  // Until `stop`, or until the note can't be stored.
  Result<> run();

  // These two are for one other thread.
  void stop();
  void set_keys(const ServerKeys& keys);

 private:
  struct Counts {
    uint64_t received = 0;
    uint64_t sent = 0;
    uint64_t unsent = 0;
    uint64_t saves = 0;
    uint64_t failed_saves = 0;
  };

  Now first_reading();
  Now read_clock();
  void drop_note();
  void start_anew(const Now& now);
  void sleep();
  void look_for_vmclock();
  Received checked(const Received& packet);
  void take_packets(std::span<const Received> batch);
  void take_saved();
  void take_handbacks();
  void review_tickets(const Instant& now);
  void take_keys();
  void consult_reference();
  void run_timer(const Now& now);
  bool store_note();
  void act(const Now& now, const Received* cause = nullptr);
  void brief_reply_threads();
  void follow_roster();
  void sort_control_port();
  void follow_seeds();
  ReplyCounts reply_counts();
  ServerSnapshot snapshot(const Now& now);

  Holdings held_;
  Reporter* reporter_;
  Waker waker_;
  WallStepAlarm wall_steps_;  // two settings of the wall clock between two looks cost the time
  std::atomic<bool> stopping_ = false;
  Latest<std::shared_ptr<const ServerKeys>> new_keys_;

  Memo memo_;
  OscillatorId oscillator_ = 0;           // of the last event
  std::optional<Parting> first_parting_;  // while no process ran
  Server server_;
  std::chrono::steady_clock::time_point server_began_ = std::chrono::steady_clock::now();
  Actions actions_;
  Briefing briefing_;
  PassIssuer passes_;
  std::shared_ptr<const Roster> favoured_;
  Result<> outcome_;
  bool saving_ = false;
  std::string save_error_;  // the last one, until a save succeeds
  Counts counts_;
  std::array<pollfd, kLanes + 3> fds_{};  // then chronyd's socket, the alarm and the waker
  std::chrono::steady_clock::time_point next_snapshot_;
  std::chrono::steady_clock::time_point next_vmclock_look_;
  bool vmclock_unused_ = false;
  std::chrono::steady_clock::time_point next_look_up_;

  DiskThread disk_;
  UtcLogThread utc_log_;
  FleetThread fleet_;
  Admission admission_;
  TicketThread tickets_;
  std::deque<ReplyThread> repliers_;
  std::optional<ServerSnapshot> first_snapshot_;
  Latest<std::shared_ptr<Monitor>> monitor_;
};

}  // namespace sc
