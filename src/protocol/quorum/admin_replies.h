#pragma once

// Replies to administrators. One of up to 128 KiB takes as many datagrams as it needs, and arrives
// if all of those do.

#include <optional>
#include <vector>

#include "common/wire/keys.h"
#include "protocol/quorum/admin.h"

namespace sc {

std::vector<Bytes> seal_admin_reply(const AdminReply& reply, ClusterId cluster, const Key& key);

class AdminReplies {
 public:
  // Nothing, unless the packet is authentic and completes a reply.
  std::optional<AdminReply> open(ByteView packet, const AdminKeys& keys);

 private:
  Reassembly reassembly_;
};

}  // namespace sc
