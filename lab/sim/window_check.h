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
  // A read while the host's clocks may be wrong. `servers` holds the spans of all sound servers, as
  // the host could learn them.
  void on_exposed_read(const Span& read, const Span& servers);
  // As often as it changes.
  void on_window(const Span& window);
  // After another jump, which may hide the last. Also after a new agent or era: a real daemon then
  // lists a window by itself, and is not simulated.
  void excuse_reads() { wrong_.clear(); }
  // Once the host has synced again: the error of a read that needed a window, and touches none.
  std::optional<Duration> conclude();

 private:
  struct WrongRead {
    Span span;
    Duration error{};
  };

  std::vector<WrongRead> wrong_;
  std::vector<Span> windows_;
  Duration may_hide_{};  // twice the sum of the host's half-width and its servers', at its widest
};

}  // namespace sc::lab
