#pragma once

// Hosts' doubtful windows. A span that touches one of its host's may be wrong, but if it is, it was
// read within the window. So it is widened to cover the window, and then judged like any other.

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "tools/ledger/stamp.h"

namespace sc::ledger {

class Doubts {
 public:
  void add(std::string_view host, Edges window);
  bool empty() const { return hosts_.empty(); }

  // A doubtful stamp keeps only its widest scope, since a window holds for one. A commit stamp is
  // the latest edge of a span that may have reached further back.
  void widen(std::string_view host, bool commit_stamp, Stamp& stamp) const;

  // A host that has a window, but that `widen` was never asked about.
  std::optional<std::string> unmatched_host() const;

 private:
  // Each window's earliest edge by its latest. Windows that touch are joined.
  using Windows = std::map<int64_t, int64_t>;
  static void join(Windows& windows, Edges window);

  struct Host {
    Windows in_cluster;
    // A window doesn't say which scope it is from, and a narrower scope's time may be a whole span
    // from the cluster's.
    Windows in_narrower_scope;
    mutable std::atomic<bool> matched = false;
  };
  struct LessInAnyCase {
    using is_transparent = void;
    bool operator()(std::string_view a, std::string_view b) const;
  };

  std::map<std::string, Host, LessInAnyCase> hosts_;
};

}  // namespace sc::ledger
