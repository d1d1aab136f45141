#pragma once

// The anchors' reports for one frame, and what they prove of the real time between instants.

#include <optional>
#include <vector>

#include "steering/frame.h"

namespace sc {

// An instant of an anchor, later than that of every pin so far, and what it knew then.
struct Report {
  SiteId site = 0;
  ServerId anchor = 0;
  Instant at;
  std::vector<Estimate> estimates;  // as of `at`, in the frame's era
  std::vector<Link> links;
  ClusterTime wall;         // the median of its site's wall clocks at `at`
  uint16_t wall_count = 0;  // how many those are
  Duration unseen{};        // the largest error of a clock in its site that could go unnoticed
  Slip slip;                // of its counter; the estimates and links have been charged with it
  Slip unsure;              // what that may still lack, beyond the margin of a read

  void fields(auto& visit) {
    visit(site, anchor, at, estimates, links, wall, wall_count, unseen, slip, unsure);
  }
  bool valid() const {
    return plausible(at.ticks) && plausible(wall) && unseen >= 0ns && unseen < 1h &&
           std::ranges::all_of(
               estimates,
               [](const Estimate& estimate) {
                 return plausible(estimate.span) && plausible(estimate.basis);
               });
  }
};

class Evidence {
 public:
  // `floors` may be null, for none.
  Evidence(const Frame& last, std::vector<Report> reports, const Settings* floors);

  const std::vector<Report>& reports() const { return reports_; }
  const Rates& rates() const { return rates_; }

  // A lower bound on real(to) - real(from) over the best chain of messages, if there is one.
  // Each instant is a report's or a row's.
  std::optional<Duration> least_gap(const Instant& from, const Instant& to) const;
  // True if some chain of messages ends before it began.
  bool contradictory() const { return contradictory_; }

 private:
  Duration& gap(size_t from, size_t to) { return gaps_[from * instants_.size() + to]; }
  void raise(size_t from, size_t to, Duration least);
  void add_link(const Report& report, const Link& link, Duration floor);
  void chain();

  std::vector<Report> reports_;
  Rates rates_;
  std::vector<Instant> instants_;
  std::vector<SiteId> sites_;  // of each instant
  std::vector<Slip> slips_;
  std::vector<Duration> unseen_;
  std::vector<Duration> gaps_;
  bool contradictory_ = false;
};

}  // namespace sc
