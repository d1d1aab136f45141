#pragma once

#include "platform/config/layout.h"
#include "programs/cli/commands.h"

namespace sc::cli {

// Asks the cluster whether every server and host has taken the step before `step`, and stops the
// command if not. A node that has only just been sent SIGHUP is waited for, up to `timeout`.
void check_rotation(const Layout& layout, RotationStep step, Duration timeout);

}  // namespace sc::cli
