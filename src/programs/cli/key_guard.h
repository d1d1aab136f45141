#pragma once

// Checks before a step of a rotation, beside those for nodes that lag. Each stops the command.

#include "platform/config/layout.h"

namespace sc::cli {

// The folder must hold the keys that the servers use, or later ones. One from a backup would bring
// retired keys back, and a second copy would give other secrets the same generation.
// Returns the members.
std::vector<Member> check_folder_is_current(const Layout& layout, RotationStep step,
                                            Duration timeout);

// Remote reads come from machines that are in no list, so only their requests show their key.
// This waits for the old key to fall out of use, and gives up if it is still used after `timeout`.
void check_remote_reads(const Layout& layout, Duration timeout);

}  // namespace sc::cli
