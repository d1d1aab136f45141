#pragma once

// Keeps a host's list of doubtful windows in the cluster's scope with the daemon's own DoubtBook,
// and holds the list to each wrong read that the host has ever made.

#include "programs/agent_daemon/doubt_book.h"
#include "protocol/agent/agent.h"
#include "sim/window_check.h"

namespace sc::lab {

class DoubtAudit {
 public:
  // A new agent takes the book over from the page, which has `slot`.
  void on_start(Agent& agent, const Slot& slot, bool reboot);
  void before_publishing(const Slot& old, LocalTime now) { book_.note_reads(old, now); }
  void on_publish(const Slot& slot, const AgentReport& report, OscillatorId oscillator);
  void on_stop(const AgentReport& report) { last_report_ = report; }

  // Once the host has synced again, with the wrong reads since the last call: the error of any
  // wrong read that the list vouches for.
  std::optional<Duration> conclude(const std::vector<WindowCheck::WrongRead>& more);
  size_t wrong_reads() const { return wrong_.size(); }

 private:
  bool covers(const Span& read) const;

  DoubtBook book_;
  DoubtfulWindow latest_;
  AgentReport last_report_;
  OscillatorId oscillator_ = 0;
  std::vector<WindowCheck::WrongRead> wrong_;
  bool changed_ = false;  // since it last concluded
};

}  // namespace sc::lab
