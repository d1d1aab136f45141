#pragma once

// Why a machine's hosts are as wide as they are, by their agents' own reports.

#include <string>
#include <vector>

#include "protocol/agent/report.h"

namespace sc::lab {

struct SurveyedHost {
  Duration half_width{};  // of a read made with the report
  AgentReport report;
};

// A line of JSON with the parts of the median host's half-width in `scope` and of the widest one's,
// and the sums of all their counts. `second` is Unix time.
std::string survey_line(std::vector<SurveyedHost> hosts, Scope scope, int64_t second);

}  // namespace sc::lab
