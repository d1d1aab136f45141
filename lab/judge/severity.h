#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace sc::lab {

// How bad a failure is. Each value is the lab's exit status, and 2 means that it could not run.
enum class Severity : uint8_t {
  none = 0,
  limit = 1,   // only a width or a deadline was missed
  outage = 3,  // reads were refused, or a node crashed, hung or never came back
  wrong = 4,   // an answer was wrong, or a change was lost
};

// Goes by the failure's text. A check that it doesn't know counts as one of safety, so that a new
// one is never played down.
Severity severity_of(std::string_view failure);

Severity worst_of(std::span<const std::string> failures);

}  // namespace sc::lab
