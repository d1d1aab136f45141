#pragma once

// The inputs beside a ledger, which are read whole.

#include <string>
#include <vector>

#include "common/base/result.h"

namespace sc::ledger {

// "-" is standard input. Bare carriage returns that end its lines become line feeds.
Result<std::string> read_small_file(const std::string& path);

// Did the event with id `first` come before the one with id `second`?
struct Question {
  std::string first;
  std::string second;
  std::string asked_at;     // for the front of a message: "FILE:LINE: ", or empty
  bool may_be_cut = false;  // the file ends in `second`, with no line break
};

// Two ids a row, as CSV or with spaces between them. A header of `first` and `second` is optional.
Result<std::vector<Question>> read_questions(const std::string& path);

}  // namespace sc::ledger
