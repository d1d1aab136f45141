#pragma once

// A server of release 0.4.0 gives a directory only for a request that is too large for some paths.
// It answers a smaller one with the time alone. A host that sees this sends the large form, for as
// long as that brings directories.

#include <vector>

#include "protocol/client/trust.h"

namespace sc {

class OldServers {
 public:
  // Gives the inquiry's request the form that is in use.
  void adapt(const Inquiry& inquiry, HostRequest& request);
  // Returns the inquiries to make again at once.
  std::vector<Inquiry> hear(const HostReply& reply);
  void turn_round();

 private:
  bool met_ = false;
  std::vector<Inquiry> unanswered_;  // the last few in the form that is in use
};

}  // namespace sc
