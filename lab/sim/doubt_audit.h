#pragma once

// Keeps a host's lists of doubtful windows and margins with the daemon's own Lists, and holds them
// to each wrong read that the host has ever made.

#include <map>
#include <string>

#include "programs/agent_daemon/lists.h"
#include "protocol/agent/agent.h"
#include "sim/rate_check.h"
#include "sim/rate_sieve.h"
#include "sim/window_check.h"

namespace sc::lab {

// The last read of any sound host in each timescale.
class SoundReads {
 public:
  void add(RealTime now, const Timescale& timescale, const Span& read, const Lineage& lineage);
  // What holds the time now. Nothing if no read is recent, or if a resume may lie between.
  std::optional<Span> at(RealTime now, const Timescale& timescale, const Lineage& lineage) const;

 private:
  struct Last {
    RealTime at;
    Span read;
    ClusterTime unbroken_since;
  };

  std::map<std::tuple<uint64_t, Scope, ScopeId>, Last> last_;
};

class DoubtAudit {
 public:
  // A new agent takes the lists over from the page, and then resumes with what this returns.
  std::optional<Untested> on_start(Agent& agent, const Published& left,
                                   std::optional<Untested> untested, bool reboot);
  std::optional<LocalTime> tested() const { return last_report_.tested; }
  void before_publishing(const PerScope<SlotChain>& old, LocalTime now) {
    lists_.note_reads(old, now);
  }
  void on_publish(const Published& published, const PerScope<SlotChain>& slots,
                  const AgentReport& report);
  void on_stop(const AgentReport& report) { last_report_ = report; }
  // `time` is what a sound host reads at that instant, if this one's clocks may be wrong.
  void on_read(Scope scope, const Span& read, const std::optional<Span>& time);

  // Once the host has synced again, with the wrong reads in the cluster's scope since the last
  // call: what is false or missing in the lists.
  std::optional<std::string> conclude(const std::vector<WindowCheck::WrongRead>& more);
  size_t wrong_reads() const { return wrong_.size() + misread_.size(); }

 private:
  struct Misread {
    Scope scope;
    Span read;
    Span time;
  };

  bool touches_a_window(const Span& read) const;
  std::optional<Span> as_judged(Scope scope, const Span& read) const;

  Lists lists_;
  AgentReport last_report_;
  PerScope<std::optional<ClusterTime>> first_read_;  // of this boot
  std::vector<WindowCheck::WrongRead> wrong_;        // by so much that they need a window
  std::vector<Misread> misread_;                     // by any amount
  bool changed_ = false;                             // since it last concluded
};

}  // namespace sc::lab
