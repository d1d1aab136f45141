#pragma once

// Keeps two daemons out of one folder, and lets no other user keep them out.
//
// Whoever can read something can lock it, so a folder that others can read gets a private `.lock`.
// The folder itself is locked too, if it is free. That is the only lock of a daemon that found the
// folder private, or could make no `.lock`.

#include "platform/os/files.h"

namespace sc {

struct FolderLock {
  Fd folder;
  Fd inner;
};

// It waits up to `patience` for each of the two.
Result<FolderLock> lock_folder(const Path& path, Duration patience = 0s);

}  // namespace sc
