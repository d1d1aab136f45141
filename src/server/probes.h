#pragma once

// The steerer's probes, which make a server an anchor. Each waits until peers vouch for its
// instant.

#include <optional>
#include <vector>

#include "server/contacts.h"
#include "server/messages.h"

namespace sc {

class Probes {
 public:
  struct Probed {
    ServerId steerer = 0;
    uint64_t nonce = 0;
    LocalTime at;
  };

  void add(ServerId steerer, const Probe& probe, LocalTime now, Duration anchor_for);
  bool is_anchor(LocalTime now) const { return now < anchor_until_; }
  // As the last probe named them.
  const std::vector<ServerId>& anchors() const { return anchors_; }
  // The newest probe up to `vouched`. Older ones go unanswered.
  std::optional<Probed> take(LocalTime vouched);
  // Those that the steerer can use: to the other anchors, and to the oscillators of the frame.
  std::vector<Link> links(const Contacts& contacts, const Frame& frame) const;

 private:
  std::vector<Probed> probed_;  // oldest first
  std::vector<ServerId> anchors_;
  LocalTime anchor_until_ = LocalTime::min();
};

}  // namespace sc
