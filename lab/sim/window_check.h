#pragma once

// Holds one host to the promise that its wrong reads touch a doubtful window.
//
// It asks for less than is promised. It goes by the gap between a read and the servers' spans, and
// not by the jump, so it misses jumps of up to three times the sum of the half-widths.

#include <optional>
#include <vector>

#include "common/time/span.h"

namespace sc::lab {

class WindowCheck {
 public:
  struct WrongRead {
    Span span;
    Duration error{};
  };

  // A read while the host's clocks may be wrong. `servers` holds the spans of all sound servers, as
  // the host could learn them.
  void on_exposed_read(const Span& read, const Span& servers);
  // As often as it changes.
  void on_window(const Span& window);
  // After another jump, which may hide the last. Also after a new agent or era, unless a DoubtAudit
  // lists a window for that as the daemon does.
  void excuse_reads() { wrong_.clear(); }
  // Once the host has synced again: the error of a read that needed a window, and touches none.
  std::optional<Duration> conclude();
  // Instead of that: all the reads that need a window.
  std::vector<WrongRead> take_wrong_reads();

 private:
  std::vector<WrongRead> wrong_;
  std::vector<Span> windows_;
  Duration may_hide_{};  // twice the sum of the host's half-width and its servers', at its widest
};

}  // namespace sc::lab
