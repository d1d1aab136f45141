#pragma once

// The outcome of a run. docs/internals/scenarios.md describes its JSON form.

#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "scenario/scenario.h"

namespace sc::lab {

struct Figure {
  std::string name;
  double value = 0;
};

// Half-widths in ms. A refusal is infinite, and NaN stands for no reads.
struct Widths {
  double median = 0;
  double headline = 0;  // p99.9 in the worst second
  double max = 0;
};

// One site in one step of time, in ms. The first three are over healthy hosts.
struct Moment {
  double median = 0;
  double p999 = 0;
  double max = 0;
  double max_of_all = 0;  // over all hosts
  // The same without the refusals of a host whose machine started in the last 3 s, and which has
  // not read in the scope since.
  double max_of_started = 0;
};

// One [[limit]], by the site and second that came closest to it or went furthest past it.
struct LimitReport {
  Scope scope = Scope::cluster;
  int64_t from = 0;
  int64_t to = 0;
  std::string site;
  int64_t second = 0;
  double widest_ms = 0;  // Moment::max_of_started
  double allowed_ms = 0;

  bool held() const { return widest_ms <= allowed_ms; }
};

// On healthy hosts, in ms.
struct CommitWaits {
  double median = 0;
  double p99 = 0;
  double p999 = 0;
};

struct SiteReport {
  std::string name;
  uint64_t servers = 0;
  uint64_t hosts = 0;
  Widths half_width;
  std::vector<Figure> parts_ms;  // means, which add up to the mean half-width
  std::vector<Moment> series;
  std::optional<CommitWaits> commit_wait;  // if it had any
};

// All the sites' own scopes, or all the regions'.
struct ScopeReport {
  Scope kind = Scope::site;
  Widths half_width;
  CommitWaits commit_wait;
  std::vector<SiteReport> sites;  // those whose hosts were measured in such a scope
};

struct FaultReport {
  std::string action;
  std::string text;
  RunTime began{};
  std::optional<RunTime> ended;
};

struct Takeover {
  RunTime at{};
  uint64_t epoch = 0;
  std::string steerer;
  std::optional<Duration> gap;          // from the last frame before it to its first
  std::optional<double> request_ratio;  // hosts' requests in the next second, over the median
};

// Reads of hosts whose clocks all went wrong together, which are judged apart.
struct Exposure {
  uint64_t hosts = 0;
  uint64_t reads = 0;
  uint64_t wrong_reads = 0;
  uint64_t hosts_wrong = 0;
  uint64_t hosts_reported = 0;  // of those that were wrong
  Duration longest{};           // from the fault to the last wrong read
};

struct Report {
  std::string name;
  std::string runner;
  uint64_t seed = 0;
  Duration duration{};
  uint64_t hosts = 0;
  uint64_t servers = 0;
  uint64_t processes = 0;

  uint64_t reads_checked = 0;
  uint64_t order_violations = 0;
  uint64_t growth_violations = 0;
  uint64_t overwide_reads = 0;
  uint64_t epoch_violations = 0;
  uint64_t lost_changes = 0;
  uint64_t acknowledged_changes = 0;
  uint64_t healthy_refusals = 0;
  uint64_t frames = 0;
  uint64_t alarms = 0;
  Exposure exposure;

  Duration recovery{};
  uint64_t unrecovered_hosts = 0;
  Widths half_width;
  double final_half_width_ms = 0;
  std::optional<double> crash_added_ms;  // the most that killing the steerer added to a site's max
  std::optional<Duration> utc_offset;
  CommitWaits commit_wait;
  double stamps_per_s = 0;
  double requests_mean = 0;
  double requests_peak = 0;

  Duration step = 1s;  // of the series: longer in long runs
  std::vector<double> requests_series;
  std::vector<SiteReport> sites;
  std::vector<ScopeReport> scopes;  // beside the cluster's, if they were read
  std::vector<LimitReport> limits;
  std::vector<FaultReport> faults;
  std::vector<Takeover> takeovers;
  std::vector<Figure> costs;
  std::vector<std::string> notes;
  std::vector<std::string> failures;  // each safety check or expectation that did not hold

  bool passed() const { return failures.empty(); }
};

std::string to_text(const LimitReport& limit);
std::string to_text(const Report& report);
std::string to_json(const Report& report);

// Prints the summary, writes the JSON unless the path is empty, and returns the exit code:
// the worst failure's `Severity`, or 2 if the file can't be written.
int publish(const Report& report, const std::string& json_path);

}  // namespace sc::lab
