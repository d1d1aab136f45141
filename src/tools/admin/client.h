#pragma once

// Runs operations over a real socket.

#include <memory>

#include "platform/os/files.h"
#include "tools/admin/operation.h"
#include "tools/fleet/command_socket.h"

namespace sc {

// Reads an admin configuration and its keys. A seed that doesn't resolve is passed over, unless
// that leaves none, even with those that `remembered` gives for the cluster.
Result<AdminTarget> load_admin_target(
    const Path& config_file, const std::function<std::vector<Address>(ClusterId)>& remembered = {});

// Remembers the roster from one operation to the next, so it outlives its seeds. One thread at a
// time.
class AdminClient {
 public:
  explicit AdminClient(AdminTarget target) : target_(std::move(target)) {}

  // Blocks for `timeout` at most. For example: run(Look{}, 2s), run(RemoveMember{"s3"}, 10s).
  AdminResult run(Goal goal, Duration timeout);
  const AdminKeys& keys() const { return target_.keys; }
  void set_keys(KeyRing ring) { target_.keys.ring = std::move(ring); }
  void set_latest(Latest latest) {
    target_.latest = std::move(latest);
    target_.needs_vouching = true;
  }
  // That of the last operation, if it went well. The next one uses it too, so that a command takes
  // one entry in each firewall on the way.
  const std::shared_ptr<CommandSocket>& socket() const { return socket_; }

 private:
  AdminTarget target_;
  std::shared_ptr<CommandSocket> socket_;
};

}  // namespace sc
