#pragma once

#include "run/run.h"

namespace sc::lab {

// Tells on stderr how a run is going, with fewer lines the longer it is.
class Progress : public Spectator {
 public:
  Progress();

  void on_plan(const Testbed& testbed) override;
  void on_start_up(const std::string& progress) override;
  void on_begin(const Testbed& testbed, const Stampers& stampers) override;
  void on_second(RunTime now, const Judge& judge) override;
  void on_strike(const Strike& strike) override;

 private:
  Duration started_;
  Duration last_line_;
  Duration every_ = 5s;
};

}  // namespace sc::lab
