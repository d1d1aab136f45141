#pragma once

// The host names by which an operator gave servers' addresses. The roster holds only numbers, but
// configuration files keep the names, so that they stay true when a server moves.

#include <map>
#include <string>

#include "protocol/cluster/roster.h"

namespace sc {

class HostNames {
 public:
  // The texts that the member's addresses were resolved from. Empty ones and numbers are ignored.
  void note(const Member& member, const std::string& address, const std::string& wan_address);
  void merge(const HostNames& more) { names_.insert(more.names_.begin(), more.names_.end()); }
  // One of the member's addresses, by name if it has one.
  std::string text(const Member& member, const Address& address) const;
  bool has(const Member& member, const Address& address) const {
    return names_.contains({member.id(), address});
  }

  bool operator==(const HostNames&) const = default;

 private:
  std::map<std::pair<ServerId, Address>, std::string> names_;
};

}  // namespace sc
