#pragma once

// Lets a process find out whether a server of its cluster runs on the same machine. The mark is a
// name among the abstract Unix sockets, so it needs no file, and goes when the server does.

#include <cstdint>

#include "platform/os/files.h"

namespace sc {

// The mark lasts as long as the descriptor. If its name is taken, it gets a random ending.
Fd mark_server(uint64_t cluster);
// Any user can take the name, so it counts only from root, this process's user, or the owner of
// `servers_folder`.
Result<bool> server_runs_here(uint64_t cluster, const Path& servers_folder);

}  // namespace sc
