#include "protocol/client/old_servers.h"

#include <utility>

namespace sc {

void OldServers::adapt(const Inquiry& inquiry, HostRequest& request) {
  if (inquiry.listing == Listing::none) return;
  if (met_) request.listing_of_040 = std::exchange(request.listing, Listing::none);
  if (unanswered_.size() == kListedServers) unanswered_.erase(unanswered_.begin());
  unanswered_.push_back(inquiry);
}

std::vector<Inquiry> OldServers::hear(const HostReply& reply) {
  if (reply.directory) {
    if (met_) unanswered_.clear();
    return {};
  }
  const bool has_roster = reply.roster_version != 0;
  if (met_ || !has_roster || std::ranges::count(unanswered_, reply.nonce, &Inquiry::nonce) == 0)
    return {};
  met_ = true;
  std::erase_if(unanswered_, [&](const Inquiry& other) { return other.nonce != reply.nonce; });
  return std::exchange(unanswered_, {});
}

void OldServers::turn_round() {
  if (!met_ || unanswered_.empty()) return;
  met_ = false;
  unanswered_.clear();
}

}  // namespace sc
