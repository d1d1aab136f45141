#pragma once

// Runs errands over a real socket.

#include "admin/errand.h"
#include "os/files.h"

namespace sc {

// Reads an admin configuration and its keys. A seed that doesn't resolve is passed over, unless
// none does.
Result<AdminTarget> load_admin_target(const Path& config_file);

// Remembers the roster from one errand to the next, so it outlives its seeds. One thread at a time.
class AdminClient {
 public:
  explicit AdminClient(AdminTarget target) : target_(std::move(target)) {}

  // Blocks for `timeout` at most. For example: run(Look{}, 2s), run(RemoveMember{"s3"}, 10s).
  AdminResult run(Goal goal, Duration timeout);
  const AdminKeys& keys() const { return target_.keys; }

 private:
  AdminTarget target_;
};

}  // namespace sc
