#pragma once

#include "judge/report.h"
#include "run/options.h"

namespace sc {
std::string_view demo_scenario();  // demo.toml
}

namespace sc::lab {

// Shows the main job: hosts stamp a ledger while the steerer dies, and `spanclock order` checks it.
// A ledger that fails that check is a failure in the report.
Result<Report> run_demo(const RunOptions& options);

}  // namespace sc::lab
