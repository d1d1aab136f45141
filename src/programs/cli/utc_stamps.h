#pragma once

// Stamps and timescales, as people give them to `spanclock utc`.

#include "tools/utc_log/archive.h"

namespace sc::cli {

// Nanoseconds, an id as text or as a UUID, or a date: 2027-01-06, with T09:30, seconds and their
// fraction if need be.
Result<ClusterTime> parse_stamp(std::string_view text);
// A stamp, or two with a comma or blanks between them.
Result<Span> parse_span(std::string_view text);

std::string timescale_text(const utc_log::Timescale& timescale);
Result<utc_log::Timescale> parse_timescale(const std::string& text);

}  // namespace sc::cli
