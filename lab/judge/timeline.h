#pragma once

// Widths in one kind of scope, and requests, second by second.

#include <map>
#include <vector>

#include "judge/hosts.h"
#include "judge/report.h"
#include "protocol/cluster/status.h"

namespace sc::lab {

class Timeline {
 public:
  explicit Timeline(const Scenario& scenario);

  void add(int64_t second, const std::vector<SiteTally>& sites);
  void close_before(RunTime watermark);
  void add_requests(RunTime at, uint64_t requests);
  void add_parts(SiteIndex site, const WidthParts& parts);

  // Of a second that is closed.
  const Moment& at(SiteIndex site, int64_t second) const { return sites_[site].seconds.at(second); }
  std::vector<Moment> last_second() const;  // by site; empty before the first is complete
  ScopeReport widths() const;               // of every site
  // The widths, the request rates, and what `crashes` and the report's takeovers did to them.
  void fill(Report& report, const std::vector<RunTime>& crashes) const;

 private:
  struct SiteRecord {
    Histogram healthy;
    std::vector<Moment> seconds;
    WidthParts parts_sum;
    int64_t parts_samples = 0;
  };

  int64_t step() const;  // of the series, in seconds
  void fill_requests(Report& report) const;
  static std::vector<Figure> parts_of(const SiteRecord& site);
  std::optional<double> added_by(const std::vector<RunTime>& crashes) const;

  const Scenario* scenario_;
  int64_t seconds_;
  int64_t closed_ = 0;
  std::map<int64_t, std::vector<SiteTally>> open_;
  std::vector<SiteRecord> sites_;
  std::vector<uint64_t> requests_;  // by tenths of a second
};

}  // namespace sc::lab
