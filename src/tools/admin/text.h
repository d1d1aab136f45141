#pragma once

// Values as people read them.

#include <string>
#include <string_view>

#include "common/time/span.h"

namespace sc {

// Valid UTF-8 that can't steer a terminal: other bytes, control characters and the marks that
// reverse the direction of text are spelt \xNN.
std::string printable(std::string_view text);

// As one word of a shell command.
std::string shell_word(std::string_view text);

// Three digits or so, with a unit: "41.2 µs", "4.08 ms", "17 min".
std::string duration_text(Duration duration);

// "2027-01-05T13:42:28.123456789Z"
std::string date_text(ClusterTime time);

}  // namespace sc
