#pragma once

#include <string>
#include <string_view>

#include "common/base/result.h"

namespace sc {

// report.html and report.js, embedded by the build.
std::string_view report_page();
std::string_view report_script();

}  // namespace sc

namespace sc::lab {

// One page that needs no other file and no network, from the JSON report of a run.
Result<std::string> html_report(std::string_view report_json);

}  // namespace sc::lab
