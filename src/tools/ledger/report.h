#pragma once

// What `spanclock order` prints.

#include <string>

#include "tools/ledger/join.h"
#include "tools/ledger/order.h"

namespace sc::ledger {

using Words = std::array<std::string_view, kVerdicts>;
inline constexpr Words kVerdictWords{"proved", "unproved", "unrelated", "contradicted"};
inline constexpr Words kScopeWords{"cluster", "region", "site"};

std::string to_text(const Joined& joined);
std::string to_json(const Joined& joined);

std::string to_text(const Findings& findings);
std::string to_json(const Findings& findings);

// For the result of check_pair, as "before", "after", "uncertain" or "unrelated".
std::string to_text(const Claim& pair);
std::string to_json(const Claim& pair);

}  // namespace sc::ledger
