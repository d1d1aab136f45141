#pragma once

// The logs of any number of servers, as bounds on UTC for any stamp.

#include <map>
#include <set>

#include "platform/os/files.h"
#include "tools/utc_log/format.h"

namespace sc::utc_log {

struct Timescale {
  uint64_t cluster = 0;
  uint64_t era = 0;
  Scope scope = Scope::cluster;
  ScopeId id = 0;

  auto operator<=>(const Timescale&) const = default;
};

// Whose stamps they are.
struct Selection {
  std::optional<ScopeId> scope;  // a site's or a region's; absent: the cluster's
  std::optional<Timescale> timescale;
  bool trust_one_server = false;  // for a site's or a region's offset

  bool admits(const Timescale& candidate) const;
};

struct Evidence {
  Timescale timescale;
  UtcOffset offset;  // as of the stamp
  RateRange real_per_cluster;
  bool in_gap = false;        // the entries around it are over Archive::kGap apart
  bool contradicted = false;  // entries disagree, so most references were wrong; it spans them all
  // The stamp lies beyond this era's entries, where another era's stamps may lie too.
  bool era_in_doubt = false;
};

class Archive {
 public:
  static constexpr Duration kGap = 5s;
  // An era reaches this far beyond its first and last entries, unless the logs may show another one
  // there. Servers listen for longer before they begin one.
  static constexpr Duration kOverhang = 2s;
  // An entry this far from a stamp is 0.9 s wide, and is not used.
  static constexpr Duration kReach = 1h;

  // Each path is a log, or a folder with logs at any depth. They are read a day at a time.
  // A file that may hold a log, and can't be read as one, fails every call for its day.
  static Result<Archive> open(const std::vector<Path>& paths, const Selection& selection);

  // Nothing if no entry is within reach. Without a timescale in the selection, also if the stamp
  // might be of an era that the logs don't show. A narrower scope takes two servers' entries.
  // Ask in rising order, or it is slow.
  Result<std::optional<Evidence>> at(ClusterTime stamp);
  // After a call of `at` with this stamp: no entry lies between it and the result.
  ClusterTime next_entry(ClusterTime stamp) const;
  // The first and the last entry's times, as stamps.
  Result<Span> extent();

  // Whether `at` has given nothing for want of a second server's entries.
  bool lacked_a_server() const { return lacked_a_server_; }

  // These are of the files read so far.
  uint64_t damaged_lines() const;
  std::vector<std::string> corrupt_files() const;  // with damage that no crash explains
  std::set<std::string> servers() const;

 private:
  struct Logged : UtcOffset {
    ClusterTime unbroken_since;
  };
  // One server's entries in one timescale, in order of time.
  struct Series {
    RateRange real_per_cluster;
    std::vector<Logged> offsets;
  };
  using Timescales = std::map<Timescale, std::map<std::string, Series>>;

  struct Candidate {
    Evidence evidence;
    Duration before = Duration::max();  // to the nearest entries
    Duration after = Duration::max();
    bool rests_on_one_server = false;
  };

  Result<bool> add(const Path& file, std::set<Path>& seen);
  Result<> read(const Path& file, Day day, const std::string& server);
  Result<> load(Day first, Day last);
  static bool is_a_copy(const std::string& server, std::span<const Logged> entries,
                        const Timescales::value_type& logs);
  static std::optional<Candidate> weigh(const Timescales::value_type& logs, ClusterTime stamp);

  Selection selection_;
  std::multimap<Day, std::pair<Path, std::string>> files_;  // with their servers
  std::map<Day, Path> unreadable_;
  std::optional<std::pair<Day, Day>> loaded_;
  Timescales timescales_;
  std::map<Path, uint64_t> damaged_;
  std::set<Path> corrupt_;
  bool lacked_a_server_ = false;
};

}  // namespace sc::utc_log
