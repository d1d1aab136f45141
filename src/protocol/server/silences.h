#pragma once

// Which peers have stopped answering a server's polls. A link's age can't tell, since a link keeps
// its best messages however many worse ones come.

#include <map>
#include <vector>

#include "protocol/cluster/roster.h"

namespace sc {

class Silences {
 public:
  void on_poll(ServerId peer, LocalTime now) {
    Silence& silence = silences_.try_emplace(peer, Silence{now, now}).first->second;
    if (now - silence.last > kLongestTurn) silence = {now};
    silence.last = now;
    ++silence.polls;
  }
  void on_reply(ServerId peer) { silences_.erase(peer); }

  std::vector<ServerId> unheard(LocalTime now) {
    std::erase_if(silences_, [&](const auto& one) { return now - one.second.last > kLongestTurn; });
    std::vector<ServerId> peers;
    for (const auto& [peer, silence] : silences_) {
      if (silence.polls >= kLeastPolls && now - silence.first > kLeastWait) peers.push_back(peer);
    }
    return peers;
  }

 private:
  // Longer than a round trip on earth, and short enough for a spare to take over within a second.
  static constexpr Duration kLeastWait = 400ms;
  // In a large cluster each peer is polled seldom, and a lost packet or two mean nothing.
  static constexpr uint64_t kLeastPolls = 4;
  // A peer that isn't polled for so long is no longer wanted.
  static constexpr Duration kLongestTurn = 2s;

  struct Silence {
    LocalTime first;
    LocalTime last;
    uint64_t polls = 0;
  };

  std::map<ServerId, Silence> silences_;
};

}  // namespace sc
