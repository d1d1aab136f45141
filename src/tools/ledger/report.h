#pragma once

// What `spanclock order` prints.

#include <string>

#include "tools/ledger/order.h"

namespace sc::ledger {

std::string to_text(const Findings& findings);
std::string to_json(const Findings& findings);

// For the result of check_pair, as "before", "after", "uncertain" or "unrelated".
std::string to_text(const Claim& pair);
std::string to_json(const Claim& pair);

}  // namespace sc::ledger
