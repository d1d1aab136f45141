#pragma once

#include <string_view>

namespace sc {

// The text of chart.js, for a <script> element. It defines `drawChart`, and loads nothing.
std::string_view chart_script();

}  // namespace sc
