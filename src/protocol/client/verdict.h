#pragma once

// What came of the last request to a server. The log, the metrics and `why` use the same words.

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace sc {

enum class Verdict : uint8_t {
  unasked,
  used,
  spare,
  silent,
  no_time,
  not_member,
  old_era,
  wide,  // these two are given only by older agents
  busy,
  disagrees,
  impossible,
};

// A word for logs, labels and JSON, and a sentence for people.
struct Wording {
  std::string_view name;
  std::string_view meaning;
};

inline constexpr std::array<Wording, 11> kVerdicts{{
    {"unasked", "not asked yet"},
    {"used", "its time went into the present span"},
    {"spare", "answered well when last asked"},
    {"silent", "did not answer: it is down or cut off, or doesn't accept this host's key"},
    {"no_time", "runs, but has no time to give"},
    {"not_member", "is catching up, or was removed"},
    {"old_era", "serves an era that has ended"},
    {"wide", "two others gave narrower spans"},
    {"busy", "asked this host to move to another server"},
    {"disagrees", "was outvoted by the other answers"},
    {"impossible", "gave edges that cross: its clock or this host's is wrong"},
}};

// Takes any value, since a page is input.
inline Wording wording_in(std::span<const Wording> table, auto value) {
  const auto index = static_cast<size_t>(value);
  return index < table.size() ? table[index] : Wording{"unknown", "unknown"};
}
inline Wording wording(Verdict verdict) { return wording_in(kVerdicts, verdict); }

}  // namespace sc
