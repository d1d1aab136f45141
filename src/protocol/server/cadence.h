#pragma once

// How quickly a site or region is steered.
//
// Where pins are a few microseconds wide, their age is most of a server's width. Such a scope is
// *brisk*: its frames come twice as often, and its voters wait for a silent steerer only as long as
// its recent delays call for. Any other goes by the settings. So does one that is stalled or
// recovering, whose waits and words would end with the term. See journal/a-brisk-scope.md.

#include <array>
#include <optional>

#include "protocol/steering/frame.h"

namespace sc {

class Cadence {
 public:
  // What the steerer before this one last said.
  struct Predecessor {
    ServerId server = 0;
    LocalTime heard;
    std::optional<Duration> patience;
  };

  Cadence(const Predecessor& before, LocalTime now)
      : before_(before), began_(now), now_(now), turned_(now) {}

  // Before each step. The steerer's timer was `due` then.
  void advance(const Settings& settings, LocalTime due, LocalTime now);
  void on_joined(ServerId voter, LocalTime now);
  // A voter took so long to answer, lost packets included.
  void on_delay(Duration delay);
  void on_commit(const Frame& frame);

  Duration frame_period() const { return brisk() ? usual_period_ / 2 : usual_period_; }
  // The longest between claims.
  Duration call_period() const;
  // How long voters should wait for the next; absent: as the settings say.
  std::optional<Duration> patience() const;
  // The longest hold of the frame after `last`.
  Duration hold_after(const Frame& last) const;

 private:
  bool brisk() const { return now_ < brisk_until_; }

  Predecessor before_;
  LocalTime began_;
  LocalTime now_;
  LocalTime turned_;
  LocalTime brisk_until_ = LocalTime::min();
  Duration usual_period_{};
  Duration usual_patience_{};
  std::array<Duration, 2> longest_delay_{};  // since `turned_`, and in as long before that
};

}  // namespace sc
