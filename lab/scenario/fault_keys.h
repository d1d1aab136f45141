#pragma once

#include <array>

#include "platform/config/table.h"
#include "scenario/scenario.h"

namespace sc::lab {

inline constexpr double kLongestRunSeconds = 1e6;

// Each reads keys of one table, against the sites of `scenario`. Errors come out of Table::finish.
Fault read_fault(const Table& table, const Scenario& scenario);
SiteIndex site_named(const Table& table, std::string_view key, const std::string& name,
                     const Scenario& scenario);
std::array<SiteIndex, 2> read_between(const Table& table, const Scenario& scenario);
// `delay_ms`: one way in each direction, or one number for both.
std::optional<std::array<Duration, 2>> read_delays(const Table& table);
std::optional<Duration> read_ms(const Table& table, std::string_view key);
std::optional<double> read_percent(const Table& table, std::string_view key);  // as a share

// What sets a fault apart from the plainest of its kind, such as ", old disk, reboot".
std::string details_of(const Fault& fault);

std::vector<std::string> site_names(const Scenario& scenario);

}  // namespace sc::lab
