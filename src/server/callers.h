#pragma once

// What the servers that poll this one said last.

#include <vector>

#include "server/messages.h"

namespace sc {

// A wall clock's reading, made fit to send.
ClusterTime believable(Duration wall);

class Callers {
 public:
  void on_poll(ServerId from, bool local, const Poll& poll, OscillatorId own, LocalTime received,
               LocalTime now);
  // Those whose clocks disagree with this server's.
  std::vector<ServerId> accusers() const;
  // Gives a report the median of the site's wall clocks, this server's among them.
  void add_wall_clocks(Report& report, Duration own_wall_less_ticks) const;

 private:
  struct Caller {
    ServerId server = 0;
    LocalTime heard;
    Duration wall_less_ticks{};
    bool local = false;
    bool accuses = false;
  };

  std::vector<Caller> callers_;
};

}  // namespace sc
