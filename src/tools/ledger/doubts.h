#pragma once

// Hosts' doubtful windows, and the times that they list as clear.
//
// A span that touches one of its host's windows may be wrong, but if it is, it was read within the
// window. So it is widened to cover the window, and then judged like any other. A span outside its
// host's list may touch a window that nobody has told of, so it could have been read at any time.
//
// A clear time has a margin, by which a jump that no sync showed may have made its spans wrong.
// They are padded by that.

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/ledger/stamp.h"

namespace sc::ledger {

// Of the records of a host's list. From version 2 on, each clear time has a margin. From 3 on, it
// also has a scope and a reboot.
inline constexpr int64_t kListVersion = 3;

class Doubts {
 public:
  // A host's clocks may jump forward unseen before it reboots, and its stamps then lie in the time
  // of its next list. But such a jump widens a span as time does, so the width dates the last sync.
  struct Reboot {
    Edges time;  // from the start of that list, until the old spans had all begun to widen
    int64_t drift_ppm = 0;

    // Whether it is wide enough to be such a stamp. Its scope's time may be `apart` from this
    // one's.
    bool may_follow(Edges span, int64_t apart) const;
    // If it is, it was read no earlier than this.
    int64_t last_sync_of(Edges span) const;
    bool operator==(const Reboot&) const = default;
  };

  // In the time of that scope. With none, the scopes keep within a span of each other.
  void add_window(std::string_view host, std::optional<Scope> scope, Edges window);
  void add_clear(std::string_view host, std::optional<Scope> scope, Edges time,
                 int64_t margin_ns = 0, int64_t unbroken_since = INT64_MAX);
  void add_reboot(std::string_view host, std::optional<Scope> scope, const Reboot& reboot);
  // After the last of those. Until then, no stamp is in doubt.
  void close();
  bool in_use() const { return closed_; }

  // Each scope's span is judged by that scope's list. One that isn't listed is dropped, and so are
  // those narrower than a doubtful one. The event is unlisted if none is left. A
  // commit stamp is the latest edge of a span that may have reached further back. A lone span that
  // names no timescale is taken to be in the widest scope of its host's lists.
  void widen(std::string_view host, bool commit_stamp, bool names_timescale, Stamp& stamp) const;

  // After all events have been widened. If one lay in a gap of its host's lists, a list was lost,
  // and a wrong stamp of that time could lie anywhere. So none of that host's counts as listed.
  // Returns that event, if this stamp was listed until now.
  std::optional<Stamp> allow_for_lost_list(std::string_view host, Stamp& stamp) const;

  // By the lists of the host that stamped it: from when that scope's time made no step, up to a
  // listed span. INT64_MAX if they don't say.
  int64_t unbroken_since(std::string_view host, Scope scope, Edges span) const;

  // The narrowest that any host's lone spans are taken to be in, if they name no timescale.
  Scope scope_of_unnamed() const;

  // A host that has windows alone, and that `widen` was never asked about.
  std::optional<std::string> unmatched_host() const;

 private:
  // Each range's earliest edge by its latest. Ranges with no time between them are joined.
  using Ranges = std::map<int64_t, int64_t>;
  static void join(Ranges& ranges, Edges range);
  static bool covers(const Ranges& ranges, Edges span);
  // The span touches no range, and one follows it.
  static bool in_gap(const Ranges& ranges, Edges span);
  // From the start of the first range that the span touches, to the end of the last.
  static std::optional<Edges> hull(const Ranges& ranges, Edges span);

  struct List {
    Ranges windows;
    Ranges clear;
    Ranges listed;  // the clear times, and the windows that adjoin them
    std::vector<Reboot> reboots;
    std::map<int64_t, int64_t> margins{{INT64_MIN, 0}};  // each by the time from which it holds
    std::map<int64_t, int64_t> unbroken;  // by the end of each clear time: since when, up to that

    void raise_margin(Edges time, int64_t margin_ns);
    int64_t margin_of(Edges span) const;  // the largest that it touches
    void close();
    // If the span may be from before a reboot: the earliest at which it was read.
    std::optional<int64_t> before_reboot(Edges span, int64_t apart) const;
    // The reboot at which the list begins, if that is within the span.
    const Reboot* beginning_in(Edges span) const;
  };
  struct Host {
    List shared;  // the records that name no scope
    // Their windows include the shared ones, with room for the way between the scopes.
    PerScope<List> own;
    PerScope<Ranges> named_windows;  // without the shared ones
    std::optional<Scope> widest;     // that a record names
    bool has_clear_time = false;
    mutable std::atomic<bool> matched = false;
    mutable std::mutex mutex;  // guards the next, while events are widened
    mutable std::optional<Stamp> first_in_gap;

    // True if it has widened the span. The list `begins` within it, unless that is null.
    bool allow_for_reboots(Scope scope, const Reboot* begins, Edges& span) const;
    void note_in_gap(const Stamp& stamp) const;
  };
  struct LessInAnyCase {
    using is_transparent = void;
    bool operator()(std::string_view a, std::string_view b) const;
  };

  // What the host's lists leave of a stamp. Nothing if it lies in a gap of them.
  static std::optional<Stamp> listed_spans(const Host& known, bool commit_stamp, bool unnamed,
                                           const Stamp& stamp);
  static void pad(const Host& known, bool unnamed, Stamp& stamp);

  std::map<std::string, Host, LessInAnyCase> hosts_;
  bool closed_ = false;
};

}  // namespace sc::ledger
