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
  // No host survived, and no disk is or ever will be restored, so an era may lead the date. Only
  // for `cluster up`, once its wall clock has gone back. From kDatedErasLevel.
  hosts_gone_no_backups,
};

inline constexpr Word kLastWord = Word::hosts_gone_no_backups;

// Whether this word stands in for the wait until no old span can be read.
constexpr bool ends_old_spans(Word word) { return word != Word::none && word != Word::hosts_right; }

}  // namespace sc
