#include "html/html.h"

#include <nlohmann/json.hpp>

#include "tools/chart/chart.h"

namespace sc {

Result<std::string> lab::html_report(std::string_view report_json) {
  const auto report = nlohmann::ordered_json::parse(report_json, nullptr, false);
  if (report.is_discarded()) return fail("this is not JSON, or it is cut short");
  for (const char* key : {"passed", "failures", "half_width_ms", "sites", "step_s", "faults"})
    if (!report.contains(key))
      return fail("this is not what `spanclock-lab --json` writes: it has no `{}`", key);

  // With no "<" left in the data, no name in it can end its script element.
  std::string data;
  for (const char c : report.dump()) data += c == '<' ? "\\u003c" : std::string(1, c);
  return fmt::format(
      "{}<script id=\"data\" type=\"application/json\">{}</script>\n"
      "<script>\n{}</script>\n<script>\n{}</script>\n",
      report_page(), data, chart_script(), report_script());
}

}  // namespace sc
