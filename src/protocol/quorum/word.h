#pragma once

// What an operator vouches for, where the servers can't find it out for themselves.

#include <cstdint>

namespace sc {

enum class Word : uint8_t {
  none,
  hosts_gone,              // no span of an earlier era can be read any more
  hosts_gone_walls_right,  // that, and the servers' wall clocks measured the outage truly
  hosts_right,             // the hosts that still have the time are sound, however few
  never_ran,               // the cluster has never had an era
};

// Whether an era may begin on this word, without the wait.
constexpr bool ends_old_spans(Word word) { return word != Word::none && word != Word::hosts_right; }

}  // namespace sc
