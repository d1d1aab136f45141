#pragma once

#include <fmt/format.h>

#include <chrono>
#include <string>

namespace sc {

// As 2027-01-06T09:30:00, from Unix time. gmtime would take leap seconds off in a `right/` zone.
inline std::string date_and_time(std::chrono::seconds since_1970) {
  const auto days = std::chrono::floor<std::chrono::days>(since_1970);
  const std::chrono::year_month_day date{std::chrono::sys_days{days}};
  const std::chrono::hh_mm_ss time{since_1970 - days};
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}", int{date.year()},
                     unsigned{date.month()}, unsigned{date.day()}, time.hours().count(),
                     time.minutes().count(), time.seconds().count());
}

}  // namespace sc
