#pragma once

// What a host's lists of doubtful windows have yet to cover. It is on the page, for the next agent
// and for `spanclock doubtful`. A list with no such record calls nothing clear that a test didn't.

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/time/doubt_list.h"
#include "common/time/oscillator.h"
#include "common/time/slot.h"
#include "protocol/agent/report.h"

namespace sc {

// Of one scope's list.
struct ListState {
  static constexpr size_t kMostReboots = 16;

  ScopeId id = 0;                             // of the last reads; 0: the host is not in it
  uint64_t era = 0;                           // likewise
  std::optional<ClusterTime> complete_since;  // as in DoubtList, but also during a gap
  std::optional<ClusterTime> tested;          // the reads before this; absent before the first
  ClusterTime highest_read;                   // by the slots that have been replaced
  ClusterTime highest_wrong;                  // the same, when the clocks were last caught
  ClusterTime highest_leased;                 // and when a leased slot was last replaced
  ClusterTime expiry;                         // of that slot
  ClusterTime unbroken_since;                 // the last resume that the host has heard of
  bool has_windows = false;
  bool gap = false;             // no test can cover the reads since `tested`, so a window must
  bool forgot = true;           // the host may have lost its memory, and has had no span since
  std::vector<Reboot> reboots;  // the times at which it may have, in order

  // False if the page has lost the list.
  bool fits(const DoubtList& list) const {
    return (gap || !complete_since || list.complete_since) &&
           !(has_windows && list.windows.empty());
  }
  bool operator==(const ListState&) const = default;
  void fields(auto& visit) {
    visit(id, era, complete_since, tested, highest_read, highest_wrong, highest_leased, expiry,
          unbroken_since, has_windows, gap, forgot, reboots);
  }
  bool valid() const {
    const auto sane = [](ClusterTime time) { return reasonable(Span{time, time}); };
    const std::array times{complete_since.value_or(expiry),
                           tested.value_or(expiry),
                           highest_read,
                           highest_wrong,
                           highest_leased,
                           expiry,
                           unbroken_since};
    return std::ranges::all_of(times, sane) && reboots.size() <= kMostReboots &&
           std::ranges::all_of(reboots, sane, &Reboot::from);
  }
};

// The span that programs read in one scope when a test last covered it.
struct TestedSpan {
  Era era;
  Estimate estimate;
  std::optional<ClusterTime> expiry;  // if it is leased
  LocalTime at;                       // of that test
  Duration jump{};  // the most that may have come since the scope's own answers tested it

  bool operator==(const TestedSpan&) const = default;
  void fields(auto& visit) { visit(era, estimate, expiry, at, jump); }
  bool valid() const {
    const auto sane = [](LocalTime time) {
      return time >= LocalTime{-kLargestTicks} && time <= LocalTime{kLargestTicks};
    };
    const ClusterTime end = expiry.value_or(ClusterTime{});
    return era.id != 0 && era.valid() && reasonable(estimate.span) && reasonable(Span{end, end}) &&
           sane(estimate.as_of) && sane(at) && jump >= 0ns && jump <= kLargestDuration;
  }
};

struct ListNotes {
  ClusterId cluster = 0;
  PerScope<ListState> lists;
  OscillatorId oscillator = 0;
  PerScope<std::optional<TestedSpan>> spans;  // absent: no read is left to test

  // Nothing, unless these bytes are that cluster's notes.
  static std::optional<ListNotes> in(ByteView bytes, ClusterId cluster) {
    auto notes = decode<ListNotes>(bytes);
    if (notes && notes->cluster != cluster) notes.reset();
    return notes;
  }
  bool operator==(const ListNotes&) const = default;
  void fields(auto& visit) { visit(cluster, lists, oscillator, spans, later()); }
};

}  // namespace sc
