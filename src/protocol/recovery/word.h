#pragma once

// What an operator vouches for, where the servers can't find it out for themselves.

#include <cstdint>
#include <string_view>

#include "common/time/units.h"

namespace sc {

enum class Word : uint8_t {
  none,
  hosts_gone,              // no span of an earlier era can be read any more
  hosts_gone_walls_right,  // that, and the servers' wall clocks measured the outage truly
  hosts_right,             // the hosts that still have the time are sound, however few
  never_ran,               // the cluster has never had an era
  // No host survived, and no disk is or ever will be restored, so an era may lead the date. Only
  // for `cluster up`, once its wall clock has gone back.
  hosts_gone_no_backups,
  // The same, but nothing shows when the last read was. So the era begins above all that the disks
  // allow, which may be ahead of a right date. Only for `cluster up`, after it was killed.
  hosts_gone_undated,
};

inline constexpr Word kLastWord = Word::hosts_gone_undated;
inline constexpr Duration kLongestDownFor = 1000h;

// Whether this word stands in for the wait until no old span can be read.
constexpr bool ends_old_spans(Word word) { return word != Word::none && word != Word::hosts_right; }

// Whether it also says that the disks have missed no era. Below kDatedErasLevel, an era needs that.
constexpr bool vouches_for_disks(Word word) {
  return ends_old_spans(word) && word != Word::hosts_gone;
}

// What is left to do if such disks have missed one.
inline constexpr std::string_view kOldDisksMissedAnEra =
    "restore later disks, since these have missed an era, or give --not-before TIME";

// How `status` names that command. It never suggests a duration, which only disks could tell it.
inline constexpr std::string_view kRunDownFor =
    "run `spanclock recover --down-for DURATION`, which vouches that for at least that long, up to "
    "now, no silent or removed server has run, nor any earlier process or copy of one that "
    "answers; take it from your own records, and round down";

}  // namespace sc
