#pragma once

// The lines of a server's log of UTC. docs/internals/formats.md shows them.
//
// A header names the server's scopes and their eras, and the lines up to the next header are
// offsets of those. Each line ends in a checksum, and an offset's covers its header too. So a line
// that is torn, or whose header is, counts for nothing.

#include <string>
#include <string_view>

#include "common/base/result.h"
#include "protocol/sync/service.h"

namespace sc::utc_log {

// Version 2 has an era for each scope, and is written only where they differ.
inline constexpr int kVersion = 2;

struct LoggedEra {
  uint64_t id = 0;
  uint32_t oscillator_ppm = 0;
  uint32_t slew_ppm = 0;

  bool operator==(const LoggedEra&) const = default;
};

struct Header {
  uint64_t cluster = 0;
  uint64_t era = 0;
  uint32_t oscillator_ppm = 0;
  uint32_t slew_ppm = 0;
  PerScope<ScopeId> scopes;
  PerScope<std::optional<LoggedEra>> own_eras;  // absent: the cluster's, above

  LoggedEra era_of(Scope scope) const {
    return own_eras[scope].value_or(LoggedEra{era, oscillator_ppm, slew_ppm});
  }
  bool operator==(const Header&) const = default;
};

// What a server logs at one moment.
struct Entry {
  Header header;
  PerScope<std::optional<UtcOffset>> offsets;
  PerScope<ClusterTime> unbroken_since;  // as in ScopeTime
};

// Nothing unless the server has a span and an offset. References vote on the cluster's time alone,
// so the offsets of the narrower scopes come by way of this server's spans. A withdrawal is logged
// as an offset that allows anything.
std::optional<Entry> entry_of(const Service& service, uint64_t cluster, const Instant& now);

std::string header_line(const Header& header);
std::string offset_lines(const Entry& entry);

// "2027-01-06.SERVER.utc" holds the entries of that day of cluster time.
using Day = std::chrono::sys_days;
Day day_of(ClusterTime time);
std::string file_name_for(Day day, std::string_view server);
// The day and the server. Nothing if this is no log's name.
std::optional<std::pair<Day, std::string>> parse_file_name(std::string_view name);

// Of any name that begins with a date.
std::optional<Day> day_in_name(std::string_view name);
// Whether a file of another name may hold a log: renamed, compressed, encrypted, or packed with
// others. Any may, unless it can be seen to be something else.
bool may_hold_a_log(std::string_view name, std::string_view first_bytes);
bool holds_a_header(std::string_view bytes);

// Takes the lines of one file in turn, with an empty one after a final line break.
class Parser {
 public:
  struct Record {
    Scope scope = Scope::cluster;
    UtcOffset offset;
    ClusterTime unbroken_since;  // it says nothing of earlier stamps
  };

  // Nothing for a header, a blank line or a damaged one. It fails only for a later version, or for
  // a whole file in one line.
  Result<std::optional<Record>> parse(std::string_view line);
  const Header& header() const { return header_; }  // of the last record
  uint64_t damaged() const { return damaged_; }
  // Those that no crash explains. A crash tears only the last line before a header or the end.
  uint64_t corrupt() const { return corrupt_ + (torn_ && header_text_.empty() ? 1 : 0); }

 private:
  Header header_;
  std::string header_text_;  // without its checksum; empty: there has been none
  uint64_t damaged_ = 0;
  uint64_t corrupt_ = 0;
  bool torn_ = false;  // the last line was damaged
};

}  // namespace sc::utc_log
