#pragma once

// Holds remote reads to the first promise, against each other and against sound hosts' pages. They
// overlap other reads in time, which those of the judge's feeds may not.

#include <map>

#include "judge/hosts.h"
#include "sim/rate_sieve.h"

namespace sc::lab {

class RemoteOrder {
 public:
  // The highest lower bound in each scope, of all reads that have ended.
  using Bounds = std::map<ScopeKey, ServedSpan>;

  explicit RemoteOrder(const std::vector<Node>& nodes) : nodes_(&nodes) {}

  const Bounds& bounds() const { return of_all_; }
  void on_page_read(const ServedSpan& read);
  // As it ends. `before` is what `bounds` gave as it began.
  void on_remote_read(const ServedSpan& read, const Bounds& before);

  const Violations& violations() const { return violations_; }

 private:
  void check(const ServedSpan& read, const Bounds& earlier, std::string_view what);

  const std::vector<Node>* nodes_;
  Bounds of_all_;
  Bounds of_remote_;
  Violations violations_;
};

}  // namespace sc::lab
