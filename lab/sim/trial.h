#pragma once

// Plays simulations in child processes, so that a crash or a hang fails only its own.

#include <cstdint>
#include <functional>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace sc::lab {

// Calls `play` for each number below `count`, `jobs` at a time. As each ends, `done` gets what it
// returned, or else "hung", or "crashed" with its last words.
void run_trials(uint64_t count, unsigned jobs, const std::function<Bytes(uint64_t)>& play,
                const std::function<void(uint64_t, const Result<Bytes>&)>& done);

}  // namespace sc::lab
