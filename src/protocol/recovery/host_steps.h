#pragma once

// What a server knows of its cluster's hosts and their wall clocks, first hand or from its peers.
//
// Servers that were frozen together look to each other just like servers whose wall clocks were
// corrected together. The hosts tell the two apart: they step only in the second case.

#include <algorithm>
#include <optional>

#include "protocol/steering/messages.h"

namespace sc {

class HostSteps {
 public:
  // From an agent that says whether it has just stepped, and shares no server's machine. If it has,
  // `stepped` is when the request left.
  void on_request(LocalTime received, std::optional<LocalTime> stepped);
  // From the reply to a poll that left at `asked`. Dating it then keeps news from growing younger
  // as it goes round.
  void on_news(const HostNews& news, LocalTime asked);
  HostNews news(LocalTime now) const;
  // The server's time is older than its process, which began at `began`. Hosts may have had that
  // time until then, and be out of reach since.
  void assume_hosts(LocalTime began) { asked_ = std::max(asked_, std::optional{began}); }
  // The counter has been replaced, so its old readings date nothing.
  void on_new_counter(LocalTime now);

  // Whether a host stepped along with a server that did so at `step`. Also true if no host has
  // asked for as long as one can read, since then none can be ahead of a frozen server.
  bool bear_out(LocalTime step, Duration readable_for) const;

 private:
  std::optional<LocalTime> asked_;
  std::optional<LocalTime> stepped_;
};

}  // namespace sc
